# A nested `wildcard` field lost the denials of its normalizer and its `null_value`

**Found by** the model-run test of clients.

**Symptom** OpenSearch denied `ann` two documents. The import wrote `deny: ["user:Ann"]` and `deny: []`, and exited with 0.

**Cause** OpenSearch returns no `fields` for such a field. Only types with doc values were checked for missing results.

**Fix** Any field with a normalizer or a `null_value` needs a result for each value, or its hit is refused. A flat object with either has no results at all, so it stops the import; that case is from reading.

**Test** `opensearch.TestDenyFieldWithDerivedValuesNeedsEachOfThem`, and the case of this name.

**Cost** The hits with a denial in such a nested field cannot be imported.

# An import dropped denials if the index redefined `standard` or `keyword`

**Found by** an independent model-run check of [the fix for analyzed denials](opensearch_import_ignores_analyzed_denial.md).

**Symptom** The index's own `standard` folded "José" to `jose`. The import succeeded without that denial, so `jose` found the ticket. Conversely, a default analyzer of type `keyword` stopped an import.

**Cause** The import compared the analyzer's name, and read only the definition of `default`.

**Fix** `resolveAnalyzer` looks every name up in the index's settings. A definition with any parameter but its type and stop words counts as custom, and stops the import.

**Test** `TestDenyFieldAnalyzerIsResolvedByItsDefinition`, and the case of this name.

**Cost** A default analyzer with `max_token_length` now stops an import too.

# An import from OpenSearch dropped a denial of `copy_to`

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** If the target or one origin of `copy_to` was absent or null, the other origins denied nobody, and the import succeeded.

**Cause** The import trusted the search parameter `fields`, which then returns nothing. Its `exists` query could only show that all values were missing.

**Fix** The import reads the index's field mappings, and resolves a deny path through aliases, multi-fields and `copy_to` to paths of `_source`. It adds the field's doc values, which also cover origins that `_source` excludes. A field without doc values in a hit stops the import if an origin is excluded. If such a field changes its values, as a normalizer does, a hit is refused unless `fields` has as many as `_source`. The `exists` query is gone.

**Test** `cli.TestImportFromOpenSearch/ReadsDenialOrigins`.

**Cost** One request for the mappings. They are read once, so for a field without doc values, an origin that is added during the import is not read. A `float` field also denies the rounded ID that it has indexed.

# An import from OpenSearch dropped the denials of a removed `copy_to`

**Found by** reading, and reproduced on OpenSearch.

**Symptom** A mapping update removed `copy_to`. OpenSearch still denied ann the earlier documents. If the target was a `text` field or had no doc values, the import succeeded and she found them.

**Cause** Such a target is read from `_source`, through the origins that the present mapping names.

**Fix** A named `exists` query marks the hits that have an indexed value there. One without any readable value is refused.

**Test** `cli.TestImportFromOpenSearch/NoticesRemovedCopy`.

**Cost** One optional query for each such deny path.

**Limit** No request lists a document's indexed terms unless term vectors were stored, so a copied value beside a readable one is still dropped. So is one in a nested field, whose query needs `search.allow_expensive_queries`.

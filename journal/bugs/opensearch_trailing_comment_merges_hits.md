# A trailing comment merged two hits of an import

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** After a document that ended with `// comment`, the next hit was missing, and its denials replaced those of the first.

**Cause** OpenSearch copies `_source` verbatim into a response of one line. The first fix of `opensearch_import_stops_at_json_comment` removed the comment up to a later hit's line feed.

**Fix** Each search has `filter_path`, so OpenSearch parses every `_source` by itself and encodes it again. The removal of comments is gone.

**Test** `cli.TestImportFromOpenSearch/ReadsRawSources`.

**Cost** A number with a fraction passes through a `double`: `1.10` becomes `1.1`. On OpenSearch 3.5.0, an integer of 30 digits stayed exact.

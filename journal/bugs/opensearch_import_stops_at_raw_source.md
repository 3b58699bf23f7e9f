# One document with a byte order mark stopped an import from OpenSearch

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** A byte order mark, UTF-16 or a trailing comment in one document failed its page at every attempt.

**Cause** The response had those bytes verbatim.

**Fix** See `opensearch_trailing_comment_merges_hits`.

**Test** `cli.TestImportFromOpenSearch/ReadsRawSources`.

**Cost** None.

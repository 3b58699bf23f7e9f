# A JSON comment stopped an import from OpenSearch

**Found by** an independent model-run test of other tests' leads.

**Symptom** One document with a comment failed its whole page, at every `--resume`.

**Cause** OpenSearch accepts comments and returns `_source` verbatim.

**Fix** Comments outside strings are removed from a response that is no valid JSON. A source filter would make OpenSearch encode it again, which can round numbers.

**Test** `TestCommentsOfDocumentAreIgnored` and `cli.TestImportFromOpenSearch/RefreshesFirst`.

**Cost** Each response is scanned once more.

That fix could merge two hits. `opensearch_trailing_comment_merges_hits` replaced it and its unit test.

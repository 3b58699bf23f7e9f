# Token and query files depended on how they were saved

**Found by** a model-run test of input files with other line endings, and by reading their readers.

**Symptom** `GENSWITCH_TOKEN=$(cat admin-token)` with CRLF failed as an unavailable cluster. A byte order mark in `admin-token` became a part of the root token.
`generation compare --queries` read a file with CR as one query, and UTF-16 as other queries, without an error.

**Cause** The client sent the token verbatim, and neither file was decoded.

**Fix** The client trims the token. Both files pass through `unicode.BOMOverride`, and CR ends a query.

**Test** `TestTokenMayBeTheContentOfAFile`, `TestTokenFileMayHaveAByteOrderMark`, `TestQueryFileMayHaveCROrUTF16`.

**Cost** Another client that sent the byte order mark as a part of the root token must omit it.

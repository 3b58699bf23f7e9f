# An import's grant passed an edit that got 409 in an earlier batch

**Symptom** A file redacted a ticket under a version that it already had, and allowed eve 2,100 lines later. Eve read the previous text.

**Cause** A router makes a grant [await such an edit](grant_passes_conflicting_put.md) only within one request. The import remembered only edits that got 400 or 413, and `--resume` forgot those too.

**Fix** A bulk item with 409 has `grant_awaits`, the fields of an `await_text` line. The import sends that line before a later ACL of the document or membership change of its organization.
The checkpoint lists these edits.

| Rejected | Why |
| --- | --- |
| Await the edit's version | It hides nothing if the version was reused, and a fence refuses it. |
| Await the next version | If only the put's ACL conflicted, the corrected put would stay hidden. So would a document whose repaired mistake was repeated. |
| Send the edit again with the grant | The import would have to keep the texts of all conflicting edits. |

**Tests** `TestGrantOfAResumedImportAwaitsTheRefusedEditsBeforeTheCheckpoint`, and `TestGrantInALaterBatchOfAnImportAwaitsAConflictingEdit`, whose eight cases all failed before.

A refused *permission change* has [its own rule](../refused-lines.md).

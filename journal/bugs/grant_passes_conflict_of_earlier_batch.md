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

## Open

A *permission change* that gets 400 or 409 stops nothing (`membership_passes_invalid_acl`). The cluster holds exactly the acknowledged writes, and the sender is told, but the source never had that state.
These options were compared by reasoning, and none was built:

| Option | Cost |
| --- | --- |
| Fail the later membership lines of the organization | One typing error withholds every later revocation. Additions cannot be singled out, since one to a denied group revokes. A 409 is also known only once its record is applied. |
| Await a higher version of the text | A corrected ACL would not show the document again. |
| Close the register until a higher version, as after a fence's refusal | Probably the right rule, also for a refused `remove_member`. It needs a new operation, closed registers at epoch 0, and a line for the import. It cannot cover a line whose names are unreadable. |

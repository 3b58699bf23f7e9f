# An import's put with an ACL passed a refused attribute update

**Found by** the model-run test of clients.

**Symptom** An update that redacted a password got 429. A later batch repeated the stored put with a wider ACL, and everyone found the password until the retry.

**Cause** Only `set_acl` lines and memberships awaited refused edits. A put was assumed to replace them.

**Fix** Before a put's ACL, the import sends an `await_text` for each earlier refused edit of that document with a higher version.

**Test** `transfer.TestImportUnderOverloadShowsOnlyWhatTheSourceAllowed`, whose source now repeats puts, and the case of this name.

**Cost** That document is hidden until the edit is written, even if the ACL is unchanged.

# A revocation from another history includes descendants without `--descendants`: not a bug

**Found by** a model's reading of `copyRevocations`.

It revokes a child only if the history that revoked the parent has no record of that child. A child that both histories know stays valid, and so do its later descendants. That leaves two cases:

| The child was created | Why it must not be valid |
| --- | --- |
| After a restore that had undone the revocation | The parent was revoked by then, and should have been refused. |
| Before the restore, but after the copy of the disks | A token that restored disks lack [is 401](revoked_token_after_disk_restore.md) anyway. |

**Test** `control.TestCopiedRevocationKeepsChildThatWasValidAfterIt`, which passes without a change, and `control.TestRequestsAfterRestoreOutlastLostMap`.

# A standby that lacked a chunk kept erased data

**Found by** the model-run test of the operator's tools.

**Symptom** While a chunk of its next backup was missing, a standby kept an organization on its disks whose erasure the repository had recorded. It served nothing, and an activation installed the erasure.

**Cause** An upload sends its erasures after its last chunk.

**Fix** After a missing or damaged chunk, a following restore commits an upload of only the erasures, as an activation does. They are those that the failed upload would have installed.
Later the same was added for a chunk that the storage cannot read, which counts after a minute of retries (`--unreadable`).

Reading that path showed a second bug. If such an upload was unfinished and the restore followed again, `planUpload` took it for one of the last complete backup, read an empty chain, and panicked.
An interrupted activation could already leave that state. The plan now replaces that upload. Earlier releases keep the panic, so the fix applies only at cluster version 2.

**Test** `stuck_standby_keeps_erased_data`, `TestPlanReplacesUnfinishedUploadOfErasures`.

**Cost** Each new erasure, and each new controller after one, restarts the failed upload and adds one to the restore's count of backups.

**Not covered** A damaged manifest or a broken chain: nothing then shows that the repository's erasures belong to the standby's history, and they are irreversible.
A standby without a complete backup has nothing to commit them to.

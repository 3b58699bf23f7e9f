# `backup verify` did not notice a missing record of `backup erase`

**Found by** a model-run reading of the verification, and then reproduced on processes.

**Symptom** The record that also covers a former primary's later backups was deleted, and `backup verify` succeeded.

**Cause** No manifest names that record.

**Fix** `backup erase` writes a copy to `erasure-copies/`, and the verification reports a copy without its record. Repeating the command restores the record.
The first version ignored a damaged copy, and so missed the loss of its record. The verification now reports the damage, and matches a copy by the hash in its name.

**Test** `backup.TestVerificationFindsAMissingPermanentErasure`, `backup.TestVerificationFindsADamagedCopyOfAPermanentErasure`, and the case of this name.

**Cost** One object for each such erasure, and one listing for each verification. A record of an earlier release has no copy until the command is repeated. A restore does not read the copy.

# Erased data stayed after a restart on a full disk

**Found by** an independent model-run test of full disks.

**Symptom.** A node that had restarted without a free byte could not flush, so it never removed an erased organization.

**Cause.** The replay of the log filled the freed ballast with second copies of texts.

**Fix**, **Test** and **Cost** are those of [log_replay_uses_up_disk_reserve](log_replay_uses_up_disk_reserve.md).

# Importing a mistaken delete and its repair lost a newer text

**Found by** a review of the repair fixes.

**Symptom** The target's direct put stayed deleted after the repair, with `lost_version`.

**Cause** Every delete released the text at once.

**Fix** A replayed delete with an implausible version keeps the direct text, as a replayed put does. Other deletes still release it: keeping it behind all of them would keep the text of every document that an import deletes.

**Test** `TestReplayedRepairRestoresTheTextBehindAnImplausibleDelete`.

**Cost** That text stays on disk until a higher direct write or an erasure.

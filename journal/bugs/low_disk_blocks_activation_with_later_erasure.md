# A low disk blocked the activation of the loaded backup

**Found by** an independent model-run check of the restore fixes.

**Symptom** With one node low on disk and a later erasure in the repository, `restore URL --backup 1 --activate` timed out.

**Cause** A regression: an activation now installs later erasures, and their lines were admitted as bulk writes unless the restore followed.

**Fix** Lines are admitted as edits whenever a restore with a complete backup is to be activated.

**Test** `replica.TestOnlyAPromotionAndACommittedUploadAreAdmittedAsEdits`.

**Cost** The last increments of a restore that does not follow are admitted as edits too.

# A refused planned move advised a backup of a deleted repository

**Found by** an independent model-run check of the restore fixes.

**Symptom** The standby had backup 3, and the repository was created again with backup 1. The refusal advised backup 3, which opened with revoked permissions and no warning.

**Cause** A regression: the new advice compared only the numbers.

**Fix** Before that advice, the controller checks that the repository still has the loaded backup. Otherwise it advises a cancellation.

**Test** `backup.TestRefusalAdvisesNoBackupOfADeletedRepository`.

**Cost** An operator who names the loaded backup anyway opens it with a warning, since it may be the only copy.

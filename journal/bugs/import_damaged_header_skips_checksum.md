# A damaged header turned off the verification of a backup

**Found by** a model's reading of the import.

**Symptom.** The import wrote every line, and failed only at the trailer.

**Cause.** A file counted as a backup only if its first line was an intact header.

**Fix.** Verification also continues while the later lines are changes of the feed.

**Test.** `TestBackupWithADamagedHeaderWritesNothing`.

**Cost.** A file of feed lines is read twice.

# A schedule reported a backup of a deleted repository

**Found by** an independent model-run test of the operator's tools.

**Symptom** The repository was deleted, and a daily schedule was set for its URL again. It showed the former backup as its last, and took none for a day.

**Cause** The controller remembered the last backup by URL.

**Fix** It forgets that backup when it opens a repository with another ID at the URL.

**Test** `backup.TestLastBackupOfADeletedRepositoryIsForgotten`, and the case of this name.

**Cost** None. A schedule that keeps running notices a deletion only when its next backup is due.

# A cluster's own increments deleted an edit between two repairs

**Found by** an independent model-run test of [the fix for former primaries](former_primary_backup_undoes_repair.md), which caused it.

**Symptom** A cluster repaired a register, edited it, and imported another cluster's repair whose interval contained the edit. A restore of its backups in order lost the document, with exit code 5.

**Cause** The second repair spared the edit. The copy doubted its line because the first repair's interval contained it too, although the edit followed that one.

**Fix** A register whose last repair was replayed accepts a plausible line that itself brings a repair which contains its version.

**Test** `TestIncrementsRestoreAWriteBetweenTwoRepairs`.

**Cost** Such a copy also accepts a plausible mistake that two repairs have spared, if it knew only the first.

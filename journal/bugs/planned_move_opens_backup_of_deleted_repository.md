# A planned move opened another backup with the same number

**Found by** an independent model-run test of the fixes for backups.

**Symptom** The repository had been created again, and its backup 1 had a revocation. `restore URL --backup 1 --activate` opened the old backup 1.

**Cause** The new activation without storage compared only the number. The loader also kept a manifest while its number was the same, so the status showed no failure.

**Fix** If the manifest can be read, its cut must be the loaded one. The loader reads it again when the repository's ID changes.

**Test** `backup.TestNamedBackupMustBeTheLoadedOne`.

**Cost** If the new repository cannot be read either, the old backup opens, with a warning.

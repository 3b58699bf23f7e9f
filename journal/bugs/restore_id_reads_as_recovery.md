# A restore whose ID started with `recovered-` failed every backup

**Found by** a model-run test of the report of scopes that backups omit after a recovery, which caused it.

**Symptom** After `PUT /v1/restores/recovered-acme`, `backup create` said that `recover` had closed partitions, and exited with 1.

**Cause** `IsFromRecovery` tested only the prefix of an ID, which clients choose.

**Fix** It matches the whole form of the IDs that a recovery generates.

**Test** The script, and the test of recovered scopes in `control/backup/prune_test.go`.

**Limit** A client's ID of exactly that form, such as `recovered-12-0`, is still misread.

# A table lock delayed the feeder's revocations

**Found by** an independent model-run test of the clients and connectors.

**Symptom** While `comments` was locked as by `VACUUM FULL`, a member who had left kept access.

**Cause** One statement built every kind of line, so PostgreSQL locked all its tables for a revocation too.

**Fix** `changes.sql` has a statement for revocations that reads only the outbox. It is in the same file, so that an earlier, customized file still defines the IDs of its revocations.

**Test** `TestLockedTablesDelayNoRevocation`.

**Cost** The names of documents and members are defined twice.

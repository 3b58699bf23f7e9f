# After the feeder's upgrade, a removed agent kept the team's tickets

**Found by** an independent model-run test of the fixes to the clients and the search engine.

**Symptom.** On a LATIN1 database, a member was removed from `Qualité` and still found its tickets. Their backfill entries failed with `version_conflict` for ever.

**Cause.** The [earlier feeder](feeder_database_encoding.md) had stored the ACL and the membership under an altered name. The upgrade ran the backfill, which keeps versions,
so it replaced neither those ACLs, nor altered text, nor the tombstones of wrongly deleted documents.

**Fix.** `upgrade.sql` raises the version of every key. It also enqueues a revocation for each document whose ACL was altered, so that it is hidden until its put.

**Test.** `TestUpgradeReplacesAlteredAndDeletedDocuments`.

**Cost.** Writes to the source tables wait for the script (4 s for 100,000 tickets, in one run on a busy machine), and every document is indexed again. Organizations and memberships under altered names stay until an operator removes them.

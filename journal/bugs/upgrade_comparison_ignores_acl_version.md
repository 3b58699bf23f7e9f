# The comparison after an upgrade missed differing versions

**Found by** an independent model-run test of recent fixes.

**Symptom** Reads of one ACL returned two versions, with the same lists, while `cluster --check` passed.

**Cause** [The comparison](previous_router_makes_replicas_diverge.md) used the catalog's digests, which cover only what a query sees.

**Fix** It also covers the versions of all ACLs, memberships, tombstones and visible attribute updates, and the ACLs of deleted documents.
It omits registers of version 0 and the histories that repairs use, which differ between correct replicas according to the release that applied a record.

**Test** `TestDigestCoversVersionsAndTombstonesFromBeforeTheUpgrade`.

**Cost** A few more hashes for each register, in the same single scan.

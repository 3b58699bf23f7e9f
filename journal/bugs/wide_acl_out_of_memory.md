# A 90 KB bulk request put the nodes into an out-of-memory restart loop

**Found by** an independent model-run test of overload.

**Symptom** 1,000 attribute updates of eight documents, each with an ACL of 2.6 MB, took every node past 2 GiB. Restarted nodes replayed the log and
died again.

**Cause** The ACL shared the document's row. Each small operation decoded and rewrote it, and the batch kept every copy.

**Fix** Lists of over 4 KiB have their own row, and the document holds their SHA-256. An incoming ACL becomes such a reference before its register is
decided, under every record version, so a superseded `set_acl` reads no lists either. The catalog keeps a live document's principal IDs, and a revived
document's lists are read one at a time after the commit. Earlier stores are converted at open, one document a batch: a conversion at the next write
could have put 250 ACLs into one batch.

**Test** `store.TestDetachedACLsBehaveLikeEmbeddedOnes`, `store.TestEmbeddedACLIsDetachedCopiedAndErased`,
`replica.TestCatalogEnforcesTheStoredWideACLs`.

**Cost** The first start after the upgrade scans the documents once more. A leader reads the row of each put or delete once more.

**Failed attempts** Separate rows alone left a stall: alternating deletes and puts remove and add 10,000 names each time, and another
organization got 503 for 64 of 66 revocations. The leader now charges that work, and ends a record at 1 MiB of it. The router sends the remaining
operations again (`node.TestRecordEndsAtTheCostOfItsStoredACLs`).

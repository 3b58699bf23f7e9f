# Erased text stays in `discarded/` while a majority is lost

**Found by** a model's reading of the code.

**Symptom.** A node that has rejoined after damage keeps its previous data, erased text included, until every group has a leader again.

**Cause.** That is deliberate. A write may have been acknowledged by this node and by one that is now lost, so `discarded/` can hold its last copy.

**Why it stayed open at first.** No fix covers every case. A text file is shared by all organizations, and its records have neither a length nor an organization: only
the store's tables say which bytes are whose. If those tables are the damaged part, the node can delete the file, with the last copy, or keep it, with the
erased text. Losing a write is worse and cannot be undone. Where the tables are intact, the node could scrub them, but it would also have to rewrite the entries of
a damaged log, which are the likeliest last copies. That was not attempted. The data goes once the majority returns, or after `recover`.

**No complete fix exists.** Take two runs that differ only in the organization of one put, which this node has acknowledged. In the first, another partition has since erased that
organization. In the second, it is not erased, and the only other copy is on the lost node. Damage overwrites, with equal bytes, every copy of its name and hash on this disk. The directories are then equal, but the text must go in the first run, and is a last copy in the second.
That proof does not cover the script, which damages only the identity file and leaves a running replica with a longer log. So damaged bytes stay.

**Fix.** The node [deletes the erased organizations](../missed-erasures.md) from all that is readable.

**A miss in that fix.** It scrubbed the store only if an erasure had changed a stored partition. The original script still failed, 2 of 2 times: its node dies before the store's first flush, so
the tables have no partition, but the text file has the text. The replacing test had flushed the store on purpose. The scrub is now unconditional, and so also removes other organizations'
unflushed texts, which nothing refers to; their writes are in the log.

**Options not taken.** The node could delete the directory once one running replica of each group has a log as long as the salvaged one. That would end this case, but would delete one of two
copies while a majority is lost, and a log whose end is damaged has no such bound.

**Tests.** `e2e.TestErasedOrgLeavesDiscardedDataWhileAMajorityIsLost`, `replica.TestDiscardedStoreLosesErasedTextOfAnUnflushedPartition`.

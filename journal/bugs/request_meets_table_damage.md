# Table damage that a request met cost a majority

**Symptom.** One node was down, and a write on another met one flipped bit in a table. That node stopped, met the damage again in each replay of the write, and discarded its identity. Searches were 503.

**Cause.** A replica cannot apply a write whose register is in a damaged block, and only a snapshot replaced such a block.

**Options not taken.**

| Option | Why not |
| --- | --- |
| Keep voting from the log while the store is replaced | An answer needs a majority that has [applied the record with an equal digest](../divergence.md), so a vote alone serves nothing. All partitions share the store, so all would need snapshots, from leaders that have no majority. |
| Fetch the block from another replica | Replicas have different tables, and the other one has applied later records. |
| Correct the bit from the block's CRC | It repairs one bit, and disks damage sectors. |

**Fix.** Each table gets a parity file of 16 KiB plus 0.1% of its size. A read that meets damage rewrites the pages whose checksums differ, and only if every reconstructed page matches its checksum. The member then stops
as before, since the read has failed. A node that no majority needs still takes a new identity. One that is needed reopens its data after 4 s, and now gets past the write.

**Limits.** It repairs four adjacent pages, or scattered ones whose numbers differ modulo 4. Larger damage, a truncated table, and a table that an earlier release wrote and no compaction has replaced, still count as a lost disk.
The file is removed before its table, so an erasure leaves none.

**Test.** `kv.TestParityRepairsAdjacentPagesOrChangesNothing`, and `checks/known_bugs/cases/request_meets_table_damage.py`, unchanged.

**Cost.** One CRC and one XOR of each byte of a table, and one more file; not measured.

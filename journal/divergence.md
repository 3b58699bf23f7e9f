# Detecting diverged replicas

## Problem

Two copies of one disk could each acknowledge different records at one log index. Raft does not notice, `cluster --check` passed, and only a gate compared replicas.
Fencing removes the known causes. Detection is for the unknown ones: a machine rolled back with its memory, or an apply that is not deterministic.

## What to compare

| Option | Verdict |
| --- | --- |
| A sum of hashes over all registers | Needs a scan at the upgrade and at every split, inside apply. |
| A hash chain over the store's batches | Changes with the store's layout, so an upgrade that replays a log tail would raise a false alarm. |
| **A hash chain over each record's index, bytes and write results** | One XXH3 of the record. Snapshots and splits pass it on as 8 bytes. |

The chain misses a register that changes without a record, until a write's result depends on it. Checksums and the gate cover that.

## Who compares

The leader could put its digest in each record, with no new message. But an idle partition would never be checked, and a diverged leader would stop all its followers.
So each node asks its peers once a second, in one call for all partitions that have changed. Busy replicas are rarely at one index. Each keeps the digests of the records at which the
partition's clock crossed a multiple of 2^30 ns, and since that clock is a function of the log, equal replicas pick the same records.

## What follows

After a difference, a replica answers only while a majority of the voters equals it. With one against one and the third down, both stop. The state is stored, so a restart does not clear it.
The replica is not rebuilt automatically: in the known cases the minority held the only copy of an acknowledged revocation. It can answer wrongly for the second or two before the comparison, and it goes on voting.

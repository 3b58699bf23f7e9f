# Erasures for copies that the log does not reach

## Problem

An erasure is a log record, and two kinds of copies receive none. A [replica on a full disk](bugs/suspended_replica_misses_erasure_under_reserve.md) asked its leader to delete and recreate it, which the leader
refused beside disks under their reserve. [Discarded data](bugs/erased_text_stays_in_discarded_directory.md) stayed whole while any group lacked a leader. In both tests the text was still there after 90 s.

## Options

Only the first and the last were built.

| Option | Verdict |
| --- | --- |
| Recreate the replica in more cases | The text was gone after 13 s, but the successor cannot vote, so one more failure stopped the partition. |
| Delete the replica's state, and keep its vote | It needs the same changes to Raft as the last row, and destroys a copy of all other organizations. It cannot apply to discarded data, which may be a last copy. |
| Erase early, and then continue from the log | The missed writes of that organization get other results, so the digests differ. With a third voter down, both others would stop. |
| The same, but adopt a peer's digest afterwards | The state would be verified by nobody. A split among the missed entries needs an adopted digest for every descendant. |
| **Erase early, and continue only from a snapshot** | One rule for both kinds of copies. The erasure's scrub purges the leader's log, so the replica usually needed that snapshot anyway. |

## Details that the rule needs

- The replica must know of a committed index beyond its log. So it cannot lead, and Raft does not ignore the snapshot.
- The end of its log may never be applied, as when it stopped before it learned of the last commit. Those entries can be neither truncated nor kept, so their operations are overwritten. Equal lengths keep every location in the log valid.
- It forgets the peers' pending digests. Otherwise it is listed as diverged once it applies that end.
- A salvaged log offers entries to other voters. It drops those with an erased organization, since a redacted entry has the term and index of the original.
- An erasure counts by name, in all partitions of the copy, even if it has reached only some partitions of the cluster.

## Limits

- Damaged bytes of discarded data stay, and so do the texts of a store that cannot be opened or scrubbed. [Nothing says whose they are](bugs/erased_text_stays_in_discarded_directory.md). The node logs a warning each minute.
- A redacted replica cannot stand in for a failed voter until its snapshot fits. A recreated one could not either.
- Two further limits were bugs: [an ignored snapshot](bugs/redacted_replica_ignores_snapshot_after_restart.md) and [an endless `recover`](bugs/recover_never_ends_beside_redacted_replica.md).

## Cost

Each Raft message and each read load one more atomic value. A node with discarded data calls every node each 5 s. The request for recreation, its space level and its rules in placement and quiescence are gone.

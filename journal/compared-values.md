# Values that processes compare

## Problem

In 0.1.0 the first round of a distributed search returned the organization's catalog revision, and the scoring round accepted any indexed view from that
revision on. A revision is the newest timestamp that a catalog has *seen*. A catalog that was loaded from the store has not seen a `reset_acl` or a split, so its
revision is lower than that of a replica that applied them. After a hedge or a failover, the other replica then answered from the view of its last indexing round,
which ACL writes do not advance: 33 of 40,491 answers held a revoked document with `stale: false`.

## Options

| Option | Result |
| --- | --- |
| Raise each loaded revision to the partition's clock | Closes both known cases, but every future way of building a catalog must keep an unwritten rule. |
| Record in each view the position of the change that superseded it, and accept the view if that is after the first round's position | Sound. Not built: the shortcut [had no measurable gain](fan-out.md#what-each-change-gains-by-itself) (16.5 ms of CPU with it, 15.6 without). |
| **Delete the shortcut.** Every round pins the replica's current catalog, and the only token is the partition's clock | Chosen; a [local form](query-protocol.md#after-a-profile-on-nine-machines) of the shortcut returned later. It also replaces the Raft index, so one value is compared where there were three. |

## Audit

Every value in `proto/` that one process compares with a value from another.

| Value | Compared | Why all replicas agree on it |
| --- | --- | --- |
| Read position | With a replica's clock, to skip a second barrier | The clock is stored with each record, and every register write raises it. |
| Membership timestamp | Between two resolutions, and with a position of the home partition | Removals, resets and erasures keep their timestamps in the store. `TestRoundsOnAnyReplicasFindTheReadableDocuments` compares a live with a reloaded catalog. |
| ACL timestamp | With a position from an earlier search or round | An upper bound for the ACLs that live documents have. A reloaded catalog omits only deleted documents and reset ACLs, which nobody may read. It was compared with a revision. |
| Write timestamp of a document | With such a position; between two reads of a document, for equality | The position of a stored register. A reset can return it to an earlier value, but only in a state without an ACL, as the earlier one was. |
| Text timestamp | Names a text in copied segments and in fetches | Stored with the text. The catalog decides which copied documents count. |
| Key range of a reply | With the router's map | Changed only by split records. |
| Generation ID, route epoch, configuration revision, required timestamp | Between the map and the partitions | Assigned in the control group's log, and copied into the partitions' logs. |
| Map version with nonce, placement version | Between nodes and routers | Positions in the control group's log. |
| Permissions digest | Between replicas, in the gate | Taken at the same record. |
| Raft terms and indexes | Between members of one group | Raft's own. |
| Catalog revision, ordinal, principal ID | Never: local to one catalog | The result cache is keyed by revision *and* catalog. |
| Load, lag, request counts, tick delay | For replica choice and placement | They affect only speed. The gate's safety rests on the required timestamp, not on the lag. |

One hint outlives a query: a router remembers a position of each partition, to show that memberships and hits are older than the query. A forced `recover` that
discards committed records can reuse positions if the new leader's wall clock is also behind. The router therefore drops a position that is ahead of
the partition's answer. It cannot notice the reuse if the log passes that position during the first round of its first search afterwards.
The hint was [later deleted](bugs/recover_reuses_search_positions.md) for that reason. [A narrower one](two-rounds.md) returned, valid only for one in-memory catalog.

## Hit IDs

A hit's ID came from the segment, and nothing compared it with the catalog, so one flipped bit in a mapped page named another document. The ID must now hash to the
catalog's key, which costs one XXH3 for each hit. A mismatch discards the segment, and the router asks another replica.

## Tests

The defect `score-indexed-view` makes the scoring round use the last indexed view again. The property test finds it with its first seed (`TestPlantedScoringViewIsFound`).

# Partitions after an erasure

## Problem

Partitions only split. At full size the largest organization, with 81 million documents, spans 256 of them. After its erasure they would stay as 768 empty replicas,
which every gate, backup and route change visits.

## Options

They were compared on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Merge any two small neighbours: move them to the same nodes, freeze one, and let the other take its range | The replicas of a node share one store, and rely on ranges that only shrink. So do the reservation of snapshots, the map's list of splits, the position index, the markers of backups and `recover`. Each would need a second case. |
| Let a range grow only over an empty neighbour | No data moves, but the same six mechanisms change. A replica that is behind could still write to the keys that its neighbour has taken. |
| **Remove the partitions that lie inside an erased organization, and leave a gap in the map** | No range grows, and there is no new record. An erased name is refused for ever, so routers can answer for the gap. |

Organizations are placed by hash. Erasing small ones therefore thins all partitions evenly, and new ones refill them. Only a partition inside one organization can never be used again.

## Rules

- A partition is *vacant* if it lies inside an erased organization and has no register. Only another name with the same 64-bit hash could give it one, and apply refuses that. No test has such a name.
- The controller waits for every replica, since one that has not applied a split may be the last copy of the child. It also waits for the home partition's erasure, because until then the feed and backups
  learn of the erasure from the other partitions.
- A node deletes the replica only after it has stored the map without it. `recover` starts from the newest map of any node, and would otherwise look for a group that is gone.
- A gap needs no copy. At first, a replica that had missed a split waited for one on another node, so it never caught up and kept the erased data. The [independent check](promise-check.md) found that.
- A restore counts its lines. A line for a gap is sent to the home partition as a repetition of the erasure.

## What stays

- This is not a general merge. An organization that shrinks by deletes keeps its partitions, and its tombstones in them.
- An erased organization of N partitions leaves two, its ends, which also hold other organizations.
- A removed partition leaves its ID in the map, at up to 5 bytes, and a tombstone in the logs of its nodes.

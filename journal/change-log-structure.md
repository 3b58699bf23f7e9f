# Splitting the change log's Group and Host

## Problem

`changelog.Group` had 202 methods, 45 fields and 3 mutexes in 30 files, and `Host` had 81 methods. A rule such as "a leader with late indexing yields" could be tested only in a cluster of three hosts.
About 25 timeouts were constants in 10 files. Overlapping barriers, faster leadership transfers and one loop for a tick's messages would all have been added to that type.

## Options

| Option | Verdict |
| --- | --- |
| Embed smaller structs in `Group` | Rejected. The method set and the shared state would stay. |
| A goroutine and a mutex for each concern | Rejected on paper. A message touches quiescence, digests, the proof and Raft in one step, and fencing relies on that step being atomic. It would also add a wake-up to every message. |
| Make every concern a pure core | Rejected for proposals, barriers, apply and snapshots. They are mostly waiting and I/O, so a status and an action would only copy their few conditions. |
| **Pure cores for the decisions, and components with their own state for the rest** | Chosen. |

## Result

| | Before | After |
| --- | --- | --- |
| Methods of `Group` | 202 | 63 |
| Mutexes of `Group` | 3 | 1; the two that serialize the state machine belong to `applier` |
| Methods of `Host` | 81 | 62 |
| Methods of the largest component | | 18 |

`leadership.Policy`, `freshness.Verifier`, `divergence.Checker` and `recovery.Planner` have no reference to a group, and their table tests take under a second together. The components do keep a pointer to their group and run
under its mutex, so the compiler does not keep them apart. The package also grew by the status structs and the packages' headers. Nothing was timed: a message passes the same steps as before, and a leader's tick now fills a
reused slice of its followers.

`timing.Timing` keeps every earlier value. The four durations that judge a node as slow do not scale with the tick, because tests run with a tick of 5 ms on loaded machines, where every node would then count as slow.

Later changes: [barriers that any majority answers](majority-reads.md), and [fewer frames](message-counts.md).

# Can a search do without its read barrier?

## Problem

A search took three round trips in series: the client's, the router's call, and the replica's [barrier](majority-reads.md). On 100 machines the barrier was the longest stage behind the router:
5 ms for one partition and 13 for the largest organization at half of the load, and 12 and 38 in a build. No clock may decide whether an answer is fresh.

## Options

These figures are simulated: 99 machines with the delays and stalls of that run, the full load, 8 partitions for the largest organization, no readers, and searches at a tenth of their first cost so that no machine saturates.
Four seeds of 1 s, or of 5 s where marked. With 1 s, single stalls decide the largest organization's p99.

| Design | p50; p99, ms | The largest | In a build: all | The largest | Frames a query | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| Barriers | 15; 74 | 28; 114 | 41; 180 (5 s) | 84; 254 | 10.6 | 260 |
| Barriers, home partition first | | | 41; 218 (5 s) | 110; 700 | 11.1 | 257 |
| The router asks a voter to send its bound to the searcher: one hop less, and no change to writes | 13; 80 | 31; 135 | 36; 182 | 82; 246 | 13.9 | 278 |
| Witnesses, and a search confirms all writes to its organization | 12; 78 | 28; 106 | 37; 179 | 78; 384 | 13.4 | 279 |
| **Witnesses, and it confirms only what its page depends on** | 10; 51 | 18; 111 | 20; 124 (5 s) | 46; 235 | 12.7 | 272 |
| A witness at the home partition only, whose log has the late replicas of all others | 9; 46 | 16; 104 | 19; 131 (5 s) | 46; 231 | 8.5 | 250 |
| Leases | 8; 38 | 13; 48 | 14; 80 | 27; 109 | 6.2 | 237 |

- **Witnesses halve the median and cost about 5% more CPU time.** I had expected no cost. But a busy replica shares one barrier among several searches, and 100 routers share nothing.
- **Without the page's dependencies, they gain nothing in the tail.** A busy partition always has an unconfirmed record, and waiting for it is a barrier again.
- **A witness at home only** needs a third fewer frames, with the same latency. It was not built: each write past a late replica also needs the home partition's majority, which raised the writes' p99 from 159 to 208 ms (175 with
  witnesses). With a timeout of 15 ms and busier machines, that partition's log collapsed under those records.
- **Leases** assume bounded clock drift, also while a machine is paused, and a dead replica would block revocations until its lease ends.

## Measured

| 24 machines, full load, one job each way | p50, ms | In a build | p99 in the build's worst 10 s, ms | Revocation p99 in a build, ms |
| --- | --- | --- | --- | --- |
| Barriers | 18 | 27 | 158 | 160 |
| Witnesses | 13 | 21 | 200, and 158 in a later job | 210 |

Outside the builds both p99s were equal, and witnesses took no more CPU time. A mean query had 1.03 rounds, 1.6 calls, 1.4 witnesses and 0.3 barriers. **The simulated gain in the p99 did not appear:** 15 to 20% of the calls still
passed a barrier, the longest stage of the slowest queries. Two causes are fixed since that run.

| Cause | How it showed | Fix |
| --- | --- | --- |
| The router also backed off when a node had chosen a barrier itself. That outlasted the replica's lateness, and covered the whole node. | In the logs of slow searches, four of five calls with a barrier had no witness. | Only refusals count. On `uneven`, calls without witnesses fell from 5.3% to 1.5–1.7% (one run before, two after). |
| A member that became awaited during a confirmation was not asked for that entry, and so was skipped again. | Four tests failed in 20 to 40% of their runs on many cores. | It is asked at once. |

| An idle machine, `uneven`, 120,000 documents, 900 queries a second; ranges, ms | Runs | p50 | p99 | The largest organization's p99 | Revocation p99 |
| --- | --- | --- | --- | --- | --- |
| Barriers | 6 | 9.2–9.9 | 48–60 | 62–78 | 48–59 |
| Witnesses | 3 | 6.6–6.8 | 71–73 | 87–88 | 64–70 |
| **And all asked at once if the fastest is slow** | 3 | 6.7–6.9 | 48–52 | 68–74 | 64–68 |

With two slow voters, the hedge for the first had started only after twice its own round trip. The revocations' median p99 is 1.26 times that with barriers.

In two of three earlier runs with twice the documents, the warm-up with witnesses stalled for seconds, and in none with barriers. The cause is unknown, and three later runs had no stall.

## Awaited members

The first design had *skip marks*: a confirmation waits for all voters, unless a quorum has marked the late ones up to that entry. I inverted it. Each digest lists the members that its sender awaits, and a bound follows the applied index for all others.

- An empty list is the earlier protocol, so old releases, the control group and bulk loads need no case of their own. A member is awaited only while it serves one witnessed search for every 64 entries.
- A late member costs one timeout, and not one for each entry. It sees that it is skipped, and passes barriers in place of being refused.
- The timeout is half the p99 of the node's own writes. A fixed 15 ms refused 12% of the largest organization's searches in the simulated build, and 40 ms would quadruple the p99 of a quiet cluster with one slow machine (by arithmetic).
- A replica reports the last index at which it has *equaled* a quorum, and not its applied index. Otherwise one that has applied a revocation wrongly would pass the bound.

A refused reply doubles a late replica's work. So the router sends the next 4 to 64 calls to that node without witnesses, and none with them while it is congested. In `TestRefusalsAddLittleWorkToALateReplica`, that bounds the extra work at 2%.

## What a page depends on

Confirming only the hits could show a document as deleted that a later search finds again. The search must also know which recent writes have taken a document off its page.

| Option | Verdict |
| --- | --- |
| Search the confirmed state too, restricted to the written documents | Rejected on paper. It needs old views and their files, and a further plan for each segment. |
| Analyze the replaced texts | Rejected on paper: about 70 µs for each write and search. |
| **Shorten the delete lists of the view** | Chosen. The replaced texts are still in their segments. The search proposes them only if they can enter the page, and the catalog rejects them as it does in a stale view. |

A rejected document counts only if the user is among its grants, which outlive an ACL. If a replaced text was never indexed, or a merge has dropped it, the search confirms everything.
`TestPageIsEqualInEveryStateFromItsLastDependencyOn` compares each page with that of every earlier state. A query that may be a document's ID had confirmed the whole partition, and now depends on that document alone.

## The model

`TestWitnessedReadReflectsEveryConfirmedEntryUnlessARuleIsOmitted` runs the router's real validation. Its 14 scenarios have restarts, snapshots, a reader, paused copies, a wrong digest, a recovery, a split and moves, in about 2 million states.
All are safe, and each of 12 omitted rules gives a stale read. It assumes Raft, has no elections, and reduces a recovery to one survivor.

It also proves a copied disk in one step, and so missed a stale read that a review found: a new copy could help to confirm an entry while the old one still was a witness. A copy now sends no digest until all voters know it
(`TestCopyOfWitnessConfirmsNoEntryBeforeAllVotersKnowIt`).

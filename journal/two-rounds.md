# How few rounds can a split organization's search take?

## Problem

Since the routers' remembered positions [were deleted](bugs/recover_reuses_search_positions.md), every baseline started at 0. So a user with any membership caused barriers in every round. With 8 partitions,
a search took 4 calls and 4 barriers in series: statistics, a sample's scores, the other scores, and texts. Each step waits for its slowest node.

Exact scores need the statistics of all partitions first, so the floor is 2 calls. The memberships must be current before and after an instant at which the documents are, which takes 2 barriers at the home partition.

## Changes

| Change | Saves, counted for 8 partitions | Costs |
| --- | --- | --- |
| The home partition resolves the user again during scoring. If nothing changed, the first round's tokens become the baselines. | The third round's barrier | The home partition is called even without a match. |
| A scoring call returns the texts of its mean share of the page, plus 1.5 standard deviations. Only up to 12 partitions. | The third round, unless a text is missing | Up to 2.4 times the texts. In one profile on 3 nodes, such a search spent about 1.5 times as long on texts as any other. |
| A sample is scored first only from a million postings on. | A round and its barriers | Smaller searches get no threshold, which [saved 3 to 6%](fan-out.md) of their CPU time. The million is a guess. |
| The router remembers a position of the home partition. Memberships at or before it are older than the search, so only the home partition passes a second barrier. | 7 of 16 barriers. Scoring also reuses the first round's view, so concurrent ACL changes force no third round. | 48 bytes for each home partition |

The remembered position is safe across a recovery, unlike the deleted one, because it is compared only with answers from the same in-memory catalog, whose clock never falls. It never becomes a baseline.

`bench costs --documents 30000 --nodes 3` counted 7.1 messages for a query without the last row, and 5.3 and 6.8 with it, on a disturbed machine. The other rows were not timed singly.

## The model

`TestCoordinatorKeepsEveryProperty` runs the new coordinator with up to 3 writes, and finds no violation. It finds both new planted defects: a second resolution without a barrier, and a catalog ID that outlasts a recovery.

## Rejected

| Option | Reason |
| --- | --- |
| No barriers in the first round, except at home | Statistics could miss an acknowledged edit. Checking them in the second round fails whenever edits are frequent. |
| Remembered positions for all partitions | The largest organization has 270 ACL changes a second and each router sends it 18 searches, so the positions would nearly always be too old. |

## The router's CPU time

It took 390 to 430 µs for a query in those runs, against an estimated floor of 75. Its profile is flat: socket calls 14%, allocation 10%, the runtime's monitor thread 7%, JSON 7%, the dispatcher's loop 7%,
the scheduler 7% and HTTP parsing 5%. [Earlier attempts](router-cpu.md) at allocations and goroutines gained nothing, so only the number of calls was reduced.

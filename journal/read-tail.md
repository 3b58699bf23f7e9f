# Why does the largest organization need several round trips under load?

## Problem

[On 100 machines](full-size-witnesses.md), during a build at the full load, a query of the largest organization had a p50 and p99 of 85; 269 ms, and a plain round trip 9; 60. It took 1.84 rounds and 2.25 barriers.
Its mean critical path had 17.5 ms of barriers and 7.3 of confirmation. The limit is the client's round trip, plus the slowest of 8 calls and 12 witnesses.

## Method

`checks/simulate -run SimulatedBusy -v -busy-partitions 8` runs the real nodes and routers in virtual time. It has that organization's 8 partitions, 30 readers and 3,400 writes a second, and 6 of its 100 routers.
Connections and processes stall independently, so that a round trip has about those percentiles. A temporary patch counted causes, and gave searches a random duration: 1.4 ms on average, and 35 ms for 2% of them.

**It has no queues for cores,** which took 50 ms of the real slowest 1%. Each replica also gets a sixteenth of its real searches. So the counts carry over better than the latencies, whose p99 varies by about 8 ms between runs.

## What each change gains

All rows already take one round under load. Each is one simulated run of 8 s with the same machines, and includes the rows above it.

| Change | Rounds | Barriers | Mean barrier; confirmation, ms | Search p50; p99 | Revocation p50; p99 |
| --- | --- | --- | --- | --- | --- |
| None | 1.07 | 6.6 | 10.8; 1.0 | 44; 114 | 40; 100 |
| Only the leader skips members | 1.09 | 1.25 | 3.5; 7.2 | 45; 117 | 51; 113 |
| Its timeout is the writes' p99, not half of it | 1.08 | 0.36 | 1.2; 10.5 | 45; 123 | 54; 120 |
| Replaced texts, previous ACLs, and hedges from the first answer | 1.05 | 0.16 | 0.6; under 0.4 | **38; 107** | 53; 123 |

**Fewer barriers alone gained nothing.** Once all members were awaited, confirmations took longer, and a third of the calls waited for them. Writes pay for the awaited members: revocations of this organization take 1.2 to 1.3 times as long as with most members skipped.
Of the last row's further rounds, 3.3 points fetched texts, because this seed's 780 queries share 40 words. Other seeds had 1.01 to 1.02 rounds.

## Barriers

| Cause | How it showed | Fix |
| --- | --- | --- |
| Every replica that confirmed an entry had a timer, and its timeout made all others skip. Seven replicas have 42 links that can stall. | Nine of ten timeouts were not the leader's. Each skipped four members, probably because the replica itself had stalled. | A follower skips only its leader, and the others after 0.1 to 0.3 s. A skip also waits one more pass of the timer, so that the leader reads what has arrived during its own stall. |
| Half of the p99 expires for several entries a second on a busy partition, and the backoff then doubles. | Four times as many barriers as with the whole p99, and no faster writes | The whole p99, still at most 50 ms |
| A router counted a canceled wait for witnesses as a refusal, and one refusal cost four barriers. | 2.3% of the calls | Only refusals in a row count. |

A limit of 100 ms gained nothing. Twice the p99, up to 150 ms, gave 0.24 barriers in place of 0.40, and raised the revocations' p99 from 117 to 144 ms.
Routers do not avoid skipped replicas, and a late replica does not wait for a forwarded bound. Both would concern the remaining 2% of the calls, and a router calls one replica only every 100 ms, which outlasts most skips.

| Real processes: `uneven`, 240,000 documents, 8 organizations; three alternating runs, p99 in ms | Without the changes of the first table | With them |
| --- | --- | --- |
| The largest organization's worst 10 s | 115; 43; 83 | 92; 35; 51 |
| Revocations | 123; 37; 82 | 118; 29; 53 |

Each run drew its own slow machines, which matter more than the version. In the three slowest runs, witnesses were up to half of the slowest 1%, probably because two voters of a partition were slow. No run had a violation.

## Popular documents

Edits follow Zipf's law, so the most popular document is edited about 130 times a second. I had assumed that a search rarely meets an unconfirmed write.

| Cause | Fix | Rejected |
| --- | --- | --- |
| It is edited twice before a round indexes it, or a merge drops its last text. The search could not propose that text, and so confirmed all writes. | The search indexes such a text by itself, and the node caches the last 256. That was 14 texts a second for each replica. | Counting the text as a lost hit if the user has a grant: its grants soon name every group. |
| Any edit of a rejected document with such a grant counted as a lost hit, and cost a round. In a first corpus with few better matches, that was a third of the searches. | Each recent write keeps the allow list that it replaced. The searches with that round fell from 3.3% to 0.6%. | |

The rest of that round comes from a new index of grants, which the small simulated partitions build every 8 s. An agent whose groups have just changed takes a second round too: 1% of the searches. No later instant is known at which its new groups and the other partitions' ACLs were both current.

## One round under load

Asking the home partition first is deleted as a response to load. Each partition now ranks only the hits that it has on 99.95% of the pages.

| `benchmarks/engine`, a partition of 2 GB; three runs side by side on a busy machine | Mean µs |
| --- | --- |
| 11 hits | 340; 351; 423 |
| **7 hits** | 314; 319; 336 |
| 11 hits, above the home partition's sixth score | 218; 253; 289 |

**So the limit wins back only about a third of the threshold's gain.** Six hits would restart 0.2% of the searches. The five texts of each call stay, since four would miss on 3.6% of the pages, and a partition's own scores say nothing about the others'.
Other counts of partitions missed a text on up to 2% of the pages, and now on 0.5%. A router guesses queries of up to 4 KiB; longer ones can take megabytes to parse.

### A threshold from the first answer

That was not enough. On 100 machines, rounds fell to 1.05 and barriers to 0.1, but the largest organization's search time rose from 14 to 21 ms, and its nodes saturated. Ranking took 1.7 cores of the mean node in place of 1.3.

Any partition is a sample, so no search has to wait for one particular replica. The two fastest nodes are called at once, and busy ones with the threshold of the first answer. The lesser of two round trips has hardly any tail.
A long query does not wait, since it sets the p99, and neither does a node with idle cores.

| Simulated, two seeds; all nodes count as | Calls with a threshold | Texts a search | p50; p99, ms |
| --- | --- | --- | --- |
| Idle | 3% | 41 | 37; 113 and 42; 119 |
| Busy | 72% | 32 | 47; 124 and 50; 129 |

So it costs 10 ms where no queue forms. By the table above, a threshold saves a short query a quarter of its ranking, which extrapolates to a sixth of a busy node's time for split organizations.
A first version read 46 texts, because it counted the sample's tied scores as worse. The sample now has IDs.

| Real processes: `uneven --no-stalls`, 4 organizations, partitions of 200 MB, 3,300 queries a second; three alternating runs | Before | After |
| --- | --- | --- |
| Cores for the live load | 16.8; 16.2; 17.5\* | **15.5; 15.4;** 17.2\* |
| The largest organization's worst p99, ms | 105; 109; 279\* | 194; 90; 848\* |

In the runs with \*, the host withheld over 200 CPU-seconds, and the 848 came with 417 failed requests. **So the CPU time fell by 6%, and no gain in the p99 is shown.** It has not run on many machines.

## Hedges

A round's hedge delay now counts from its first answer. The cost of a query and a stall of the router affect all calls alike, so neither causes a hedge any more. Each cell is one simulated run of 20 s with few writes.

| Delay from | Share that may lose | p99, ms | Hedges a search | Runs of a paragraph, of 8 |
| --- | --- | --- | --- | --- |
| The start | 1% | 115 | 0.22 | 8.8 |
| **The first answer** | 1% | 107 | 0.19 | 8.5 |
| The start | 3% | 108 | 0.50 | 9.4 |
| The first answer | 3% | 109 | 0.49 | 9.1 |

With 3 to 22% of slow machines (`-busy-slow-share 0.12 -busy-delay-factor 0.6`), those got 0.5 to 3% of the calls, and slow routers 2 to 6% of the searches. The p99 was 82 to 104 ms, and 40 to 70% of the slowest 1% was a paragraph's own time.

The two budgets and the detector of congestion refused under 1% of the hedges in the first two rows, so they were not merged. [One budget has failed before](load-spreading.md#hedges).

The stage `http` of the slowest 1% is partly the client's hedge delay, since a profile covers only the attempt that was answered. The client has one delay for all organizations, so it mostly repeats the slowest searches of the largest.
A delay for each organization would save that work and lengthen this tail. It was not built.

## Messages

| Option | Result |
| --- | --- |
| Witnesses among the nodes that a search calls anyway | Not built. In the layout of that run, none of the largest organization's 12.1 witnesses could be such a node, and 11% of those of all 23 split organizations. Copysets are disjoint. |
| All witnesses at once | 20.2 calls in place of 13.7, for a p99 of 105 ms in place of 110 |
| Their hedge after 1.3 or 3 round trips, in place of 2 | 14.6 and 13.5 calls; 111 and 116 ms |
| One witness for a reader | Impossible without a clock: if the reader and that voter are cut off together, no write could skip them. |

So a mean query still sends about 11.5 messages. Only [a witness at the home partition alone](witnesses.md#options) would lower that much, to about 7.5 by arithmetic. With awaited members it needs one record there for each skip, and no longer for each write.

## Typos

The guessed round also counts the query's words, and the candidates of those that are rare in a partition. A word that is rare in the organization is rare in all of them.
So a correct query takes one round in place of two or three, and a misspelled one two in place of four. Two edits take three, because each partition that lacks a rare but correct word would otherwise make that walk, which costs twenty times as much.
The model finds no leaked word in 780,000 executions, and finds one if the second round hides a change of the memberships.

The round that scored a sample of the partitions for a threshold is deleted. Only organizations without a table, and queries with conditions, still took it.

# Exports time out with 400 ms of delay between nodes

**Found by** an independent model-run test.

**Symptom** One export of 5,000 documents for each row, on three nodes with a split organization and 24 writers:

| Delay in each direction | Export | Writes with 503 |
| --- | --- | --- |
| 400 ms, from the router to the nodes | 21 s | None |
| 200 ms, on all links | 29 s | None |
| 300 ms, on all links | 44 s | None |
| 400 ms, on all links | Exit code 4 | 63% |
| The same at 6ac343d | Exit code 1 | 6% |

Without writers, the export also failed at 400 ms, while that of 6ac343d finished in 102 s.

**Cause** Not the feed. A round trip of 0.8 s equals the election timeout, so a new leader failed its first quorum check before any response could arrive, and so did its successors.
An established leader gets a steady stream of responses, and mostly stayed at 6ac343d. [The rule for overdue leaders](append_lane_failure.md) makes it resign, so that fix was a regression here.

**First fix** A new leader's votes count for its first quorum check. No timeout has changed, and no barrier or lease depends on that check.
These are the writes of the case's 24 writers in 20 s, as 200 / 503 for each run, on a busy machine. The export was not repeated.

| Version | 400 ms | 500 ms |
| --- | --- | --- |
| 6ac343d | 247 / 11, 266 / 6 | 59 / 56 |
| 954f6d7 | 93 / 67, 111 / 55 | |
| cf48923 | 100 / 41, 67 / 48 | |
| Just before the fix | 20 / 66 | 0 / 240 |
| With it | 133 / 11, 151 / 7, 150 / 5 | 56 / 62 |

At 400 ms, no leader now failed a quorum check, against 21 to 29 in each run of the three versions before the fix.

**Test** `TestNewLeaderWaitsTwoElectionTimeoutsForItsFirstResponse`.

**Cost** A new leader sends its first append twice. One that receives nothing after its election steps down after 1.6 s instead of 0.8 s, which an established leader can also take.

**Second fix** Every barrier is overdue at that latency, so leaders still resigned in turn, and a write that spanned an election could time out. A leader cannot tell its own latency from that of all links, but
[barriers without a leader](../majority-reads.md) let each follower measure its own round trip to a quorum. A leader now resigns only for followers whose round trip is under a quarter of its wait.
Writing the test showed a second cause: a leader that woke from quiescence failed its quorum check, as a new one had. The case's 24 writers then got only 200 at 400 ms, in one run.

**Test** `TestEquallySlowLinksCauseNoElectionAndFailNoRequest`, with round trips of 1 and 1.25 election timeouts.

**Limit** Followers need about 2 s to measure a new delay, so a leader that serves a read just as it begins still resigns once.

**Third fix** With twelve copies at once, the script still failed 9 of 12 runs at 14d7e7c5. The guess had been a transfer in flight. Raft's debug logs showed four causes:

| Cause | Fix |
| --- | --- |
| A quorum check could directly follow the wake-up, and use up its mark. The next one came before the first response, so the leader stepped down. | The leader marks a silent voter again one election timeout after the wake-up. |
| All three voters then won their pre-votes and split the vote, up to three times in a row, for 11 s. | A pre-candidate ignores its granted pre-votes once it has heard one with a later log, or the same log and a lower ID. |
| Every probe between nodes timed out after 0.8 s. Leaders took that for a one-way link, and yielded to each other every few seconds. | The timeout grows by four measured round trips, as a new connection needs. Two did not suffice. |
| The return to the preferred leader made writes take 7.2 to 7.5 s of their 7.5 s. | No such return starts while that voter's round trip exceeds half an election timeout. |

Then 2 of 36 runs failed in [the token check](slow_links_fail_token_checks.md). With that fix, 36 of 36 passed, twelve at once on six cores.

**Test** `TestLeaderThatWakesJustBeforeItsQuorumCheckStays`, `TestSimultaneousCampaignsSplitNoVote`, `leadership.TestDelayOfReturnToPreferredLeaderDoubles`. Only the script covers the probe's timeout.

**Cost** An isolated leader that wakes steps down up to 0.8 s later. After late barrier replies of a node, its probes take up to 4 s to fail. Over links of more than 0.4 s, leaders stay unbalanced.
A transfer that begins before the delay is measured still runs. A write that meets one usually takes 5.4 s, and took up to 7.2 s.

# Read barriers that any majority answers

## Problem

Every read asked its partition's leader (Raft's ReadIndex), so no choice of replica or hedge could avoid a slow leader. On 24 machines, the mean barrier of the slowest took 122 ms, and it kept its
leaderships for over 80 s. On one machine, a node that stopped for 400 of every 600 ms raised the search p99 25 times.

The roofline without clocks is one round trip to the fastest quorum: two messages with three voters.

## Options

| Option | Verdict |
| --- | --- |
| Leases | Rejected: safety would depend on clocks. |
| Only move leaderships sooner | Built too, for writes. It cannot help during a single pause, an election, or the second before a transfer. |
| Ask a quorum for the ends of their logs | Safe, but a read then waits for the leader to commit that tail. The control group uses it, because its map is published before it is confirmed. |
| Ask a quorum what it knows to be committed, and keep ReadIndex for restarted replicas and for learners | Rejected on paper: two protocols that must be safe together. |
| **Ask a quorum for its bounds, and delete ReadIndex** | Chosen. |

An entry is *confirmed* once a quorum has applied it, and [nothing reflects it earlier](divergence.md). A voter's *bound* is the later of its last committed entry and its *floor*: the end of its log when it started or finished its proof.
A round passes when the reader has applied the bounds of a quorum of the membership that it has by then. The floor removed the need for ReadIndex, since a restarted replica has lost its commit index, but not the entries.

| Case | Why a confirmed entry is seen |
| --- | --- |
| The same or the next membership | The quorum that replies meets the one that confirmed. |
| The reader is two memberships behind | The second change was appended with the commit of the first, on a quorum of the first. So some bound makes the reader apply the first, and count again. |
| An old disk | It does not reply until its log has reached those of all other voters. |
| A paused earlier copy of a voter | Replies list the incarnations that their senders know, and a fenced reply does not count. |
| A split | A node has the child's state only once its parent replica is past the split, gone or empty. An empty one does not reply. |

## The model

`TestBarrierReflectsEveryConfirmedEntryUnlessARuleIsOmitted` has three voters, a learner, restarts, an old disk with a running earlier copy, a move through a joint membership, and a split. In each of 546 to 100,317 states
for a scenario, every process reads with every set of replies. Six scenarios are safe, and each of seven omitted rules gives a stale read. It assumes Raft, takes all replies at one instant, and has no `recover`. [A second model](adopted-memberships.md) delays the replies.
With explicit commit steps on all members, it had 9 million states, took 138 s, and gave the same results.

## Wrong guesses

- Only learners seemed to need the incarnations. A removed voter that has not heard of its removal is not asked by proofs either, so every reply has them.
- The first model let a replica take entries before the first phase of its proof, and reported a stale read that the real order excludes.
- `TestRandomFaults` passed repeatedly, and then found a stale read under the race detector. Its helper read entries later than its barrier without `ConfirmState`, which ReadIndex had made harmless. Replicas do call it. In one run of each
  side by side, the helper gave two violations without the call and none with it. `TestStateThatOtherBarriersMissIsNotConfirmed` is that case.

## Barrier latency

**Simulated:** three real hosts on a fake clock, with an instant network and disk. The links of one stall for 20 to 100 ms, for two thirds of the time. The other two get 4,500 reads in 30 s, beside 1,500 writes.
Its timers are not late, so a slow leader stays. Each cell has three seeds, in ms.

| Version | Slow leader: p50 | p99 | Maximum | Slow follower: p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| ReadIndex | 18; 18; 17 | 92; 94; 93 | 100; 100; 100 | 63; 0; 0 | 89; 41; 61 |
| Bounds of the fastest quorum | 0 | 0 | 26; 18; 14 | 0 | 3; 18; 12 |
| With a hedge to all voters | 0 | 0 | 6; 3; 10 | 0 | 3; 4; 3 |
| The same without overlapping rounds | 0 | 0 | 6; 3; 12 | 0 | 3; 4; 3 |

Overlap gains nothing on an instant network. On a real one it saves up to a round trip for a read that arrives during another's, which was not measured.

**Measured, on a machine whose host stole 12 to 15% of the CPU time:** three nodes and a router share one core, and one node stops for 400 of every 600 ms. Routers hedge in both versions, which ran side by side.
Each run offers 40% of the capacity that it has just measured.

| Search p99, ms | Without stops | With them |
| --- | --- | --- |
| ReadIndex | 139; 210; 308 | 493; 459; 561 |
| This page's changes | 125; 116; 100 | 531; 286; 110 |

**That misses the target of twice the p99 without stops in two runs of three,** and needs a quiet machine. One further pair of runs, on several cores with `bench rebuild --explain-tail`, had a p99 of 378 and 205 ms.
The slowest 1% waited for the stopped node's barrier replies for a mean of 103 and 12 ms, and for their own calls to that node for 181 and 126 ms. So what remains is mostly the router's choice and hedging.

## Leaderships

A node's delay is the moving average of how late its 50 ms ticks and its syncs are. Stalls of 20 to 100 ms give about 30 ms, which was also the threshold, so the second of continuous slowness that a transfer needs kept starting again.
With that threshold, a simulated machine that lost half of its time kept its leadership for all 2,400 ticks. The threshold is now 8 ms, over 16 samples instead of 8. In `TestLeadershipLeavesStallingMachineOnceUnlessAllStall`,
each of 20 seeds gives one transfer within 60 ticks and no return, and none if all machines stall. The cost is more transfers between disks whose syncs differ fourfold above 8 ms.

## Limits

- Followers do not send each other entries. If the leader stalls while one follower lacks a committed entry, reads wait for it or for an election.
- A replica applies only what it has synced, so its own slow disk delays its reads. Routers hedge that.
- A partition with two slow machines has no fast majority.

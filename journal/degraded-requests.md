# Why were requests stale or refused while the cluster had idle cores?

## Problem

A quarter of all requests were degraded [beside one saturated partition](readers.md#on-twelve-machines). [On 100 machines](full-size-spreading.md), that report had no causes, so these come from its counts in each 2 s.

| Share of all requests | At the full load | In the build | Course | Inferred cause |
| --- | --- | --- | --- | --- |
| Refused | 2.2% | 0.6% | Steady while the largest organization's nodes were saturated | [Its searches](search-scheduling.md), and its edits, in unknown parts |
| Failed | 1.1% | 0.1% | Bursts, while a generator stalled | The generator's own limit of requests in flight |
| Stale | 0.3% | 0.7% | Bursts of up to 2,700 a second, which ended by themselves | Below |

## Stale answers

The first guess was that refused puts left over 1,024 documents awaiting their texts. That state would not end by itself. The second was that searches starve the workers, but ordinary edits should need no worker.

**A round counted as a bulk load from 8 documents and 64 KiB,** which is ten ordinary edits, or 30 ms of a busy partition's. A follower then asked the leader for the segment, for up to 1.5 s, and the leader used a worker of low priority.
Hundreds of edits arrived meanwhile, so the next round was a bulk one too, and no search found a fresh index within 60 ms.

A round now runs in the node if most of its documents came from single edits, and a query has waited within 10 s. Without such a query, as in a flood of puts, replicas still share the work.
A search also waits 500 ms longer for such a round, since only a stall makes it late, and the router hedges a slow answer.

`bench script --profile small --cores 2 --documents 30000 --organizations 3`, with 8 s each of 3, 5 and 7 times the load, on a busy machine:

| Two alternating runs | Stale | Refused | Query p99 at 7 times, ms |
| --- | --- | --- | --- |
| Before | 1,190; 756 | 333; 155 | 478; 221 |
| After | 0; 0 | 0; 0 | 47; 100 |

The two changes were not measured apart.

## Refused edits

An organization's concurrent edits on a node followed the window, down to 4 for each core. A slow machine shrinks the window and lengthens each edit, so 8 cores admitted 320 a second at 100 ms.
The share now doubles in each 100 ms in which edits wait although their cost is under 1.25 MiB a second for each core. A flood exceeds that, and keeps the small share. Only a test on a fake clock shows the gain.

**Removing the routers' adaptive limit of edits failed.** In `bench overload --scenarios edits`, twice as many were served, but the revocation p99 was 3.2, 2.4 and 1.5 s in place of 1.0, 0.9 and 0.8.
Its minimum is 192 edits on 8 cores, which the full load reaches only at a latency of 0.8 s.

So an edit still meets seven throttles. Two apply only to texts of over 128 KiB, and the refusal and the delayed acknowledgment for lag begin at 4 and 0.5 s, which the loop above had caused.

## Refusals behind a stalled log

At the full load on 100 machines (fd18165e), 15,000 edits and 6,700 queries were refused, and 123,000 answers were stale. The causes are inferred from the nodes' counters and the routers' logs of slow searches.

**Nodes refused edits at an ordinary rate.** Two voters of one partition of the largest organization lost 3 to 5 cores to their hosts. That lengthened each commit, and 192 concurrent edits then carry
less than the partition's roughly 700 a second from a latency of 0.3 s. The other refusals were mostly on the saturated voters of the second largest organization. The report has no counts for further organizations, which keep a quarter of a node's limit.

**Routers doubled the refusals.** One refusal by a node cut the organization's limit on that router to 0.9 times its running requests, as far as 2, for all of its partitions. Each answer restored 0.1.
The largest organization needs about 4 searches and 2 edits on each router while all is well. Routers refused 7,800 edits against the nodes' 7,000, and 5,400 queries against 1,350.
The wait for a batch played no part: the common limit of edits falls only at 150 ms, and never below 192, against about 15 in flight.

**Stale answers followed the refusals.** Each of the five bursts of refusals on that copyset came with 5,000 or more stale answers a second, for 1 to 7 s. The largest organization's slow searches almost never waited for an index.
A refused put with a new ACL [hides its document](awaited-text.md) until the retry. If everybody may read it, that one document makes 7,300 answers a second stale.
The mark cannot depend on the query: the new text is unknown, and the old one must not show. So the fix is to refuse less.

| Change | Gain by itself, in tests on a fake clock | Cost |
| --- | --- | --- |
| A small edit whose wait has timed out enters a second limiter of 256 a core, unless edits arrive at over 2.5 MiB a second for each core. | 120 edits a second for each core at a latency of 1.5 s: 2,017 refusals before, and none after | After a stall, a revocation can be behind up to 4 MiB more for each core. |
| Refusals by nodes leave an organization 4 requests for each core of a router, until that router sees it flood. | 32 requests after three refusals, in place of 2 | Several floods at once keep those too, within the common limit. |

Raising the first limiter's share was rejected on paper. It follows the *admitted* rate, so each rise admits the backlog, looks like a flood, and is undone.
Neither change has been measured at full size. These are both together under floods, in `bench overload --scenarios edits,queries --duration 8s --documents 5000` on 8 cores of an idle machine.

| Three alternating runs | Before | After |
| --- | --- | --- |
| Edits: revocation p99, ms | 810; 650; 763 | 560; 635; 536 |
| Edits served a second | 924; 1,008; 987 | 879; 815; 987 |
| Queries: revocation p99, ms | 356; 314; 291 | 236; 240; 251 |
| Queries served a second | 6,742; 6,820; 6,684 | 6,644; 6,050; 6,886 |

Revocations were no slower, and a flood of edits may be served a tenth less. On four shared cores, the same comparison was only noise, with revocation p99s of 0.9 to 8.0 s.

One edit seemed to take 5.6 s to become visible, during such a burst. The probe counts any stale answer without its document as a delay, so a document that a later, refused put had hidden would explain it. That was not verified.

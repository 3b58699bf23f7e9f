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

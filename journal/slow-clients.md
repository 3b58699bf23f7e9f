# Slow clients

## Problem

A router charged a request's declared length before its body arrived, and held the charge until the response was sent. So a client decided how long it
held capacity. Twelve stalled puts of 8 MiB failed all edits of another organization, and eight stalled ACLs of 16 MiB all its revocations. Upload time also counted
as slowness, which lowered the shared request limit below what the slow organization already held.

## Options

Only the last was built. The others fail on paper.

| Option | Result |
| --- | --- |
| Charge bytes as they arrive | A client sends all but the last byte. Honest uploads can also fill the capacity with partial bodies, and none completes. |
| A minimum rate, always | It fails clients on bad links when nobody needs the capacity, and a client just above the rate still holds it. |
| Read the body before admission | Unbounded memory, and a refusal costs the whole upload. |
| Evict any transfer when a request waits | Under real overload, equal uploads evict each other and none completes. |
| **Evict a transfer that is stalled, or whose organization holds more than the waiter's would** | Chosen. It costs nothing without contention, and covers downloads too. |

Reading the limiter showed three more ways for two organizations to refuse a third, without any slow client: they fill the queue, at half each; they make a class
congested, which refused every lower class for everybody; and they hold more than an adaptive limit that has since fallen. Each now exempts small organizations.
ACLs over 64 KiB moved to the class of permission batches, since an organization's own large uploads are never evicted for its small revocations while they progress.

## Measurements

Three nodes on 6 cores of a busy machine, one run each.

| Load | 0.1.0 | Now |
| --- | --- | --- |
| 12 stalled puts: failed edits of another organization | 39 of 39 (an earlier run) | 0 of 819, p99 13 ms |
| 8 stalled ACLs: failed revocations | 20 of 20 (an earlier run) | 0 of 842, p99 9 ms |
| 600 slow searches, of which 150 complete: refused searches of another organization | 36 of 36 | 0 of 313 |
| A comparison of 5.5 million queries | 1,281 MiB, 5.6 CPU seconds | 53 MiB, 0.02 |
| 1.5 million invalid bulk lines in 3 MB | 588 MiB, 3.6 CPU seconds | 103 MiB, 6.5 |
| The same in 66 MB | 658 MiB, 4.0 | 367 MiB, 6.2 |

A run of invalid lines keeps only its text, and is parsed again for the response. The first attempt did that only for lines too short to be valid, which needs no second
parse (82 MiB, 3.2 s). But lines of 44 bytes then took 729 MiB. A request of 1.4 million short *valid* lines still took 1,037 MiB, and was charged 144,
so [windows of lines](second-review.md#bulk-requests-of-many-lines) have replaced this.

## Readiness

A cut-off router answered `/readyz` with 200. The token lease already proves that the router has recently passed some partition's read barrier, so readiness now
requires it. In three cuts, `/readyz` failed after 4.2 s, a search then failed in 1.4 s in place of 7.5 s, and the router was ready 14 ms after the links returned.

Refusing at once was rejected: the Go client's eight attempts would then span under 3 s, less than a restart of all nodes.

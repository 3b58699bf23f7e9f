# Four floods, and one impaired node

The targets: while any four organizations flood, a fifth keeps query p99 150 ms, visibility within 5 s and every revocation. While a node is impaired
at 70% of capacity during a build, no request fails after retries, and p99 is under 150 ms within 3 s.

Each figure is one run, with 3 nodes and 2 routers on 8 cores of a shared 32-core machine (AMD EPYC). Unless stated, **its load average was 80 to 170**,
and the flooded processes got 4 to 6.5 cores. Refusals and memory are therefore more reliable than latency.

## Twelve faults of 0.1.0

| Fault | 0.1.0 | Now, on 6 cores | Test |
| --- | --- | --- | --- |
| Documents of 8 MiB | Invisible for 19 s; 3.6 GB a node | 2.8 s; 1,370 MiB (1,240 with logs) | `TestLargeDocumentsOfManyOrganizationsAreBoundedAndDoNotDelayASmallTask` |
| Wide ACLs | Busy for 68 s afterwards | 2 s | `TestWideACLsCauseFewBuildsOfTheGrantIndex` |
| Stalled uploads | Every revocation failed | 0 of 3,437 requests | `TestStalledTransfersLockNobodyOut` |
| Long searches of two organizations | A third's p99 4,333 ms | 27 ms | `TestFloodsShareCoresEquallyAndDelayNoShortSearch` |
| A disk full of garbage | Puts never resumed | 0 of 42,902 refused | `TestLowSpaceTruncatesLogWithoutFurtherWrites` |
| Many erasures | Slowed every write | Not run again | `TestErasureReadsNoRegisterAndLeavesTheStateUnchanged` |
| An oversized page | 503 after 7.5 s; 2,040 MiB | 413 after 0.1 s; 11 MiB more | `TestOversizedPageIsRefusedBeforeItIsBuilt` |
| Replaced principals | Never freed | Not run again | `TestReplacedPrincipalsAreFreedAndChangeNoOtherView` |
| Attributes | In no limit | Not run again | `TestAttributesCountAsPayload` |
| A search of 1,024 partitions | 4 of 4 refused | None; still 10 CPU seconds each | `TestCallOnManyPartitionsIsNotRefused` |
| A user in 30,000 groups | Quadratic time | Not run again | `TestMembershipWriteCopiesABoundedList` |
| An oversized comparison | 1,250 MiB | Not run again | `TestCompareStopsDecodingAtItsLimit` |

## Four floods

`bench overload --cores 8 --seed 1 --duration 15s --serve 2s`. Each cell has the live traffic's query p99, and its refusals among 13,500 requests.
No run had a violation, so every probed write was visible within 5 s.

| Scenario | Before | With 1 and 2 | With all four |
| --- | --- | --- | --- |
| `four_kinds` | 454 ms; 236 | 349 ms; 0 | 191 to 248 ms; 0 (four runs) |
| `four_writers` | 724 ms; 146 | 1,270 ms; 84 (while profiled) | 395 to 595 ms; 0 to 14 (four runs) |
| `four_searchers` | 641 ms; 1,429 | 391 ms; 0 | 99 and 310 ms; 0 (two runs) |
| `four_acl_imports` | 212 ms; 0 | | |
| `four_huge_documents` | | | 569 ms; 76 |

1. A router's guarantee, a quarter of an equal share, rounded to zero with over 18 active organizations. An organization now passes the adaptive limit
   while it runs at most half as many requests as another.
2. Each search of a flood counted as short for its first 20 ms, so the floods could take every thread. An organization's searches now all count as long while one is.
3. An organization with as many long searches as there are slots starts no more. A node's memory in `four_searchers` fell from 1,724 to 1,545 MB.
4. Waiters were ordered by their organization's running requests, so small edits queued behind puts of 8 MiB. Bytes now count too.

A record of 8 MiB still delays its log and its link while it is written. Pacing makes that rarer, not shorter.

On an **idle** virtual machine of 8 cores, with `--cores 5` and all four changes, nothing was stale, refused or failed. **Three of four scenarios still miss 150 ms.**

| Scenario | Query p99 (9 ms without a flood) | Revocation p99 |
| --- | --- | --- |
| `four_kinds` | 248 ms | 150 ms |
| `four_writers` | 345 ms | 402 ms |
| `four_searchers` | 161 ms | 121 ms |
| `four_acl_imports` | 103 ms | 88 ms |

Tried on the shared machine, two runs each, and not kept:

| Change | `four_kinds` | `four_writers` | Why not |
| --- | --- | --- | --- |
| An organization's edits on a node may fall to 2, not 2 for each core | 159, 176 ms | 137, 209 ms | The best lead, though the load average fell to 55 meanwhile. It would also limit a large organization on slow disks or at full write load, which was not measured. |
| That, and pauses of up to 8 times a large record's duration, not 2 | 151, 232 ms | 232, 349 ms | Imports got about 40% of their rate. |
| Pauses multiplied by the number of flooded classes | 218, 261 ms | 497, 618 ms | No gain. |

## One impaired node

`bench script --cores 8 --documents 60000`, with builds and drops in a loop, and `impair 7s KIND`. The capacity was about `traffic 32` (2,400 queries
and 1,000 edits a second), but it varied with the machine's load: in one run at `traffic 22`, p99 was 400 ms before any fault.
Even there, no request of the probe, which retries as the Go client does, failed in any of the six kinds. The live traffic, which does not retry a 429, got 13,226 of those.

Seconds from the fault to the end of the last second with query p99 over 150 ms:

| Kind | `traffic 22`, before | `traffic 12`, before | `traffic 12`, after | `traffic 22`, after, three runs | Idle machine, after |
| --- | --- | --- | --- | --- | --- |
| `kill` | 4.2 | 2.1 | 0.2 | 6.1, 0.2, 0.2 | 0.3 |
| `pause` | 2.2 | | | 7.2, 6.2, 1.2 | 1.3 |
| `throttle` | 6.2 | 5.2 | 5.2 (156 ms; otherwise 2.2) | 7.2, 6.2, 4.2 | **5.3** |
| `slow_disk` | 0 | | | 7.1, 4.2, 0 | 0 |
| `isolate` | 2.2 | 7.1 | 1.2 | 6.1, 7.2, 1.2 | 1.3 |
| `cut_half` | 6.2 | 3.2 | 0 | 1.1, 7.2, 0 | 0 |

The changes were measured only together. All three later runs at `traffic 22` had seconds over 150 ms before any fault. The idle machine ran `--cores 6` at
`traffic 14`, whose share of the capacity was not measured: of 152,886 requests, none failed and 195 got a 429. A throttled node misses the 3 s in every run.

- A node that is isolated or catching up answers probes but no reads, so routers tried it again every 200 ms. Those hedges used up the credit, and
  reads then waited 700 ms. A hedge that is answered within 60 ms is now refunded.
- A throttled leader yielded once its delays added up to 1 s, which took 2.7 s. It now yields after being slow for 1 s.
- The second run at `traffic 12` also made a leaderless replica refuse reads after 1.6 s, not 2.4. That was reverted, because the constant also defines a stalled disk.

## Other costs

| Work | Before | After |
| --- | --- | --- |
| Peak memory of a router that analyzes 8 MiB of one-letter words; of prose | 406; 187 MiB | 152; 102 MiB, with streamed tokens |
| A `strip_html` snippet of an email with an image of 1 MB (`BenchmarkHTMLSnippet`) | 15.8 ms, 32 MB allocated | 1.0 ms, 1.1 MB |
| The same, if the snippet ends before the image | | 0.5 ms, 0.1 MB |

I had blamed the snippet's cost on decompressing the whole body, and first built the prefix path. The larger cause was that the decoder copied its output
once for each frame of 16 KiB.

A query holds about 260 bytes for each term and segment, so one of 16 KiB can hold over 100 MB. Only the number of such searches is bounded.

**A split inside an organization still takes time in proportion to it.** At 500,000 documents, `BenchmarkSplit` takes 333 ms: 60 ms of CPU copy the
child's catalog, 90 remove it from the parent's, and 110 attach the child's segments. Sharing the table and hiding the other side by hash would avoid the first two,
but each child would keep 13 MB of slots, and wait for its segments anyway. It was not built.

# Overload

## Problem

Every queue had a bound, and the unit tests of each limiter passed. Nothing had offered the whole system more than it can serve.
`genswitch bench overload` does, and the first run broke the promise on revocations in 8 of 10 scenarios.

All runs: 3 nodes and 2 routers on 4 cores of an 8-core virtual machine (AMD EPYC) that ran nothing else, the load generator on the
other 4, and 20,000 documents under live traffic. The machines' speeds differ by up to a factor of 2, and the flood is scaled to each
run's own capacity. Figures in the next two sections are single runs.

| Scenario, before | Revocation p99 | Revocations refused or failed | Live query p99 | Router memory |
| --- | --- | --- | --- | --- |
| `mixed` | 5.4 s | 23% | 12.4 s | 953 MB |
| `queries` | 0.6 s | 0 | 1.0 s | 199 MB |
| `edits` | 3.2 s | 32% | 5.3 s | 295 MB |
| `bulk` | 4.0 s | 4.6% | 4.2 s | 894 MB |
| `mail_loop` | 1.4 s | 33% | 2.5 s | 285 MB |
| `import` | 1.6 s | 1.2% | 1.2 s | 763 MB |
| `short_import` | 8.0 s | 13% | 3.6 s | 386 MB |
| `acl_import` | 3.2 s | 18% | 2.2 s | 364 MB |
| `huge_documents` | 1.6 s | 0 | 1.3 s | 569 MB |
| `expensive_queries` | 0.15 s | 0 | 0.75 s | 233 MB |

The bounds were on memory, not on time. A revocation passed every limiter, and then waited behind the admitted records in its log and
behind thousands of goroutines for a core. A third of the probe's revocations are bulk requests, which were refused with the imports.

## Steps

| Change | Effect |
| --- | --- |
| 1. Nodes admit records by cost and organization, within a window that follows the waits of small requests. Records have 250 operations, not 1,000. Bulk requests are classed by their first line. Routers narrow an organization that nodes refuse. | Revocation p99: `import` 0.14 s, `short_import` 0.16 s, `acl_import` 0.08 s, `huge_documents` 0.24 s; none refused. But `edits` 2.5 and 3.9 s, and **`mixed` got worse: 12.9 and 12.1 s**. |
| 2. Leader lookups are shared, and routers lower their concurrency while requests are slow. | `mixed` 0.32 s, `edits` 0.28 s, `mail_loop` from 1.09 and 0.66 s to 0.16 s. Router memory in `mixed` from 536 to 69 MB. |
| 3. A pause after each large record, when one at a time is still too much. | Other organizations' query p99 in `import`: 448 to 171 ms, for 23% less import throughput. Step 2 lies between these two runs. |
| 4. One organization's share of small edits follows the window. | Other organizations' query p99 in `mail_loop`: 402 to 150 ms. The loop is served 585 puts a second instead of 1,280. |

The parts of step 1, and those of step 2, were not measured separately.

**The wrong guess.** I assumed that a write waiting in a node's queue costs nothing, so step 1 made writes wait longer. A profile
of `mixed` showed a router spending 21% of its time in leader lookups. Each write that was silent for 200 ms asked a replica who
leads, and again every 200 ms. Load therefore grew with latency. That may be the collapse that `history-checker.md` describes; I did
not repeat that experiment. Lookups are now one for each partition and 100 ms, whatever the number of calls.

**The first calibration was too low.** 128 closed-loop query clients were served 4,213 a second, and the flood then 7,237. It now uses
512 (384 for edits), so the table above is from a milder flood than the later ones.

## Rejected, by reasoning

| Option | Problem |
| --- | --- |
| Small fixed limits at the router | A dead partition's requests hold their slots for 7.5 s, and would starve the healthy partitions. The adaptive limit ignores requests that end in 503. |
| A fixed window at the node | It must be either too small for an initial load or too large for live traffic. |
| Shrinking the node's total of small edits | A slow disk gives the same signal, and ordinary edits would then be refused. |
| Scheduler latency as the signal | It does not see a long log, a slow follower or the disk. |

The log's own admission wait now serves each class in order. It is a second line behind the node's limiter, and I measured no effect of it.

## Result

New and old binaries ran alternately on the same machine, with floods of 21 s. The new one ran three times and the old one twice,
because the third did not fit the time. No run had a violation. With the new binary no revocation was refused or failed.

| Scenario | Revocation p99, new (ms) | Old (ms) | Live query p99, new (ms) | Old (ms) | Flood served a second, new | Old |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 264, 241, 257 | 7641, 5185 | 417, 342, 404 | 7362, 5360 | 503, 681, 535 | 834, 1034 |
| `queries` | 138, 141, 145 | 516, 558 | 268, 274, 290 | 880, 915 | 6209, 6193, 5172 | 7562, 6193 |
| `edits` | 261, 240, 236 | 2066, 3682 | 862, 858, 802 | 4330, 5935 | 1096, 1304, 1392 | 2242, 2156 |
| `bulk` | 116, 106, 168 | 3586, 3794 | 278, 234, 370 | 2495, 1750 | 5.6, 5.8, 4.7 | 12, 10 |
| `mail_loop` | 83, 169, 81 | 3040, 1465 | 175, 153, 146 | 2151, 1952 | 851, 2136, 929 | 2282, 2377 |
| `import` | 81, 83, 76 | 2922, 1965 | 167, 155, 150 | 1327, 958 | 6.9, 8.2, 5.7 | 12, 11 |
| `short_import` | 83, 89, 134 | 19663, 30818 | 170, 191, 273 | 2836, 3419 | 0.9, 1.1, 0.6 | 1.1, 0.4 |
| `acl_import` | 65, 75, 71 | 7596, 7006 | 148, 169, 228 | 18741, 17250 | 3.5, 3.2, 3.4 | 6.3, 7.2 |
| `huge_documents` | 210, 290, 440 | 1774, 3083 | 219, 281, 423 | 1183, 2401 | 1.3, 1.5, 1.1 | 3.2, 1.6 |
| `expensive_queries` | 59, 56, 77 | 164, 183 | 106, 147, 192 | 785, 811 | 16, 15, 14 | 22, 20 |

For `mixed` the last two columns are queries.

## Costs and misses

- **A flood is served about half as fast as before** while live traffic runs. That is the price of the headroom.
- **Other organizations' query p99 was 106 to 423 ms** during one organization's flood, so mostly over the 150 ms of normal service.
  None of their requests was degraded, except 0.1% in one run of `huge_documents`.
- **That run also missed the recovery:** query p99 was 211 ms 10 s after the end. The other 29 were under 150 ms. I did not find the cause.
- **The calibration is still low for `queries` and `huge_documents`.** They were served more during the flood than before it, so
  it was 2.1 to 2.7 times what was served. `--factor 5` would correct that; I did not run it.
- Under a flood from all organizations, the live traffic's queries are refused like the flood's: 34 to 62% of live requests.
- `bench writes` (4 cores, no live queries), three runs new and two old: the bulk load was 17.1, 21.2 and 21.6 MB/s against 21.0 and
  20.9, and single edits 955, 1,046 and 971 a second against 934 and 1,065. But its closed-loop edits now have a p99 of 760 to
  810 ms against 290 and 380, and 0.2 to 1.1% are refused against none. The likely cause is step 4, which holds the largest organizations back.

## A build paused behind 10 million edits

One run of `bench backlog` against 3 virtual machines of 8 cores, with the live load of 24 cores. The edits went round 1 million
short documents, and took 596 s. There was no violation, and none of 1.6 million live requests was degraded.

| | |
| --- | --- |
| Largest log of a node | 531 MiB, for a retention of 512 |
| Revocation p99 | 59 ms, against 21 ms before the edits; none of 24,274 refused |
| Catch-up, scan included | 5.1 s: 195,000 documents a second, which is 260 times the live edit rate of 750 |
| Live query p99 | 71 ms during the edits and 98 ms in the catch-up; 191 ms in the run's worst 10 s window |

Counted in events the catch-up is ten times faster still, but only because each document was edited ten times.

A node's anonymous memory rose from 1.3 GB, when all documents existed, to 1.8 GB at the end, more slowly as it went. The run
was too short to show a plateau. Two earlier attempts on one machine were stopped at 7.1 and 3.4 million edits for lack of time.
Later runs on 20,000 documents found no leak: the live heap stayed between 52 and 59 MB for 2.2 million edits. Anonymous memory still rose from
160 to 250 MiB over 6.7 million, so they show no plateau either. That growth was [in the arenas of malloc](bugs/memory_has_no_plateau.md).

## Each scenario in 0.1.0

The worst of three runs of `genswitch bench overload --duration 21s --warm-up 2s --serve 5s`, with 3 nodes and 2 routers on 4 cores of
an otherwise idle 8-core virtual machine (AMD EPYC). No revocation was refused, and no promise was violated. Memory excludes mapped files.

| Scenario | Revocation p99 | Live query p99 | Live requests stale or refused | Query p99 10 s after the end | Node memory | Router memory |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 264 ms | 417 ms | 62% | 13 ms | 377 MB | 107 MB |
| `queries` | 145 ms | 290 ms | 38% | 15 ms | 295 MB | 83 MB |
| `edits` | 261 ms | 862 ms | 6.3% | 20 ms | 325 MB | 91 MB |
| `bulk` | 168 ms | 370 ms | 0% | 101 ms | 335 MB | 262 MB |
| `mail_loop` | 169 ms | 175 ms | 0% | 21 ms | 504 MB | 97 MB |
| `import` | 83 ms | 167 ms | 0% | 36 ms | 537 MB | 172 MB |
| `short_import` | 134 ms | 273 ms | 0% | 75 ms | 281 MB | 99 MB |
| `acl_import` | 75 ms | 228 ms | 0% | 33 ms | 269 MB | 90 MB |
| `huge_documents` | 440 ms | 423 ms | 0.1% | 211 ms | 562 MB | 289 MB |
| `expensive_queries` | 77 ms | 192 ms | 0% | 15 ms | 390 MB | 86 MB |

One organization's flood does not starve the others, but on a cluster this small it raises their query p99 above 150 ms. The `queries`
and `huge_documents` floods were only 2.1 to 2.7 times what was served during them.

In one run of `genswitch bench backlog --url ... --cores 24` on 3 virtual machines of 8 cores (AMD EPYC), with 10 million edits to
1 million short documents, no log exceeded 531 MiB and revocation p99 was 59 ms. Catch-up took 5.1 s under live traffic: 195,000
documents a second, 260 times the live edit rate.

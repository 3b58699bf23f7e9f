# Figures of version 0.1.0

The figures of 0.1.0 beside their targets. **Most speed targets are missed.** No checked run lost, resurrected, leaked or mixed anything; [one](#separate-machines) showed two edits late.
[Running benchmarks](../docs/development/bench.md) explains the commands, the live load and the guards. The *baseline* is commit
`26adbeecd398f59a18da2197ee3e5c204e0f4ee0`, the first that ran the whole main job; `--binary` measures it with today's harness.

| Hardware | |
| --- | --- |
| Large machine | An otherwise idle virtual machine with 32 AMD EPYC vCPUs and 128 GiB, on a shared host |
| Small machine | A virtual machine with 8 AMD EPYC vCPUs and 32 GiB, on a shared host. Steal time reached 20%, and differences under 20% are noise. |

Figures are the median and range of three alternating runs, unless a section says otherwise.

## The main job

The `standard` profile: 1.5 million documents (10.1 GB), 6 nodes and 2 routers on 24 cores, under 1,800 queries, 750 edits and 90 permission changes a
second. Large machine, commit 4c853a1. Each cell lists the runs in order; the seeds were 20270107 to 20270109.

    genswitch bench rebuild --profile standard --warm-up 10s --serve 10s --seed N [--binary BASELINE]

| Figure | Now | Baseline | Target |
| --- | --- | --- | --- |
| Rebuild rate, MB/s for each core | **None** (raw 17.7); **16.0; none** (raw 19.2) | None (raw 4.6; 4.4; 4.5) | 25 |
| Create to cutover, seconds | 24; 26; 22 | 91; 96; 93 | 17 |
| Of which the gate and the cutover | 0.9; 1.0; 1.0 | 1.6; 2.0; 2.3 | 1 |
| Query p99 in the worst 10 s, ms (limit 150) | **68; 75; 69** | 677; 446; 503 | 25 |
| The same for the largest organization | **98; 147; 115** | 863; 662; 752 | 25 |
| The worst 10 s over the p99 with no rebuild | **5.6; 4.8; 5.3** | 16; 9.7; 10 | 1.5 |
| Query p99 with no rebuild, ms | 12; 16; 13 | 42; 46; 50 | |
| Query p99 in the 10 s after the cutover, ms | 14; 16; 14 | 36; 36; 40 | No slower |
| Query p99 in the 10 s after the rollback, ms | 11; 15; 12 | 26; 25; 25 | No slower |
| Revocation p99, ms (limit 1,000) | **1,395; 704; 1,319** | 54; 59; 59 | 25 |
| Revocation p99 in the bulk load, ms | **137; 104; 146** | 1,013; 1,118; 1,021 | 25 |
| Stale, refused or failed requests (limit 0.1%) | **1.4%; 0.02%; 0.5%** | 0 | 0.01% |
| Rollback, ms | 11; 11; 10 | 16; 16; 12 | 1,000 |
| Bulk load, MB/s | 104; 94; 98 | 120; 116; 117 | |
| Peak anonymous memory of a node with its workers, GB | 2.3; 2.3; 2.4 | 5.3; 5.1; 5.4 | |
| Disk for each replica over the text: store | 0.44 | 0.44 | 0.45 |
| The rebuilt generation | **0.46** | 0.40 | 0.45 |
| The generation that indexed the load and the edits | **0.49** | 0.48–0.49 | 0.45 |
| Checks, with no violation, in millions | 5.1; 5.3; 5.0 | 9.5; 9.9; 9.7 | |

**Two of the three runs have no rate: writes stalled for over a second during the build.** Three more runs on another machine had no rate either. With both generations and the log, a replica takes 1.47 times the text.
[The journal](rebuild-roofline.md#stalls-of-writes) has what is known about the stalls, and where the time goes.

## Real text

[342 MB of public text](../benchmarks/realtext/README.md). Small machine, 3 nodes on 7 cores, commit f921118.

    genswitch bench rebuild --profile standard --cores 7 --nodes 3 --corpus FILE --warm-up 12s --serve 10s [--no-traffic]

| Figure | Now | Baseline | Target |
| --- | --- | --- | --- |
| MB per CPU-second without traffic, three replicas | **19.9** (19.8–23.4) | 12.1 (11.1–13.9) | 60 |
| MB/s for each core under the live load | **9.2** (9.1–9.3) | 4.4 (4.3–4.8) | 25 |
| Runs that kept every guard | 2 of 3; the largest organization's p99 was 150.5 ms in the third | 0 of 3 | All |
| Query p99 in the worst 10 s, ms | **43** (41–48) | 261 (232–331) | 25 |
| The same, over the p99 with no rebuild | **3.6** (3.1–3.9) | 12.4 (11.5–15.5) | 1.5 |
| Revocation p99 in the build, ms | 25 (20–34) | | 25 |
| Revocation p99 in the bulk load, ms | **88** (76–89) | | 25 |
| Rollback, ms | 29 (21–44) | | 1,000 |

The first row depends on the host's other load: single runs on small machines range from 19 to 33. This section, the next one and the two rebuild rows against the peers
predate [stored impacts](impacts.md), which slow the indexer by 5% and enlarge the index by 10 to 18%.

## Other texts

Small machine, 3 nodes on 7 cores, no traffic, commit 5de1c50. Ranges of three runs. The target is half of prose's rate or more.

    genswitch bench rebuild --profile standard --cores 7 --nodes 3 --no-traffic --documents N [OPTIONS]

| Text | Options | MB | Seconds | MB per CPU-second | The baseline's | Index / text |
| --- | --- | --- | --- | --- | --- | --- |
| Prose | | 1,012 | 5.8–9.7 | 20–31 | | 0.40 |
| Logs and identifiers | `--text logs` | 1,012 | 6.1–7.5 | 23.5–28.7 | 12.0–12.3 | 0.51 |
| 2 MB documents | `--mean-bytes 2000000` | 861–910 | 6.4–6.8 | 22.4–24.6 | 16.0–17.4 | 0.47 |
| Mostly CJK | `--text cjk` | 675 | 7.8–8.5 | 13.7–15.2 | 4.1–4.7 | 0.87 |
| 40,000 organizations | `--organizations 40000` | 1,010 | 11.2–16.2 | 11.7–16.2 | 4.8–8.8 | 0.58 |
| 200-byte tickets | `--mean-bytes 200` | 303 | 9.2–9.7 | **6.2–6.3** | 2.9–3.0 | 0.72 |

Short tickets miss the target, because [their cost is for each document](rebuild-roofline.md#text-that-the-system-was-not-tuned-for).
A node's anonymous memory, workers included, peaked at 1.0 to 1.5 GB with every text.

## Memory capped at a sixth of the data

Small machine, commit 071c85e: 2.7 GB of text, which is the `standard` profile's for each core, under the live load of its 6 cores. The page cache is limited to a
sixth of the files. Three runs with the cap, and one without.

    sudo benchmarks/memory_cap.sh BINARY rebuild --profile standard --cores 6 --nodes 3 --documents 400000 --warm-up 30s --serve 10s

| Figure | No cap | Capped | Target |
| --- | --- | --- | --- |
| Rebuild, seconds | 19 | 35; 35; 27 | At most twice as long |
| Query p99 before the build, ms | 8.5 | 27; 26; 25 | 150 |
| Query p99 in the worst 10 s, ms | 27 | 68; 51; 49 | 150 |
| The same for the largest organization | 42 | 92; 80; 119 | 150 |
| Stale, refused or failed requests | 0 | 0 | 0.1% |

The disk is near its limit during the build: [a slower machine](cold-reads.md) had 89 and **312 ms** in the worst 10 s.

## Against OpenSearch 3.5 and Lucene 10.3

[The harness](../benchmarks/peers/README.md) lists OpenSearch's settings and what only one side does.

    go run ./benchmarks/peers COMMAND peer|genswitch --seed N [OPTIONS]

Serving: 3 nodes on 12 cores of the large machine, commits 071c85e (queries) and 77810d9 (writes). [The journal](peer-benchmark.md#results) has the seeds and the warm-up.

| Figure | Command and options | genswitch | Peer | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Queries a second at p99 150 ms, result cache on | `queries` | 13,395 (12,190–13,576) | No gain from its cache | 8.1 | 3 |
| The same, result caches off | and `--node-flag=--result-cache-mib=0` | 13,378 (13,155–14,786) | 1,650 (1,484–1,734) | 8.1 | 3 |
| Queries a second, closed loop | The same | 14,044 (13,498–14,830) | 2,295 (1,942–2,392) | 6.1 | |
| Durable edits a second | `writes --serve 12s` | 4,621 (4,405–4,650) | 872 (812–900) | 5.3 | 3 |
| Bulk load, MB/s | The same | 93 (91–95) | 14.3 (13.2–14.4) | 6.5 | 3 |

The corpus has 30,000 documents. OpenSearch has seen 100 s of edits when it is measured, and genswitch 10 s.

Rebuilding: small machines, commit 9bb80d2, seeds 9101 to 9103. The JVM's compilers may not have finished in these shorter runs, which would overstate the ratios.

| Figure | Command and options | genswitch | Peer | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Rebuild of real text, MB per CPU-second; 3 copies against 1 | `reindex --corpus FILE` | 31.9 (30.2–33.2) | 4.7 (4.7–5.7) | 6.8 | 6 |
| Index engine, MB per CPU-second | `index-engine --corpus FILE` | 52.3 (51.7–52.3) | 9.3 (7.9–11.6) | 5.6 | 5 |
| Index size / text | The same | 0.40 | 0.30 | | 0.45 |
| Main job on 201 MB, seconds | `job --cores 6 --nodes 3 --documents 30000` | 3.0 (2.6–3.0) | 169 (92–199) | None: the peer could not sustain the live load | 5 |

The query engines alone (`query-engine`): small machine, commit 071c85e. Medians in queries per CPU-second, for `or` / `and` / phrase; [a side's runs differ by up to 40%](peer-benchmark.md#engines).
The target is twice Lucene. With the benchmark scheme, genswitch also finds each document's best chunk, which Lucene does not.

| Corpus | Analysis | genswitch | Lucene | Ratio |
| --- | --- | --- | --- | --- |
| Real text, 200 organizations | Benchmark scheme | 10,630 / 15,459 / 8,358 | 11,765 / 14,354 / 4,310 | **0.9 / 1.1 / 1.9** |
| | `--plain-analysis` | 21,772 / 32,295 / 9,486 | 11,628 / 13,393 / 4,082 | **1.9** / 2.4 / 2.3 |
| One organization of a million short documents | Benchmark scheme | 1,277 / 2,422 / 706 | 1,271 / 1,556 / 413 | **1.0 / 1.6 / 1.7** |
| | `--plain-analysis` | 1,465 / 2,710 / 882 | 1,333 / 2,016 / 392 | **1.1 / 1.3** / 2.3 |

## Latency by the size of the organization

Large machine, commit 071c85e, one run, documents of about 300 bytes. Cells are p50 / p99 in milliseconds, as the range over administrators, agents, agents in 50 groups and end users.

    genswitch bench latencies --documents 10000000 --mean-bytes 250 --queries 100 --cores 24

| Documents | Word, `and`, `or` | Phrase | Paragraph |
| --- | --- | --- | --- |
| 10 million | 6–10 / 9–21 | 8–9 / 20–30 | 30–34 / 57–81 |
| 1 million | 2–5 / 3–8 | 2–4 / 3–14 | 3–11 / 5–25 |
| 100 to 100,000 | 1–2 / 1–4 | 1 / 1–4 | 1–4 / 2–9 |

[The full table](request-path.md#latency-by-organization-searcher-and-shape) has each cell's CPU time. By extrapolation, an organization of 81 million long documents with 5,400 queries a second needs
720 cores if the cost follows its documents, 2,200 if it follows its partitions, and 16,000 if it follows its text.

## Scale and faults

One run each, unless the linked page says otherwise.

| What | Figure | Target | Method |
| --- | --- | --- | --- |
| Catch-up from 10 million edits | 260 times the live edit rate | 10 times | [`bench backlog`](../benchmarks/README.md#overload-and-backlog) |
| A node killed halfway through a build, three runs | 21.0 s, against 26.8 s with none killed; the nodes share a machine | Under 25% longer | [`--kill-node`](who-builds.md#measurements) |
| A node killed during a build, on cores that were 50 to 65% busy before it; three runs | Query p99 of 34 to 105 ms in the worst second, and 63 to 181 ms after its restart | Under 150 ms within 3 s | [`bench faults`](failover.md#results) |
| That node paused | 1.5 to 1.6 s in the worst second; under 150 ms after 1 to 2 s | The same | The same |
| That node stopped for 180 ms of every 200 | 1.2 to 1.4 s; under 150 ms after 2 to 3 s; **137 to 1,100 requests refused**, and none failed | The same | The same |
| Revocation p99 at three times the capacity | 440 ms in the worst of 30 runs | 1 s | [`bench overload`](../benchmarks/README.md#overload-and-backlog) |
| Restart of a node with 5 million short documents | **17.4 s** with 2 processors under traffic; 8.5 s with 4 and 5.2 s with 8, without traffic | 10 s | [`--restart`](failover.md#restarting-a-node-with-5-million-documents) |
| `wide`: 50 million documents, 24 nodes and 300 routers, nine nodes' data on tmpfs | Gate and cutover in 71 and 149 s, rollback in 59 ms, and every router 72 to 305 ms later. The load took 21 of the 24 cores: **worst query p99 30 s, and 1.9% of the requests degraded** | 150 ms; 0.1% | [Large machine](wide-profile.md#results) |
| Heap for each document replica, in that run | **104 bytes**, and 129 with caches | 100 | The same |
| One organization grows to 10 million documents, on 6 cores | 880 s, 32 partitions; **query p99 1.8 s** meanwhile | | [`bench grow`](splits.md#from-empty-to-10-million-documents) |
| From 3 to 12 nodes, then 3 drained, 1 destroyed and the rest restarted; two runs | No failed request, and replicas exactly even | Within 15% | [`bench resize`](placement.md#measurements) |
| 25, 50 and 100 idle nodes with 20 partitions each, on 6 cores; three runs | 0.4, 0.6 to 0.9 and 1.2 to 1.4 cores. Gate 55–64, 154–180 and **440–482 ms**. Rollback 64–73, 158–188 and **392–525 ms**. | Linear growth | [`bench coordination`](coordination.md#results) |
| The controller with 1,000 simulated nodes | Gate 258 ms, rollback 179 ms | Linear growth | [`BenchmarkController`](coordination.md#the-controller) |
| An hour of the live load on 50,000 documents, commit e442489 | 1.7 million queries and 678,000 edits, none stale or refused, and no violation. Query p99 was 28, 22 and 22 ms in its thirds; the build before them broke the largest organization's guard. From the 16th minute, on one node: anonymous memory 760 to 970 MB, disk 910 to 1,120 MB, 202 to 258 segment files, and level CPU use. | Level | `--cores 7 --nodes 3 --documents 50000 --serve 20m` |

## Separate machines

One run each of commit 9e3fe6b, on virtual machines of 3 cores and 12 GiB in three zones, with [`bench script`](../benchmarks/README.md#several-experiments-on-one-load-bench-script).
**Neither has a rebuild rate: the live load exceeded the capacity of 96 nodes before the build began, and that of 24 during it.** [The journal](large-runs.md) has the method,
the faults and the bottlenecks, and [Sizing](../docs/sizing.md) extrapolates.

| Figure | 24 nodes, 84 GB | 96 nodes, 338 GB (`large`) | Target |
| --- | --- | --- | --- |
| Raw MB/s for each core, create to cutover | **2.0**; 7.0 at a quarter of the load | **1.3**, with a lower load for the end of the catch-up and part of the gate | 12.5 |
| Throughput over that of 24 nodes | | **2.6** | 3.4 |
| Scan; create to ready; gate and cutover, seconds | 405; 453; 127 | 382; 566; 323 | |
| Query p99 before the build; in the worst 10 s | **1.1 s; 2.1 s** | **2.0 s; 3.3 s** | 150 ms |
| Stale, refused or failed, before and during the build | **0.3%; 11%** | **19%; 32%** | 0.1% |
| Longest time until an edit was visible | **5.4 s** | **9.4 s** | 5 s |
| Revocation p99 in the build | 465 ms | 814 ms | 1 s |
| Rollback | 0.5 s | 0.1 s at a sixteenth of the load; **1.9 s** while a zone was cut off | 1 s |
| Violations; requests | 0; 6.9 million | **2**; 32.8 million | 0 |
| 60,000 queries and 25,000 edits a second | | **76% degraded** | p99 150 ms |

In both violations, an answer that was marked `stale` lacked an edit from 5.2 or 6.2 s earlier, while the cluster was overloaded after a zone's outage.

![Latency and lag through a rebuild, a cutover and a rollback on 24 nodes](rebuild-24-nodes.svg)

Other figures stand with their features: [analysis](worker.md#each-preset), [rollouts](staged-rollout.md#timings-of-010) and [import and export](import-export.md#speed-of-010).

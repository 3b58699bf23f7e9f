# Runs on nine machines

The `medium` profile: 20.2 GB on nine virtual machines of 8 AMD EPYC vCPUs and 32 GiB, with the load generator on a tenth. Their network is a tunnel that takes
11 of the 72 cores, has a round trip of 2 to 3 ms and carries about 200 MB/s a machine. Steal time was 2 to 4 cores.

    benchmarks/cluster/run_bench.sh ... -- rebuild --profile medium --cores 72 --warm-up 20s --serve 15s --seed N

**No run of either version has a rebuild rate: all broke the query guard.** The raw rate includes up to 15 s of waiting for that guard. None of these runs had a violation.

## Standard traffic

b985c23 and 0.1.0 alternated on one cluster, with seeds 201 to 203. The first run of 0.1.0 failed in its load with a timeout of a request body.

| | b985c23 | 0.1.0 |
| --- | --- | --- |
| Build, s | 23.0; 25.0; 22.6 | 44.2; 48.8 |
| Gate and cutover, s | 2.6; 2.1; 1.7 | 2.9; 3.0 |
| Raw MB/s per core | 6.9; 8.7; 7.1 | 4.5; 4.2 |
| The same without the wait for the guard | 11.0; 10.4; 11.5 | 6.0; 5.4 |
| Query p99 in the worst 10 s, ms | 260; 308; 205 | 394; 369 |
| The same for the largest organization | 625; 616; 284 | 465; 501 |
| Query p99 in the warm-up, while replicas still move | 178; 186; 178 | 154; 128 |
| In the build | 216; 264; 185 | 234; 194 |
| In the gate | 277; 185; 168 | 413; 430 |
| In the 15 s after it | 225; 199; 191 | 311; 302 |
| After the rollback | 88; 70; 86 | 89; 86 |
| Cores of nodes and routers then | 27.7; 27.8; 27.4 | 32.5; 32.4 |
| Revocation p99 in the build, ms | 130; 172; 96 | 130; 98 |
| Idle cores in the build | 6.7; 6.7; 7.1 | 9.0; 11.3 |
| Load, MB/s | 186; 204; 211 | 220; 223 |

On an earlier, slower cluster, one build of 0.1.0 took 77 s.

Of the nodes' CPU at c1ec194, ranking took 28%, edits and small merges 20%, statistics 11%, system calls 10%, snippets 9% and apply 5%. No function stood out. Two single runs
gained too little: replica affinity saved about 2 of 27 node cores, and a batch interval of 3 ms about one of 41, with 9 ms more median latency.

## Helpdesk traffic

One run each, seed 205.

| | b985c23 | 0.1.0 |
| --- | --- | --- |
| Build; gate, s | 38.0; 2.2 | 77.1; 5.2 |
| Query p99 in the warm-up; in the worst 10 s, ms | 106; 452 | 1,480; 1,758 |
| Stale, refused or failed | 0.03% | 7.9% |
| Cores of nodes and routers in the warm-up | 35 | 54, saturated |
| Load of one organization after another, MB/s | 70 | 72 |

## Slow disks

One `bench script` run of b985c23 with three builds, seed 204, a tenth of the usual reference comparisons and no read-back. Of 2.8 million requests, 35 were stale, 4 refused and none failed.

| Limit | Build, s | Query p99, ms | Revocation p99, ms | Written by each node, MB/s | Query p99 after the drop, ms |
| --- | --- | --- | --- | --- | --- |
| 125 MiB/s and 3,000 operations a second | 28 | 225 | 133 | 97 | 272 |
| 60 MiB/s, from 7 s into the build | 70 | 172 | 97 | 50 | 362 |
| 60 MiB/s on one machine | 61 | 269 | 119 | | 290 |

One slow disk still decides when the generation is ready. The delay after a drop does not depend on the disk's limit; [the load controller's entry](load-controller.md#wrong-guesses) has a guess.

## Single machines of 8 cores

With memory capped at a sixth (`benchmarks/memory_cap.sh`, 2.7 GB on 6 cores), on three machines, the worst query p99 of 998e368 was 146, 925 and 612 ms, and that of 0.1.0 was 80, 554 and 1,240.
Ending the batches of edits on a paging node gave 318 and 282 ms on the last two. It always ran last, and the machines differ tenfold, so it was not adopted.

A node with 5 million short documents restarted in 16.4 s under traffic, with 2 processors. On 30,000 documents and 4 cores, closed-loop queries (4,161 against 3,954 a second) and edits (1,539 against 1,497) are as in 0.1.0.

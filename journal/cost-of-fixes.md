# What the correctness fixes cost together

`genswitch bench rebuild --profile standard`: 10 GB on 24 of 32 cores of an AMD EPYC virtual machine that ran nothing else. The runs alternated, and all are listed.

## At cf48923

| Figure | 6ac343d | cf48923 |
| --- | --- | --- |
| Time that the virtual CPUs waited for their host, s | 293; 9; 98 | 2; 247; 8 |
| Rebuild rate, MB/s per core | 17.6; 23.1; 20.6 | 13.9; 12.6; 21.2 |
| Create to cutover, s | 23.9; 18.2; 20.5 | 30.3; 33.4; 19.9 |
| Bulk load, MB/s | 84; 99; 85 | 95; 93; 98 |
| Query p99 in the worst 10 s, ms | 29; 23; 26 | 29; 83; 29 |
| Revocation p99, ms | 100; 135; 187 | 252; 265; 151 |
| Revocation p99 during the load, ms | 276; 130; 181 | 145; 134; 224 |
| CPU time of the whole run, s | 3,380; 2,797; 3,089 | 3,096; 3,411; 2,953 |

No run had a violation or broke a guard. The median rebuild took 48% longer, and the host's contention does not explain the first run of cf48923.

## At 15aaa45

| Figure | 6ac343d | 15aaa45 |
| --- | --- | --- |
| Time that the virtual CPUs waited for their host, s | 1,038; 302; 114 | 255; 591; 1 |
| Rebuild rate, MB/s per core | None (raw 12.2); 16.8; 24.3 | 18.4; 13.2; 28.3 |
| Create to cutover, s | 34.5; 25.0; 17.3 | 22.9; 31.9; 14.9 |
| Bulk load, MB/s | 101; 109; 118 | 102; 106; 147 |
| Query p99 in the worst 10 s, ms | 87; 48; 36 | 54; 68; 27 |
| Revocation p99, ms | 58; 54; 26 | 31; 33; 21 |
| Revocation p99 during the load, ms | 1,021; 162; 130 | 131; 623; 115 |
| CPU time of the whole run, s | 3,716; 3,411; 3,216 | 3,760; 3,914; 2,843 |

No run had a violation. The first broke the guard of 1 s for revocations during the load, so it has no rate.
The rate follows the host's contention in all six runs, whichever the commit, so they can show only that the cost is smaller than that noise.

## At 43214547

With `--warm-up 20s --serve 6s`. The rate is the rebuilt text over the time to the cutover and 24 cores.

| Figure | 5489277e | 43214547 |
| --- | --- | --- |
| Time that the virtual CPUs waited for their host, s | 24; 31; 12 | 16; 8; 6 |
| Rebuild rate, MB/s per core | 30.9; 36.6; 32.1 | 30.9; 37.9; 36.5 |
| Bulk load, MB/s | 100; 106; 104 | 109; 96; 107 |
| Cores for the live load, one generation | 6.0; 6.3; 6.1 | 7.0; 6.2; 6.4 |
| Query p99 in the worst 10 s, ms | 49; 29; 19 | 34; 36; 41 |
| Revocation p99, ms | 174; 81; 107 | 62; 81; 74 |
| CPU time of the whole run, s | 2,408; 2,268; 2,139 | 2,248; 2,207; 2,143 |

No run had a violation. The median live load takes 5% more cores, and the median query p99 is 7 ms higher. The ranges overlap, so three runs establish neither.

## At a90d8bd3

With the same flags.

| Figure | 3ab4a7eb | a90d8bd3 |
| --- | --- | --- |
| Time that the virtual CPUs waited for their host, s | 11; 3; 4 | 6; 4; 18 |
| Rebuild rate, MB/s per core | 31.7; 38.1; none (raw 33.3) | 33.5; 39.0; 33.8 |
| Bulk load, MB/s | 106; 109; 100 | 104; 108; 98 |
| Cores for the live load, one generation | 6.2; 6.3; 6.3 | 6.3; 6.4; 6.8 |
| Query p99 in the worst 10 s, ms | 36; 25; 20 | 20; 45; 18 |
| Revocation p99, ms | 65; 64; 76 | 17; 89; 81 |
| Revocation p99 during the load, ms | 132; 134; 1,376 | 299; 163; 137 |

No run had a violation. The last run of 3ab4a7eb broke the guard for revocations during the load. The live load took 2 to 9% more cores in each pair.

## At 6dcd72e0

With the same flags and 12 nodes, sampled by [`time_breakdown.py`](time-breakdown.md).

| Figure | 5489277e | 6dcd72e0 |
| --- | --- | --- |
| Time that the virtual CPUs waited for their host, s | 34; 9; 8 | 48; 9; 1 |
| Rebuild rate, MB/s per core | 26.8; 29.7; 35.5 | 27.8; 34.5; 35.2 |
| Bulk load, s | 108; 110; 110 | 111; 100; 99 |
| Cores for the live load, one generation | 6.9; 7.1; 6.4 | 7.7; 7.1; 6.4 |
| Cores of the routers during the build | 1.4; 1.4; 1.3 | **2.2; 2.0; 2.1** |
| Query p99 in the worst 10 s, ms | 53; 27; 22 | 26; 28; 30 |
| Revocation p99, ms | 53; 175; 72 | 77; 47; 55 |
| CPU time of the whole run, s | 2,679; 2,416; 2,309 | 2,570; 2,353; 2,222 |

No run had a violation or broke a guard. The routers take half as much again during a build, in every pair. The cause is unknown. The other ranges overlap.

# What the correctness fixes cost together

`genswitch bench rebuild --profile standard`: 10 GB on 24 of 32 cores of an AMD EPYC virtual machine that ran nothing else. The runs alternated, and all are listed.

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

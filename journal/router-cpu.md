# The router's CPU time

Routers took 1.6 of the 7.8 cores of `standard`'s live load. A router's profile on nine machines was flat:

| Share | Work |
| --- | --- |
| 16%, and 4% more in wake-ups | The Go scheduler |
| 14% | Socket reads and writes |
| 10%, within the other rows | Allocation. Collection itself was 3%. |
| 8% | JSON |
| 7% | Compression |
| 0.6%; under 0.5% | Tokens; metrics |

## Method

Two or three routers with different builds shared one 3-node cluster of 20,000 documents, and `bench script` spread its traffic evenly over them. So each row compares
routers at the same moment, for 15 or 25 s. The machine had 32 cores and a load average of 67 to 165, so CPU time is meaningful, and latency much less.

| 650 requests a second for each router | Cores before | After | Kept |
| --- | --- | --- | --- |
| `GOMAXPROCS` 4, then 2 and 1 | 0.365 | 0.319; 0.243 | No: it caps the router. |
| **`GOMAXPROCS` follows the load** | 0.403 | 0.261 (fixed at 1: 0.248) | Yes |
| zstd encoders and decoders in a `sync.Pool` | 0.255 | 0.251 | Yes. A shared one is sized by `GOMAXPROCS` at its first use, which can now be 1. |
| Pooled request bodies, one copy less of a put's text, one deadline less, constant headers, no `Date` | 0.251; 0.238; 0.261 | 0.250; 0.233; 0.262 | No |
| Sleeping 2 ms between polls, to handle events in batches | 0.233; 0.258 | 0.249; 0.266 | No. The sleeps were further wake-ups, and p99 rose by 80 to 90%. |
| `GOGC=15`, so that allocation reuses cached memory | 0.197 | 0.220 | No |
| `GOGC=400` | 0.204 | 0.202 | No |

The guess that allocation and copies matter was wrong. What matters is the number of threads that wake: context switches fell from 3,700 to 900 a second.

## Both kept changes

| Load of each router | Before | After |
| --- | --- | --- |
| 650 requests a second, cores | 0.373; 0.370; 0.412 | 0.261; 0.258; 0.282 |
| 1,300 a second, as in `standard`, cores | 0.643; 0.567; 0.588 | 0.448; 0.399; 0.457 |
| The median read during those runs, ms | 6.3; 13.5; 30.0 | 7.3; 19.0; 40.8 |
| A bulk load of 16,000 documents into an idle router, CPU seconds | 2.17; 2.40; 2.02 | 1.90; 1.88; 1.78 |
| Its MB/s | 39; 54; 46 | 38; 34; 52 |
| Pipelined `/healthz` for 4 s on an idle router, thousands a second | 119; 162; 195 | 213; 173; 151 |

The price is latency on an oversubscribed machine: all requests wait while the one thread waits for a core.

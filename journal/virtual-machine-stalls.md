# How do the test machines stall?

## Question

Machines of the full-size runs lose up to 5 of their 8 cores to their hosts, also while only one is busy. Does the host stop a whole machine or single cores, and does a thread that stays busy
wait less than one that sleeps often? That decides whether routers and load generators should use few busy threads or many idle ones. Only those machines can show it, and twelve give a few slow ones.

## Result

Each of twelve machines of 8 cores ran seven patterns of load in turn, six times for 2 s. The delay is the time from a random instant until a given thread runs. Cells are ranges over the machines.

| Pattern | Cores of work | Stolen cores | Delay p99, ms | The same until any of the threads runs |
| --- | --- | --- | --- | --- |
| 1 thread that never sleeps | 1 | 0.02–0.07 | 0–0.6 | |
| 2 threads that sleep 2,000 times a second | 1 | 0.02–0.38 | 0–2.0 | 0–1.0 |
| 8 threads that sleep 1,000 times a second | 1 | 0.09–1.52 | 0–4.8 | 0–0.2 |
| The same with more work | 4 | 0.28–1.85 | 0.5–6.2 | 0–0.1 |
| 4 threads that never sleep | 4 | 0.05–0.45 | 0–6.7 | 0 |
| 8 threads that never sleep | 8 | 0.06–0.69 | 0–13.3 | 0 |

**Single cores stall, independently, and most stolen time is the wait of a core that wakes.** My guess had been that the hosts lacked capacity, but eight busy threads lost only 1 to 9%.
So the number of times that a request wakes a thread matters more on these machines than on a dedicated one. The machines did not get as slow as those of a full-size run, which may load the hosts itself.

A load generator takes about 250 µs a request on one machine. No part exceeds a fifth: generating text 17%, decoding JSON 11%, the scheduler 10%. More generators are cheaper than a rewrite.

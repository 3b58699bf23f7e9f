# Runs at a quarter of the size

## Question

Paragraphs, position lists and the workers of a build have become cheaper on one machine, and late partitions now delegate units. At the full load of each machine, what takes the CPU time now, and what makes the slowest 1%?
Stolen cores, the tunnel and delegation among copysets show only on separate machines. The profile `quarter` has a machine's data and load of `large` for a quarter of the cost.

## The first run

One run at a2d2c99f with seed 1422455019, on 24 servers and 5 generators of 8 cores, for 30 core-hours. `init` cut the five largest organizations. It had no violation in 124 million checks, and 0.003% of its requests were degraded.

| At the full load | Serving, with no copy | First build | Second build |
| --- | --- | --- | --- |
| Query p50; p99, ms | 12 to 14; 35 to 51 | 25; 187 | 23; 106 |
| The largest organization's p99 in its worst 10 s | 44 to 64 | 358 | 182 |
| A plain round trip | 3; 21 to 37 | 6; 127 | 6; 93 |
| Cores: node; workers; router | 2.5; 0; 0.45 | 3.1; 1.2; 0.46 | 3.0; 1.2; 0.46 |
| Sending; stolen; idle | 1.0; 0.7; 3.1 | 1.4; 0.6; 1.2 | 1.4; 0.5; 1.3 |
| Build and cutover; raw MB/s per core | | 49.4 s; 8.5 | 45.6 s; 9.6 |

The second job broke only the largest organization's guard. A build took 95 core-seconds a machine, and serving left 3.6 cores. The worst windows were those in which readers were being copied.
Under load the largest organization asked its home partition first, in 1.5 to 1.7 rounds, and barriers were the longest stage everywhere.

## The second run

Do witnesses lower the p99 on real machines, against barriers on the same machines? Does a load without `--split-org` reach a good layout? Are the guards back within 10 s after a lost machine, or a zone?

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

One run at 8113ba92 with default settings, on 24 servers and 6 generators, for 55 core-hours. It had no violation in 258 million checks. The audit timed out on the destroyed routers after 298,000 documents; it now avoids them.

**The default layout works.** The load took 134 s and had settled 17 s later, with 4 partitions for the largest organization. The fullest disk had 5.4 GB left at the peak.

The routers were restarted between the jobs, with and without `--read-barriers`. That is one alternation, and the later jobs had readers.

| At the full load, as p50; p99 in ms | Witnesses, no reader | Barriers, 3 readers | Witnesses, 4 readers |
| --- | --- | --- | --- |
| Serving: all queries | 13; 57 | 18; 69 | 13; 60 |
| Serving: the largest organization | 21; 72 | 28; 89 | 21; 83 |
| Serving: revocations | 21; 83 | 21; 83 | 25; 89 |
| Serving: cores of node, router and sending | 3.7 | 4.1 | 3.8 |
| Build: all queries | 21; 148 | 27; 135 | 22; 129 |
| Build: the largest organization's p99 in its worst 10 s | 301 | 203 | 176 |
| Build: revocations | 36; 210 | 32; 160 | 40; 264, with a lost machine |
| Half of the machines had finished; the last; the cutover | 34; 36; 42 s | 35; 40; 44 s | 38; 42; 50 s |

Witnesses take a quarter off the median, and no clear amount off the p99. A sixth of the calls still took a barrier, and those led the slowest 1%. Serving held every guard, and no job did.

| Fault at the full load | Effect |
| --- | --- |
| A machine destroyed 10 s into the build | 34 writes needed a retry. The revocation p99 was 1.07 s for 3 s. |
| Another of that zone, during the gate | 39 requests needed a retry, and the cutover took 4.2 s in place of 2. |
| The rest of that zone cut off for 30 s | 1,104 queries were refused in the first 4 s, when the p99 was 1.3 s. It then stayed at 107 to 214 ms, and was under 150 within 4 s of the end. |

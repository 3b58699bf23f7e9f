# The main job after 0.2.0

Each group of runs alternated on one 32-core AMD EPYC virtual machine, and the groups had different machines. No run had a violation. Rates are MB/s per core.

## After the redesign of repairs and restores

No guard broke. The cores for the live load were estimated then.

| | a47f7d4 | 16463b2 |
| --- | --- | --- |
| `standard`: rate | 13.4; 13.2; 24.1 | 19.3; 15.3; 12.5 |
| Worst query p99, ms | 36; 33; 29 | 59; 31; 28 |
| Cores for the live load | 8.6; 9.3; 8.8 | 9.2; 8.8; 8.9 |
| 340 MB of real text: rate | 10.6; 9.9; 10.8 | 9.7; 10.9; 9.9 |

## With the block cache, the choice of servers and cheaper edits

`standard` with `--warm-up 15s --serve 5s`, before the changes of the engine and of barriers. No guard broke.

| | 45a9ed9 | aaa4b6d6 |
| --- | --- | --- |
| Rate | 15.8; 17.9; 24.3 | 18.0; 18.5; 18.5 |
| Cores for the live load | 8.5; 7.8; 7.5 | 6.7; 6.6; 5.9 |
| Gate and cutover, s | 1.1; 1.2; 1.0 | 0.26; 0.25; 0.24 |
| Worst query p99, ms | 40; 27; 64 | 34; 54; 60 |
| The same for the largest organization | 58; 44; 88 | 78; 97; 107 |
| In the build: idle cores | 5.0; 7.0; 2.3 | 8.2; 7.7; 7.8 |
| In the build: MB/s written | 466; 524; 706 | 492; 520; 522 |

Cheaper serving was expected to raise the rate, but only left more cores idle: the rate followed the bytes written. That led to [using files before their sync](faster-rebuild.md).
The largest organization's tail got worse, and the cause is unknown. Preferring one replica for each organization is a suspect.

## Real text after the changes of the engine and the build

| | 45a9ed9 | 3ba1ef93 |
| --- | --- | --- |
| Rate | 7.9; 10.0; 9.2 | 7.8; 6.3; 8.5 |
| Worst query p99, ms | 28; 56; 26 | 22; 34; 32 |
| Cores for the live load | 6.3; 6.1; 6.2 | 5.5; 5.7; 5.3 |

These builds last about 2 s.

## Runs that decide nothing

The real text with `--warm-up 8s --serve 2s`, on a virtual machine whose host had stolen up to 14 cores that day. All six broke the latency guard, so these are no rates.
45a9ed9 took 10.0, 10.2 and 9.2 s with a p99 of 195, 482 and 284 ms, and c7dff834 4.1, 1.8 and 5.7 s with 408, 218 and 261 ms.

[Server choice](server-choice.md) has the runs of `uneven`.

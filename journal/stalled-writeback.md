# Idle cores after slow syncs

## Problem

Three `standard` runs made 28, 20 and 24 MB/s per core at ee865eac, against 35, 29 and 35 at 3ba1ef93 on another machine. Up to 7 of 24 cores were idle,
and the runs with idle cores had a revocation p99 of 117 and 311 ms, which suggests slow syncs of the log. A build should leave no core idle while its backlog of unsynced files is small.

The runs below use a 32-vCPU virtual machine, with other work on its other cores, and data on tmpfs. None of those in the tables had a violation.

    genswitch bench rebuild --profile standard --nodes 3 --cores 6 --documents 200000 --warm-up 4s --serve 500ms --seed 7

## Wrong guesses

| One run each, without slow syncs | 3ba1ef93 | Before this change |
| --- | --- | --- |
| MB/s per core | 27.1 | 35.0 |
| MB per CPU-second | 27.5 | 35.9 |
| Cores: nodes; workers; idle | 2.6; 2.9; 0.1 | 2.7; 2.8; 0.0 |

So no regression shows at this size. In goroutine profiles of a node, at most 0.1 goroutines on average waited for a verification slot, and 0.3 for the poll of a yielding copy.
Bulk pacing does not apply to a build's copies. With six nodes, the two copysets ended 0.5 s apart in a build of 5.4 s.
The nodes' largest cost in a build is zeroing the index cache's new pages (16% of their CPU time), then receiving copies (9%) and sending them (6%).

## Cause and change

Unsynced files were limited to 15 s of the *current* disk budget. Frequent late syncs cut that budget from 128 to 8 MiB/s within 2 s, and so the limit from 1,920 to 120 MiB.
Finished units then kept their slots until the backlog had drained, and workers got no new ones. 3ba1ef93 has the same rule.

The limit now uses the higher of the budget and the measured throughput, whose maximum halves in 14 s. The budget, which protects the log, is unchanged.

In the experiment, a patched binary blocked the log's syncs for 100 ms of every 150, for 5 s from 1.5 s into the build. Old and new alternated on two sets of cores.

| | Current budget | With the measured throughput |
| --- | --- | --- |
| MB/s per core | 22.7; 22.1; 22.9 | 33.1; 30.1; 32.8 |
| Idle cores of 6 | 1.2; 1.4; 1.2 | 0.1; 0.5; 0.0 |
| Units of a node that wait for the limit, mean | 12.3; 11.8; 12.5 | Under 0.1 |
| Query p99 in the build, ms | 31; 37; 26 | 34; 33; 26 |
| Revocation p99 in the build, ms | 105; 98; 106 | 109; 105; 104 |
| Syncs after the cutover, s | 3.1; 2.6; 3.1 | 6.2; 5.7; 6.2 |

## Costs and limits

- **The cutover is 3 s earlier, but the last sync is not.** The budget recovers as slowly as before.
- If a disk stays slow, the backlog stays large for longer, and the kernel may write part of it unpaced. That was not measured.
- The stalls were injected. **That they caused the idle cores of the full runs is an inference:** the full profile was not run with this change.
- The highest recent *budget* was rejected on paper: it starts at 128 MiB/s even on a disk that has never written that much.

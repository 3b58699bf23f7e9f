# Exchanging replicas to reach copysets

**Problem.** After an upgrade from 0.2.0, a balanced cluster keeps its scattered replicas (`upgraded_replicas_stay_outside_copysets`). The planner judges one move at a time,
and if partitions exceed 3% of a node's data, every move takes a node outside its limits. **This stays unfixed.**

All figures are from the planner's model, with one run for each seed. A cluster is *stuck* if a node keeps over four peers.

| Attempt | Stuck, of 200 scattered clusters of 9, 12 and 24 nodes with equal partitions | Why it was not kept |
| --- | --- | --- |
| Exchange two replicas, if the pair obeys the rules of a single move | 30, 42, 70 | The script failed one of three runs. Leaving such a state takes a cycle of four or more nodes. |
| Cycles of up to six moves, the first that is found | 0, 0, 1 | It made 337 moves for the 288 replicas of 24 nodes. |
| The cycle with the best gain for each move | 0, 0, 0 | It also ran during loads. At 100 nodes, one load of `BenchmarkGrowth` moved 123% of the data instead of 64%. |
| The same, only while no other move is left | 0, 0, 4 | See below. |

Equal partitions flatter it. With sizes from 100 MiB to 3 GiB, the last attempt copies most replicas and still misses the goal, and its search repeats in every idle round:

| Nodes; partitions | Moves without, with exchanges | Mean peers | An idle round, ms |
| --- | --- | --- | --- |
| 24; 96 | 84, 227 | 12.6, 7.1 | 0.4, 41 |
| 99; 396 | 399, 1,158 | 15.5, 7.0 | 3, 167 |
| 99; 2,640 | 5,036, 6,745 | 24.0, 9.6 | 15, 299 |

Scattered replicas lose no data and give no wrong answer, and [copysets have shown no gain in CPU time](copysets.md#messages-on-one-machine). That does not justify these copies.
A fix would choose the final copysets first, and move each partition once.

That design was examined on paper, and not built. An idle controller could assign every partition to disjoint copysets, and store all those moves as queued ones. It would copy up to two thirds of the data without being asked,
and a node could hold nearly twice its share on the way. It also needs a rule that fires once: the model's large clusters rest above four peers, and would be reshuffled after each load.

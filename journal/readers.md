# Readers by search time

## Problem

A reader needed 3,200 read barriers a second on each replica of 8 cores. A partition of the largest organization saturates its nodes at fewer, because its searches take
milliseconds. In the run of dabfccc8 on 100 machines only one reader was added, and on a slow machine.

## The rule

A partition's load is the time that its searches have run, plus 0.25 ms for each read, in cores. The planner divides it among the partition's nodes by their cores. It does not use the
nodes' own measurements, which would lag behind each new reader by the smoothing time and add too many.

Nodes are hot at a tenth of their cores. That is early, on purpose: a reader helps only after gigabytes have been copied.
Each reader also costs a copy in every build, so it needs nodes that are 1.4 times as busy as the others.

`TestReadersEvenOutAZipfLoad` models the layout of `large`, with routers that fill the least loaded replica first. These are figures of a model, at a mean load of one core.

| Ratio to the other nodes that adds a reader | Readers | Busiest node over the mean |
| --- | --- | --- |
| No readers | 0 | 2.5 |
| 1.7 | 22 | 1.66 |
| 1.5 | 30 | 1.40 |
| **1.4** | **35** | **1.24** |

## Wrong guesses

- **The threshold applied to one partition's load.** One copyset then stayed at 2.7 times the mean, with four partitions that were each just below it.
  It now applies to the nodes, and any partition that causes a fifth of their load can get the reader.
- **A sum of counters, valid while the number of reporters is unchanged.** If one node misses a survey and another the next, the sum jumps by a replica's whole history.
  Each replica now has its own difference.

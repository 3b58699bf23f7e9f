# Estimating a build

## Problem

The estimate's time was off by up to 38% on one idle node. It ignored each worker's cold start, the cost of a document apart from its text, and other processes.
Creating a generation assumed an index of half the text, although measured indexes have 0.27 to 1.8 times its size.

## Model

| Part | Source |
| --- | --- |
| A worker's CPU time | The samples' cumulative CPU time up to the worker's share, continued at the rate of their second half |
| A node's CPU time | 4 ns for each index byte and 2 µs for each document, from profiles |
| Busy cores | A factor of 1.2, chosen before the runs below and not changed after them |
| Cores | Those that were idle for a second before the sample. Nodes on the same cores share them. |

Running as many sample workers as the build would was rejected on paper: it takes the build's memory, and at idle priority it may never end.

## Result

One build each on 8 cores of a busy AMD EPYC guest, on tmpfs and **without traffic**. The builds took 1 to 6 s, so the rate of a long one, a slow disk and a slow network are untested.

| Corpus | Presets | Error of the time, % | Of the disk space, % |
| --- | --- | --- | --- |
| 342 MB of manuals, 3 nodes | `multilingual`; `english`; `technical` | -4; -20; -1 | 0.4; 0.4; -0.8 |
| About 280 MB of Go source, 3 nodes | `simple`; `english`; `technical` | 13; -3; -8 | 0.5; 1.0; 5.0 |
| Excerpts of 300 bytes, 1 node | `simple`; `english`; `technical` | -12; 25; -10 | 0.0; 0.0; -0.4 |

## The refusal

A sample before every creation would add about a second to each rebuild. So only a node with less space than three times its text, plus 300 bytes a document, takes one.

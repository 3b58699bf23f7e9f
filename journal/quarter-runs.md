# `quarter` with default settings

## Question

The only earlier run on 24 machines of 8 cores broke its guards before the build began: 28% of the queries took over 150 ms, and serving took 4.3 cores of each machine. It also
needed partition counts and split limits from an operator. One machine cannot answer what follows, because its processes share a disk and have no network, and it models slow machines only as stalls.

1. Does a default cluster split and balance 84 GB while loading it, and at what rate? The target is 1 GB/s.
2. Does the live load take at most 2 cores of each machine?
3. Do the guards hold through the main job on machines that lose cores to their hosts, at 20 MB/s per core?

24 machines are the fewest on which this can be compared with the earlier run. [The scripts](../benchmarks/cluster/README.md) were rehearsed with six nodes and three load generators on one machine.

## Outcome

It has not been run. It waits until `uneven` keeps its guards, which it did in one of three runs at d209b3fa.

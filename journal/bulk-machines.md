# What limits a bulk load on separate machines

## Question

On one machine a load costs the cluster 95 ns of CPU time for each byte of text, so 24 machines of 8 cores could load 2 GB/s. They loaded 220 MB/s.
The candidates are the write window, the disk budget, the disk itself and the network. One machine cannot tell them apart: its nodes share a disk and have no network.

Replicas are in disjoint copysets of three nodes, so three machines and a load generator are the smallest cluster that answers this. 1 GB/s on 24 machines is 125 MB/s on three.

A second question needs several copysets, and so nine machines: does a default cluster split and move the largest organizations fast enough that no copyset limits the load?

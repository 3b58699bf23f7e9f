# One log or many

## The problem

A single Raft log would give every change one order for free, and needs no splits, no merged feed and no search across partitions.
The question is what it costs in write throughput and latency.

## Measurement

Four virtual machines of 8 cores (AMD EPYC) each ran a node and a router, with three replicas; a fifth ran the load. Every run had a
new cluster, from `genswitch init --partitions N --split-requests 100000000`, and two live generations:

```sh
genswitch bench writes --url ... --cores 32 --documents 60000 --clients 512 --warm-up 1s --serve 4s --seed ROUND
```

The widths ran alternately, three rounds. The clusters of the other runs stayed up, idle, on the same machines. No run had a violation.

| Partitions | Bulk load, MB/s | Edits a second | Edit p50, ms | Edit p99, ms | Refused or failed |
| --- | --- | --- | --- | --- | --- |
| 1 | 21.5, 31.4, 36.3 | 3,597; 3,254; 3,655 | 58, 69, 52 | 695, 745, 787 | 1.1 to 3.2% |
| 4 | 56.9, 53.1, 54.2 | 4,850; 4,445; 4,103 | 39, 37, 36 | 730, 669, 710 | 0.1 to 1.9% |
| 16 | 59.4, 51.0, 74.0 | 4,291; 4,092; 4,847 | 35, 36, 44 | 722, 702, 495 | 0 to 1.8% |

With 4 clients and 5,000 documents, once each, an edit took 11.1 ms (p99 24.1) on one partition and 11.4 ms (p99 21.7) on sixteen.

## Reading

- Many logs cost no latency on a quiet cluster: all groups of a node share one write-ahead log.
- By medians, sixteen partitions load 1.9 times as fast as one, and take 1.2 times as many single edits. One log uses only three of the
  four machines, which could explain up to 1.33 of either figure. So the edits show no gain from width itself.
- Four partitions are as good as sixteen here, so past that the limit is not the log. The edit tail is the same at every width and
  comes with refusals, so it probably belongs to admission control; the runs were not profiled.
- The best single log reached 36 MB/s, against the 167 MB/s of edits that the design is sized for. It also keeps all data on three
  machines, however many there are. That, more than the factor measured on four, is why the log is partitioned.

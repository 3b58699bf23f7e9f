# The executable in huge pages

## Problem

A request runs through HTTP, TLS, Raft and the engine, and no function takes over 2% of its time. The 46 MB of code and constants span 11,000 small pages,
and a virtual machine pays twice for each miss of the TLB.

## Options

| Option | Outcome |
| --- | --- |
| Copy the mappings to anonymous huge pages, and `mremap` them over the originals | A prototype saved 5%. But each process gets 46 MB of private memory, and `perf` loses its symbols. |
| **`MADV_COLLAPSE` on the mappings of the file** | One call. All processes share the pages. It needs a kernel and a filesystem with huge pages for files, and otherwise does nothing. |

On Linux 7.3 with ext4, `FilePmdMapped` of a node rose from 0 to 46 MB. Other kernels were not tested.

## Measurements

`bench costs` with three nodes and three routers, 900 queries or 375 edits a second and a round trip of 6 ms. Old and new ran at the same time on one shared machine, with three seeds.

| CPU µs of nodes and routers | Before | After |
| --- | --- | --- |
| A query | 2,204; 2,062; 2,386 | 2,093; 1,939; 2,252 |
| An edit | 3,958; 3,377; 4,084 | 3,410; 3,300; 3,920 |

A query costs 5 to 6% less. Whether the constants or only the code matter was not measured.

# With `transparent_hugepage=always`, a paging node was killed for memory

**Found by** an independent model-run test of the design.

**Symptom** A node with 1,776 MiB of index and a limit of 1 GiB had 600 MiB of huge pages for a reported cache of 7 MiB, grew, and was killed.

**Cause** The cache assumed that a new mapping has no huge pages unless it asks for them. Under that setting, one loaded block took 2 MiB and counted as 4 KiB.

**Fix** Every region is advised `MADV_NOHUGEPAGE` when it is mapped. Preloading still allows huge pages while it fills a file.

**Test** `blockcache.TestNewRegionForbidsHugePages`, which reads the mapping's flags and so works under any setting.

**Cost** One more system call for each segment file.

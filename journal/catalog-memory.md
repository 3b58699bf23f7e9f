# Heap for each document

## The problem

A full-size node holds about 27 million document replicas, and the target is 100 bytes of heap for each, with two generations.
`bench rebuild` now prints each package's live heap. Its first run (100,000 short documents) gave 167 bytes for the catalog and 30 for
the two indexes. I had guessed about 120 for the catalog. I had left out the principals: the workload names one end user for every five
documents, and each name cost a map entry, a string header and an allocation.

## The catalog

| Part | Before | Now |
| --- | --- | --- |
| Slot | 48 bytes | 20: the hash, the text timestamp and a payload offset, aligned to 4 bytes |
| Versions and text size | in the slot | uvarints in the payload |
| ACL | 4 bytes a principal | uvarints; members are loaded first, so groups get short IDs |
| Attributes | the stored encoding, about 50 bytes here | names and repeated pairs are numbered by a bounded dictionary for each partition |
| Text timestamp to ordinal | a Go map | 6 bytes: linear hashing, with chains in an array of ordinals |
| Principals | a map and a slice of strings | payloads in the same kind of table, and the same hash index |
| `GetSize` | locked every organization, at every status request | a running total |

Views are still immutable, and a write still copies one path of pages.

`go test ./internal/node/replica/catalog -bench .`, old and new alternately, three times each, on an 8-core virtual machine whose timings vary widely:

| 100,000 documents in | Heap before | Heap now | Apply before | Apply now |
| --- | --- | --- | --- | --- |
| 1 organization | 166 bytes | 63 | 1.37 to 1.74 µs | 1.70 to 2.14 |
| 80 organizations | 176 | 64 | 1.22 to 1.47 | 1.19 to 1.64 |
| 10,000 organizations | 375 | 208 | 1.90 to 2.28 | 1.57 to 2.88 |

Apply is perhaps a fifth slower, and is 5% of a bulk load's CPU time. Accepting a hit took 246 to 269 ns before and 130 to 308 now, and
with a filter 287 to 304 and 234 to 338: no difference that this machine can show. I measured the parts only together. The last row
implies about 1.4 KB for each organization, its memberships and names included. An organization has no goroutine, timer, file or
buffer. Writing a generation's segments still visits every organization of the partition, at most every 10 s or 8 MiB.

### Options that I did not build

- **Open addressing.** A flat table of ordinals rehashes everything when it grows, and each key is a random read of a slot. That pause
  grows with the organization, and a revocation would wait behind it. Linear hashing splits one bucket at a time. Its two arrays still
  grow by `append`, a copy of 6 bytes a document.
- **Interning whole ACLs or attribute sets.** The requester makes most ACLs distinct, and a timestamp most attribute sets.
- **A dictionary for each organization.** Most organizations have about as many distinct tag sets as documents. The price of sharing is
  that the first 4,096 entries win: later names and values stay at their full size, and an entry stays until the partition is reloaded.

## Names, memberships and wide ACLs

Names only grew, so that views of any age could share them. Freeing an ID once no view can see it does not work: a generation holds its last indexed view for as long as only ACLs change,
which is the very load that leaks. Rebuilding the organization when half its names are dead would stall apply. So the names and their hash buckets are now tables like the documents, each view
has its own snapshot, and a reference count frees an ID at once. Readers no longer take a lock. It costs under 1 byte a document, and about 330 bytes an organization.

A member's groups were one list, which each write copied. They are now a trie with leaves of 128 bytes; most members have only its root. A split shares the tables of the organizations that move whole.

The grant index was dropped after a number of grants that one wide ACL exceeds, and dropping it forgot that a build was queued. An organization now has one build at a time, and an ACL of over 16 bytes counts as one grant to everybody.

| 3 nodes, one partition, busy machine, one run each | 0.1.0 | Now |
| --- | --- | --- |
| Growth of a node while 1.5 million principals are replaced | 155 to 159 MiB | 26 to 29 MiB |
| Adding one user to 30,000 groups, CPU seconds | 26.8 | 2.0 |
| A search by that user, CPU | 38 ms | 10 ms |

## The index

`search.Index` held 16 bytes a document in each generation: an ordinal, an 8-byte location and a delete number. A location is now 10
bits of segment and 22 of document, with a map for whatever does not fit. Delete numbers are allocated in pages of 64 at the first
delete. That second saving shrinks as edits spread over a segment, by up to 4 bytes a generation.

## Whole nodes

Bytes for each document replica after the main job. The grant lists of searched organizations, the slack of edited pages, and the names
that a large organization repeats in each of its partitions are what the catalog adds to the benchmark above.

| Run | `catalog` | `search` | Sum | `generation` |
| --- | --- | --- | --- | --- |
| Before; 100,000 documents, 80 organizations | 167 | 30 | 197 | |
| Packed catalog; 2 million, 1,600 organizations | 78 | 39 | 117 | 5 |
| Packed catalog; 5 million, 4,000 organizations | 73 | 39 | 112 | 6 |
| Packed catalog; 5 million, 40,000 organizations | 92 | 51 | 142 | 10 |
| And the packed index; 2 million, 1,600 organizations | 77 | 23 | 100 | 5 |
| And the packed index; 20 million, 40,000 organizations | 76 | 26 | 101 | under 3 |

That is at the target and not under it. Bounded caches and buffers added 48 bytes in the last run, about 120 MB a node.

## Restart

Partitions were loaded one after another. They are now loaded in parallel, unless a snapshot restore or a removal is unfinished. With 5
million short documents on the node, `GOMAXPROCS=8` and the files in the page cache, it was healthy 3.26 s after SIGKILL (target: 10 s;
one run on an otherwise idle machine). With 2.5 million and `GOMAXPROCS=2` it took 6.5 s, so two cores would
miss the target. I did not measure the sequential version, or a cold disk.

### A faster load

CPU seconds to load the catalogs of one stopped node: 2 million short documents in 1,600 organizations, `GOMAXPROCS=2`, four alternating runs at a load average near 100. Each row includes those above it.

| Change | Runs | Mean |
| --- | --- | --- |
| Before | 4.97, 5.32, 5.89, 5.97 | 5.54 |
| Registers are decoded in place | 5.37, 5.22, 5.58, 5.36 | 5.38 |
| A new page starts at the size of the last | 5.16, 5.02, 5.51, 5.03 | 5.18 |
| **The index of ordinals is built once, at the end** | 4.15, 4.58, 4.50, 4.29 | **4.38** |
| Not kept: compare each principal with that of the previous ACL first | 4.65, 5.06, 4.40, 4.08 | 4.55 |

Only the third change is beyond the noise by itself. Attaching two generations takes another 1.3 s, so 5 million documents extrapolate to 14 CPU seconds, or 7 s on two idle cores. I did not repeat the run of that size.
After the load, the heap had 57 bytes a document for the catalog and 11 for the two indexes, before any edit or search. A stored image of the catalog would be several times faster, but is a second format that must agree with the store.

`bench rebuild --profile small --documents 1000000 --organizations 800 --mean-bytes 130 --traffic-cores 1`, on the same busy machine, ended the main job with 70 bytes a document replica in `catalog` and 22 in `search`: 92, in one run.
Segments that were not yet written held another 75 MB a node. In a second run, with `--restart`, a killed node was healthy and current after 4.3 s.

## Distinct principals

A report had them at over four times their size, which counted the node's fixed memory too. With 8 cores and no memory limit, 1,600 ACLs of 10,000 distinct principals, 610 MiB as JSON, took a node to 2,094 MiB in one run.
The manual plans 2,245 MiB for that, and the node stayed below the plan after every batch. Shorter principals have more overhead for their size, and were not measured.

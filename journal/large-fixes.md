# Fixing what the first run on 96 machines showed

[The first run](large-runs.md#the-earlier-attempt) did not catch up under load, and its gate took up to 90 s. I reproduced what I could on six
virtual machines of 3 cores and 12 GiB with the same 10.6 GB of text on each, by restarting one loaded cluster on newer binaries. Each figure is from one
run. The binaries also differ in the query and write paths, so **only the local benchmark isolates a change.**

| Binary | Live load | Create to ready | Gate | Refused, stale or failed in the 15 s after the cutover |
| --- | --- | --- | --- | --- |
| Before | All | 233 s | 56 s | 9.3% |
| Merges in workers, cheaper gate | All | 261 s | 20 s | 22% |
| Also segment format 2 | Half | 178 s | 6.7 s | 4.1% |
| Also eviction of texts, and detection of paging | Half | 182 s | 4.6 s | 0% |

## Catch-up and merges

With three cores, one goroutine ran all merges, the gate, and the rounds of a generation that was not ready. Those rounds now use the pool for edits,
behind the serving generations' own: a ready generation costs the same a moment later. Six machines did not reproduce the stall, so the evidence is
a test that blocks the merges, and the second large run, whose lag after the scan was 3 to 6 s in place of 8 to 124.

A separate pool alone would have let merges and the gate take two of three processors. So a merge above 2 MiB runs in a worker process at nice 5.
The node pipes the inputs to it, because some are on the heap, and the worker writes the file. That also keeps up to 128 MiB out of the node's heap, where it
exceeded the limit on unwritten segments and parked the rounds of a new generation. Idle priority would have needed the scan's floor against starvation.

I suspected the scan's catch-up passes of the 100 s tail, since each replica runs them for itself. They were 1% of the bytes and at most 11 s, so I left
them. That was wrong for 96 machines, where the log that I added shows up to 96 s.

## The gate

`BenchmarkAudit` in `internal/node/replica`: 300,000 short documents, two generations, one core of a busy machine. The parts are from its profile.

| Part, ns a document | Before | After | Change |
| --- | --- | --- | --- |
| Both generations against the catalog | 425 | 67 | Reads 16 bytes a document in batches. A segment's IDs are compared with its key hashes once, when it is written. |
| Decoding and digesting the store's registers | 450 | 177 | Decodes in place, without four allocations a document. |
| Digests of the catalog | 230 | 112 | Hashes each principal once, and decodes each entry once. |
| Pebble's iterator | 260 | 193 | None; fewer collections. |
| All | 1,384 | 559 | |

The first row matters more than this shows. The IDs lie among the chunk layouts, so the old gate read every document table from the disk.

**In the second large run the gate was [slower than ever](large-runs.md#what-is-still-broken-at-scale) in overload.** Here, under the full load, it still takes ten times its CPU time. In about a third of the stack samples it waited for a lock of Pebble's block cache,
which the scan fills; Pebble has no iterator that bypasses it. Two options were not built:

- **Comparing the store and the catalog ahead of the gate, and only the changed registers at its record.** A build leaves about 50,000 on a node, and their
  point reads would cost as much as the scan's blocks.
- **Digests of the segments in place of the comparison by ordinal.** The indexes have moved past the record, so the digests would always differ under load.

## A new generation was evicted while it was built

After each cutover the machines read 25 to 55 MB/s in pages of 4 KiB, and refused queries for half a minute. `fincore` showed 4.5 of the 4.7 GB of texts in
the page cache, which had 10 GB. My explanation is that writes leave large folios, and one snippet keeps a whole folio active. A new generation is read by nobody,
so it went first.

A node now evicts its oldest text files, once each, as far as the available memory cannot hold them beside the indexes. With one generation nothing is evicted here.
At the end of a build, 1.1 to 1.8 GB of texts and 66 to 99% of the new generation were cached. After the cutover the machines read 2 to 6 MB/s, and query p99 was 116 ms in place of 1,655.
The scan took about as long, although more of its texts came from the disk.

## A dropped generation's disk

Its files stayed mapped until a collection found them unreachable, and checkpoints of the gate, timers and pools all kept them reachable. Reference counts would cost
each query two atomic operations a segment. A drop now maps inaccessible memory over the files. Readers already treat a fault as a damaged segment, so a query that
overlaps the drop fails and is retried. The space was free at the first look, 6 s after the drop. Files that a merge replaces still wait for a collection.

## The audit and the check

Nine tenths of the check, in one short profile, was the brute-force index of the sampled organizations, and each of eight generators sampled one every 4 s. An organization is now held
still for 4 s times the number of generators, so the same number of queries is compared over fewer organizations. The audit keeps up to 128 reads in flight, in place of 32.

# How do imports and returning nodes leave the cores to searches?

All runs are [the stress scenarios](../benchmarks/stress/README.md): three nodes and a router on **one core**, at 40% of the search capacity. With the writes, that load already takes 60 to 85% of the core.
Other work shared the machine, so the capacity varied from 700 to 2,000 searches a second between runs, and probably within them. The host stole 0 to 5% unless stated.

**The roofline.** A replaced disk costs about 1.3 s of CPU time, and a fifth of the core is spare. So no recovery in under 6 s can leave searches undelayed. The kernel shares a saturated core equally among processes, so
a serving node that needs a third gets a quarter, and is 150 ms behind within a second.

## What the profiles showed

The changes were added in this order, and most rows are single runs.

| Cause | Change | Effect |
| --- | --- | --- |
| Small merges took 40% of the first second of edits. Huge pages had been the suspect. | A node with searches pauses after each, for three times its duration. | p99 without any fault: 180 to 236 ms before, 45 to 82 after |
| A planned stop wrote nothing, so the start replayed the log and indexed again. | It writes the segments and the store. | Healthy after 1.5 to 4.8 s before, and 0.9 to 1.5 s after |
| A replica under 64 MiB was indexed again, and not copied. | A new replica always copies. | With the first pacing of snapshots: 331 to 2,099 refused searches before, 0 and 586 after |
| 190 slow answers lowered the router's limit from 1,024 to 24. | Until it has refused one, it tolerates 500 ms. | Refusals in one of the later runs of the recovery scenario, against all before |
| A replaced disk had no replica, so its recovery ended at once, and it got searches that it could not answer. | Routers avoid it until it has them all. | None measurable by itself: 2 to 3 slow seconds of 8 |
| Small snapshots were hardly paced. Their cost is a flush and a compaction. | Each copy counts 256 KiB more, and its least rate follows the cores. | 0 to 2 slow seconds. The recovery takes 7 to 12 s in place of 4. |
| A load started at full speed, and slowed down only after a delay. | One rate for records and copies, which starts low and follows the mean wait of searches | 6 slow seconds of 10, since all records of a request timed out together |
| | Records are cut to the rate, and their timeouts are random. | 0 to 1, if searches ran before the load |
| All replicas flush and compact at the same record: 40% of the core for 1.4 s, after 100,000 ACL changes. | Those pause too, for a second after a delay, unless a flush is awaited. | 0 to 1 slow seconds in the import that follows, against 1 to 5. The host stole 14 to 17%. |

## Costs and misses

- Beside searches on that core, new organizations load at 300 lines a second in place of 1,550, and ACL changes at 1,300 in place of 2,900. A node without searches is not paced.
- One request of the import often failed and was repeated. Its status was not recorded, nor whether it was still paced.
- With 22% stolen, the replaced disk had 4 slow seconds of 8.
- A rolling restart still has 0 to 4 slow seconds of 10. A start takes about 0.3 s of CPU time, spread over the catalog, the log, the index cache and handshakes. On separate machines that delays nobody.
- An import of 6 KB documents has 2 slow seconds of 10. The suspect is the router, which parses and compresses 6 MB at once.

## What the remaining slow seconds wait for

One run of each scenario on d84ecc23, with `perf record` on the cluster's core. Without a fault, the load leaves 20% of it idle. No remedy for these has been measured.

| Phase | Slow seconds | CPU time beside the requests |
| --- | --- | --- |
| Rolling restart | 3 of 10; up to 610 ms | In 4.7 s with 3% idle: TLS handshakes 180 ms, loading catalogs 110, flushing the store 90, opening generations 60 and the ballast 30. No single cause dominates. |
| Empty disk | 3 of 8; up to 215 ms | In 8 s, opening gRPC connections takes 360 ms, and sending snapshots 90. The suspect is that connections to the replaced identity are retried every 300 ms. |
| New organizations, directly after 100,000 ACL changes | 1 of 10; up to 512 ms | In that 1.2 s, Pebble's flushes take 190 ms, and its compactions 70. |
| Documents of 6 KB | 1 of 10; up to 258 ms | Not analyzed. It is the second in which the router parses the request. Its 1,000 lines then took 12.9 s. |

## Options not taken

| Option | Why not |
| --- | --- |
| A lower priority for a recovering process | It could not raise it again without privileges. |
| Pacing by idle time in `/proc/stat` | It sees neither a follower's cores nor the disk, and a busy neighbor would stop all imports. |
| Merges within the rate of bulk work | The live load needs an estimated 1 MB/s of them for each core, which is above the least rate. Segments would accumulate and delay searches further. |
| Writing the segments before the leaderships are handed over | The node then still serves searches and barriers. |

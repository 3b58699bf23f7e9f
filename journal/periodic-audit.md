# Finding a register that has changed without a record

## Problem

The [log's digests](divergence.md) cover records and their results. A register that changes in another way and passes its checksums, as after a defect or a flipped bit in a memtable, was found only by a gate.
A cluster can run for months without one. `TestAuditStopsReplicaWhoseRegisterChangedWithoutARecord` undoes a revocation in a stopped node's store to show that.

## Options

| Option | Verdict |
| --- | --- |
| The controller runs the gate periodically | It holds the gate's slot, so cutovers and splits wait. It also scans all partitions at once at full speed, and a paced one would pin every store's snapshot throughout. |
| A digest of the registers inside apply | It stops the partition for about 0.4 s a million documents (extrapolated from the gate's profile). |
| A running sum of register hashes | It follows only the changes that pass through it. |
| **Each leader audits its partitions, one at a time** | It uses neither the control group nor the indexer's scheduler. A split, a snapshot or a drop voids the result, and the leader repeats it after a minute. |

The gate compares only ACLs and memberships between replicas. The audit's digest adds versions, attributes, text digests and tombstones.

Reporting alone was not enough. A catalog that differs from its store is reloaded, so a wrong store would be served from then on. A second record therefore names the minority, whose log digest then differs.
That reuses the stored state, the refusals and the operator's steps of any divergence. Without a majority, nothing stops, since either side could be the wrong one.

## Cost

`BenchmarkAudit`: 300,000 short documents, two generations, three runs each on a 32-core machine with a load average of about 50.

| Variant | Wall time a document |
| --- | --- |
| The gate | 678, 779, 935 ns |
| With the register digest | 582, 623, 626 ns |
| The same, sleeping 18 ms after every 2 ms | 6.6, 7.2, 7.4 µs |

The digest's cost is below this noise. A node with 180 GB of text has about 27 million documents. Extrapolated, an hourly pass takes 17 s of a core, or 0.5% of one, and is running for 200 s.
Reads of cold tables and the effect on Pebble's block cache were not measured.

Partitions get their first audit at a random time from 15 to 60 minutes after a start, so a restart causes no burst. Nothing limits the audits that several leaders start on one node: at that occupancy they seldom overlap.

## False alarms

A false difference would stop a replica, so `genswitch chaos` now audits every 3 s. Seeds 1 to 8 logged no difference. With an interval of 1 s, seven end-to-end tests of upgrades, restores and splits ran 459 audits, and none failed.

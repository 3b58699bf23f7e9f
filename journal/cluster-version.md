# What must this release hold so that the next can run beside it?

**Problem.** The protocol version was part of the ALPN names, so every change of a message stopped the whole cluster. The old side of a rolling upgrade must
already negotiate, refuse and finalize correctly, so that has to ship one release early. [Cluster versions](../docs/development/versions.md) describes the result.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a partition learn the version? | A field of `Configuration`, which is already delivered, stored, and carried by snapshots and splits. | A record of its own, which needs each of those again. |
| How do peers agree? | A range in the handshake, with fixed ALPN names. A refusal names both ranges. | One ALPN name for each version. A node could not report which versions its routers support, only the one selected. |
| How are old routers found? | Each node lists its connected clients, and disconnects old ones once the version rises. | A registry of routers, which needs expiry for dead ones and a clock. |
| May a node be down during finalization? | No. The operator starts or drains it. | Ignoring it would silently cost its partitions a replica if it returned with the old binary. |
| How are unknown fields found? | A walk by reflection before proposing: 0.73 µs for each put, in one run on a busy machine. That extrapolates to 2% of one core at 25,000 edits a second. | A hand-written list of messages, which would miss the next nested one. |

The first draft let only partitions keep the maximum version. A model-run review showed that `recover` can continue from an older map, which would then admit old
nodes. So the controller also raises the map to any version that a partition reports.

With leaders changed to propose their binary's latest format, `TestRollingUpgradeWithDowngrade` and `TestRecordFormatFollowsTheVersionOfThePartition` both fail.

## Two binaries

No later release exists yet, so `TestDrillRollingUpgradeOfTwoBinaries` makes one with `go build -overlay`. Its version 2 stores each record's timestamp differently, and renames the calls of searches and writes.
A build tag would have put those hooks into the product, and a patch file would break with every nearby edit. The overlay only needs four method names.

The drill replaces five processes, with two kills, a pause and a downgrade, while three clients write and search and builds run back to back. Two runs had 945 and 903 writes, as many searches, and 31 and 28 builds.
No request failed with the Go client's default retries, and no write was lost. The slowest search took 27 and 33 ms, and the slowest write 1.2 and 1.0 s, about one election timeout.
The drill fails if either the new record or the new call is used before finalization. It cannot show that a real next release obeys the rules: run it with both real binaries then.

# Partial partitions, and one full or slow disk

## Problem

With zones A and B cut from each other and both reaching C, 23 of 30 revocations through a router in A failed: the leader was in B, had a majority, and so
had no reason to leave. One full disk of five refused the puts of 26 of 40 organizations. A leader with a slow disk kept its groups unless one sync took 2.4 s.

## Reaching the leader

| Option | Outcome |
| --- | --- |
| Raft's forwarding of proposals | Rejected. Admission, the result of applying and the control group's calls all belong to the leader. |
| A follower forwards every call that it cannot serve | Rejected. Routers would stop learning who leads, and each handler would need the code. |
| The router names a follower as the proxy, and the transport forwards encoded bytes | Chosen. It serves every leader call, and a forwarded call is plain, so it cannot loop. |

The router uses a proxy only while the leader fails its probes. Hedging every silent write through a follower would double the writes of an overloaded leader.

One hop is not enough if the router reaches only the replica that is cut from the leader, which can serve no read either. Relaying Raft messages through the third
voter would need a second path for snapshots and for fencing. Moving the leadership to that voter needs neither. It knows that it is the right one, because it has
a leader and is asked for pre-votes all the same. Followers exchange no messages, so the former leader would then look healthy and get its group back. It
therefore probes the silent node, and every message reports how many voters its sender cannot reach. The first version took one request as evidence, which every
returning node sends, so they must now repeat.

## Disks

Slowness, space and reachability are one value, `fitness`, with two pure comparisons. The age of the log's running batch is a sample of the same mean as a late tick.

An edit needs space on a majority. A full follower still gets entries until half of its reserve is used, because the record that drops a generation is how it gets
space back. After that it gets none while the others are a majority. The price: if another voter then dies, the full one must store what it missed in the other half
of its reserve before a revocation commits. Bulk writes still stop at any full replica, which bounds that backlog.

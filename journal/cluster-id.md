# How does a process without data know its cluster?

**Problem.** A starting router or empty node chose its cluster by a majority of its seeds. That [failed both ways](bugs/new_router_joins_other_cluster.md): it
joined another cluster that had taken over the addresses, and acknowledged a revocation there, or it waited for silent addresses.

If all inputs of a router are fixed before `init`, two runs of `init` from the same inputs look alike to it. So something must pass from `init` to the router.

| Option | Result |
| --- | --- |
| `credentials create` draws the ID | No further step, but a second `init` from any copy gives a second cluster with the same ID. That is worse than before, when running processes told them apart. |
| The same, and `init` consumes a single-use file | Safe only if nobody copies that file or mounts it read-only. |
| One part from `credentials create`, and one from `init` | The first part adds nothing, since mutual TLS already separates different credentials. |
| A flag `--cluster-id` | Safe, but every installation must edit its units and restart after `init`. |
| **`init` draws the ID. It and each node write it to their credentials if they can** | Chosen. Installing and upgrading need no new step where a node shares writable credentials. Elsewhere the operator adds one line, without a restart. |

A process without the ID dials nobody. That removed the seed majorities and former addresses (163 lines), and the provisional connections that were checked
again once a process learned its cluster.

**Costs.** Nodes that wait for `init` no longer fetch the first map from each other, so a repeated `init` hands it to those that missed it. The node's systemd unit
may now write to the credentials directory; it could already read every secret there. `recover` needs the file.

**What remains.** An operator who deletes the file, or writes another cluster's ID, has chosen that cluster.

**Tried.** Three nodes and a router of a47f7d4 ran as a user who could not write the credentials, with a cutover and a token. After the upgrade, the nodes logged
the `echo` line and the router answered 503 with the cause. Once the file existed, the same router process served the earlier token from `g2`. A new installation
behaved alike. `TestReleasesOpenAndRestore` covers writable credentials.

**Tests.** `TestRestartedRouterNeverJoinsAnotherCluster`, `TestRouterNeedsOnlyTheClusterIDAndOneLiveSeed`, `TestInterruptedInitializationCompletesWithUnwritableCredentials`.

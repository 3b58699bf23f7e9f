# `recover` resumed from a retired node

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With the original `--join` list, the cluster returned to the moment at which a since replaced node had died, although a current member ran.

**Cause.** Maps were only pulled. The retired node polled the lost nodes, so it never learned of its successor, and neither did the command.

**Fix.** Every node and router asks up to five of its seeds for their map version each second, and gives its map to one that is behind. The command waits until some survivor has run for 3 s. `cluster` judges a group by its most advanced replica's voters. A node that no running process lists or reaches still cannot be told.

**Test.** `node.TestRecoveryDoesNotResumeFromRetiredNode`.

**Cost.** Up to five small calls a second from each process. Nodes restored from old disks adopt the map of a running router.

**Failed attempts.** Refusing when a poller has reported a higher version was rejected on paper. Routers rightly know later versions than a lagging survivor, and a poller reaches a given seed only now and then.

# `node drain` reported a refusal, and the node was then retired

**Found by** an independent model-run test of the operator's commands.

**Symptom** A `recover` ran, or the token expired, while the command waited. It exited with 3, which means that nothing changed.

**Cause** `DrainNode` returned the 4xx of a later poll as its own. A recovery expires the sequence that each poll carries.

**Fix** After an expired sequence, the client reads the node's state from `GET /v1/cluster`, which cannot start a drain again. Any other error after the start is `ErrDrainPending`, with exit code 4.

**Test** `cli.TestStartedDrainIsNotReportedAsRefused`.

**Cost** After a recovery, each poll surveys the cluster.

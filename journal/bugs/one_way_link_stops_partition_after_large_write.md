# A leader that could not dial a follower never sent it a large write

**Found by** an independent model-run test of open leads.

**Symptom** The follower stayed `lagging` after documents of 200 KB. Once the third node was killed, revocations got 503.

**Cause** Only small messages used the connection that the follower had dialed, and later appends must follow a large one.

**Fix** All appends use that connection while the probes of the follower fail.

**Test** `TestLargeAppendUsesLinkThatFollowerHasDialed`.

**Cost** Heartbeats then queue behind large appends. A snapshot still needs the leader's own connection.

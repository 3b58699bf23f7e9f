# A canceled drain started again

**Found by** an independent model-run test of the clients.

**Symptom** A paused router resumed with an abandoned attempt of `node drain`, and the node was retired.

**Cause** The request had no precondition.

**Fix** See [the command history](refused_drop_applies_later.md). The polls of `DrainNode` are attempts of one request, so a cancellation also ends a waiting
command.

**Test** `control.TestRepeatedAndLateCommands`, `client.TestWaitEndsWithACanceledDrain`.

**Cost** That of the command history.

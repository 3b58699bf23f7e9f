# Two of three nodes do not serve after all were stopped in turn

**Found by** a review, and reproduced by independent model-run tests of operations and histories, also as `k8_nodes_stopped_in_turn`.

**Symptom.** A, B and C get SIGTERM in turn. A and B start with their disks and marks, and answer 503 until C starts.

**Cause.** B left a token with C, since A was down, and waits for C's answer.

**Fix.** None exists that keeps the other guarantees. Suppose that B serves with A. Neither can tell a stopped C from one that is cut off and still
holds the token. A and B acknowledge a write, A fails, and B reboots with its disk from the stop. To B and C this equals a planned reboot while A was
down, which must serve. They then lose the write, with one old disk. The majorities share only B, which has forgotten everything.

**Test.** `changelog.TestShutdownTokenIsValidOnce` covers the rule that is kept, and `node.TestNodesStoppedInTurnWaitForLastOneOrRecovery` the refusal and both ways out.

**Cost.** Start the node that was stopped last, or run `recover`.

**Failed attempts.** All on paper. Having A invalidate the token fails because A is down when C redeems it. A refused connection does not show that C
has stopped, since firewalls and proxies refuse too. An expiring token would make safety depend on clocks, and limit how long a planned reboot may
take.

`node.TestTwoOldDisksServeNothingUntilRecovery` sometimes reached this state in its setup, since it stopped each node while the previous one was still starting.
It now waits for a healthy cluster between restarts. A holder that waited for running nodes before it stopped would not have helped: B was not serving yet.

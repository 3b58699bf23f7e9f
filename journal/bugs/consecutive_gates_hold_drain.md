# Consecutive gates kept a drain from ending

**Found by** an independent model-run test of gates.

**Symptom** While clients repeated `verify`, no move completed.

**Cause** A move completes only outside a gate, and the planner merely sampled whether one was running.

**Fix** A move that is ready queues for the gates' slot, and completes in its turn.

**Test** `node.TestDrainEndsDuringConsecutiveGates`.

**Cost** A queued gate can wait for one placement round.

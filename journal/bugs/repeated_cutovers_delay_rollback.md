# Repeated cutovers to the active generation delayed a rollback

**Found by** a model-run review of the fixes to switches, and then reproduced with four clients.

**Symptom** Beside their loops, three rollbacks took 0.06, 0.58 and 0.29 s on loopback. Nothing bounded that but the request's timeout.

**Cause** A rollback's attempt is refused if a cutover to its generation has succeeded since the router sent it, and every further attempt could lose the same race.

**Fix** After such a refusal, new cutovers wait for 1 s. The three rollbacks then took 0.04 s each.

**Test** `control.TestRepeatedCutoversOvertakeOnlyOneRollbackAttempt`.

**Cost** That delay of a cutover.

# A cutover that a proxy delayed undid a rollback

**Found by** a model-run review of the fixes to control requests.

**Symptom** A cutover without headers or `if_epoch` arrived after its retry and a rollback, and activated the rejected generation.

**Cause** Its bytes and its arrival equal those of a deliberate second cutover.

**Fix** The console now sends both headers with every change. For a request without them, no fix is possible.

**Proof** Let C be the bytes of a cutover to `g2` without a precondition, and R those of a rollback. The proxy opens one connection for each request when it forwards it.

| Time | Run 1 | Run 2 | The router receives |
| --- | --- | --- | --- |
| 0 | | The client sends C, and the proxy holds it | |
| 1 | The client sends C | The client repeats C | C |
| 2 | The client sends R | The client sends R | R |
| 3 | The client sends C | The proxy forwards the first C | C |

Bytes, times, addresses and TCP state at the router are equal, so the cluster acts alike in both. Run 1 is documented use and must end at `g2`, and run 2 must end at `g1`.
A challenge, such as a redirect or a cookie, needs the client's cooperation, and the README's `curl` of run 1 gives none.

**Test** The expected failure `cutover_delayed_in_proxy_undoes_rollback`. The seeded `control.TestRandomlyDelayedSwitchesUndoNothing` covers requests with a sequence.

**Failed attempts** Commit e63e3ef refused both with `epoch_conflict`, and the script passed. It also broke every program that cuts over, rolls back and cuts over again
as 6ac343d documents, two of the project's own checks among them. That needs no fault and is the main job, so it was worse than the bug, and was undone.
Refusing only for some minutes after the rollback breaks the same programs, and needs a bound on delays, which does not exist.

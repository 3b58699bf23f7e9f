# Two old disks lost acknowledged writes silently

**Found by** the review recorded in [old disks](../old-disks.md).

**Symptom.** A and B acknowledge a revocation while C is down. Both return with earlier disks, B across a reboot. The group served again, without the revocation.

**Cause.** A's mark showed only that its disk was old, not what it had lost. One known old disk beside a rebooted one is an ordinary fault, which must heal.

**Fix.** The mark also holds each group's last committed entry. A stale replica stores it and reports it in proofs. If no voter's log reaches it, the group waits for `recover`. Followers now get each commit index at once, not with the next frame.

**Second fix.** The router that acknowledged a write is a witness outside both machines. It keeps each partition's last confirmed entry, with the recovery number, and sends it with every call.
A replica whose term jumps [exclude that entry](../two-histories.md), or that lacks it behind a barrier, stops like any second history, so all routers are then protected. A later recovery number cancels the entry.
Timestamps would not do: the restored partition's clock soon passes them. `ignore-acknowledged` is the injected defect, and its control is the test.

The rest is open, once those routers have restarted too:

- If both marks are gone, no fix is possible. Every byte that any node holds equals that after a power loss of A and B at the time of the copies, which must heal by itself. Only a witness outside both machines could tell, and that is a third acknowledgement of every write, so no write would succeed with a voter down.
- A machine that is rolled back with its memory has its mark rolled back too. To it and to a lagging voter, that equals a pause while the third voter died, which must heal as well.
- With one mark left, a write is not protected if its commit had not reached that node.

**Test.** `changelog.TestOldDiskWithMarkExposesOldDiskAfterReboot`.

**Cost.** One write to a tmpfs file for each rise of a commit index, and on a quiet link one more frame for each write. Neither was measured.

**Failed attempts.** Counting every rebooted voter as stale once one is known to be was rejected on paper. It covers the commit in flight, but stops a group for one old disk during any other reboot, although nothing is lost. The fault runs require that to heal.

# A write was not forwarded when only its own connection failed

**Found by** a model's reading of `dispatch/leader.go`, confirmed by a unit test.

**Symptom** Writes ended in 503 although the router reached the followers.

**Cause** A router forwarded only if the leader failed its probes, which use another connection.

**Fix** After a direct attempt with an unknown outcome, the next one goes through a follower.

**Test** `TestWriteIsForwardedIfOnlyItsConnectionFails`.

**Cost** One more hop for such a retry. Each call first waits for its direct attempt to fail.

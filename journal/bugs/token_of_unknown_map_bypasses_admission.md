# Each request with a token from an unknown map made four calls before admission

**Found by** a model-run reading, after [a flood of token checks](token_check_bypasses_admission.md).

**Symptom.** None was seen on a cluster. After a restore of the disks, every request with a lost token called the controller and polled all control replicas.

**Cause.** Each request waited for the token's map by itself.

**Fix.** Concurrent requests with one token share that wait.

**Test.** `auth.TestChecksOfATokenFromAnUnknownMapShareTheirCalls`.

**Cost.** A request that joins a wait late can get its 503 sooner than after 1.4 s.

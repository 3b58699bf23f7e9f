# A split, verification or cutover can return 503 after more than 10 s

**Found by** a model-run review of the API's promises.

**Symptom** The control group failed 11 s after a verification was sent, and the 503 came after 11.1 s.

**Cause** These requests have no timeout while a leader works on them. They run one at a time, and their duration grows with the data.

**No fix is possible.** Take a request that needs 20 s, and two runs that are equal for 15 s. In one, all nodes then fail. At 10 s the router has the same inputs in both, so it answers 503 in both or in neither.
In both, a long gate fails on a healthy cluster, which was [a bug](forwarded_gate_is_canceled.md). In neither, the 503 comes after 15 s. An early 202 would change what every client's cutover returns.

**Failed attempt** A timeout of 2 s on the wait for the gate's slot made the script pass, since its gates take only 5 s. But a healthy node with 400,000 documents then answered 7 of 30
concurrent verifications with 503, all of which succeed without the timeout, and a running gate still had no bound.

**Test** The expected failure `running_gate_fails_after_ten_seconds`. With the control group's majority paused before the request, 21 of 21 splits, verifications and cutovers got 503 within 8.1 s.

# A new token was unusable while the control group was down

**Found by** an intermittent failure of `TestTokensWorkWithoutTheControlGroup` in CI.

**Symptom** Two of three control voters died 2 ms after a creation had returned 201. The token got 503 until they returned.

**Cause** A creation returned once the leader had applied it, when only the leader and one follower needed to have the entry. No
surviving node then had the map, without which a router refuses the token. A revocation has no such window, since every partition commits it before it returns.

**Fix** Before it answers, the controller sends the map to each control member, and waits up to a second for them.
Only waiting until the nodes report the new version failed 4 of 10 runs: a member can answer calls and yet receive no log entries.
Accepting a signed token that is newer than the map was rejected: it would revive the tokens that restored disks lack.

**Test** The same test now delays the traffic from the two voters to the other nodes. It failed 6 of 6 runs without the fix.

**Cost** Each creation sends the whole map to three or five nodes, and takes a second while one of them is silent. If all nodes that
received the token are gone, it still gets 503.

# After slow round trips, /readyz took 6 s to report a cut-off router

**Found by** an independent model-run test of [the longer token check](slow_links_fail_token_checks.md), which caused it.

**Symptom** The first 503 came 6 s after all nodes had paused. The API promises 5 s.

**Cause** The check waited up to 3 s for a renewal, after the 3 s of the lease.

**Fix** `/readyz` waits 1.4 s again, whatever the round trips.

**Test** The script.

**Cost** With round trips of over 0.7 s, `/readyz` can fail on a router whose lease has expired, although its requests succeed.

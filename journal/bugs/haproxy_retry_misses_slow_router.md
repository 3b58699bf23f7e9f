# HAProxy refused a request although a slow router could serve it

**Found by** reading the configuration for [the last refusal during a flood](speed_check_removes_all_routers.md).

**Symptom** One router fails only the speed check, and the other refuses connections. A revocation that arrives before HAProxy has noticed that gets "No server is available".

**Cause** The fallback to the routers that are only slow was a rule of the frontend, which chooses the backend once. The retries of a request stayed in the backend that had no server left.

**Fix** Those routers are backup servers of that backend, and track the tolerant checks.

**Test** The script, with stub routers. That this caused the refusal during the flood is inferred: over 20 floods with the previous configuration did not repeat it.

**Cost** None found. A request to a slow router now keeps its timeout of 15 s instead of getting 2 hours.

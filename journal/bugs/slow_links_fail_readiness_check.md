# Over slow links, `/readyz` fails on an idle router whose searches succeed

**Found by** the model that [shortened that check's wait again](readyz_is_late_after_slow_period.md), as its cost.

**Symptom** With 500 ms of delay in each direction, `/readyz` fails once the router's lease has expired.

**Cause** It waits 1.4 s for a renewal, which takes two round trips.

**Fix** Open: tried and failed. With [a longer wait](slow_links_fail_token_checks.md), it reported a cut-off router after 6 s instead of the promised 5.

**Test** The script, an expected failure. Its control has a delay of 100 ms.

# Revocations fail while an overload of many routers lasts

**Found by** the model that [shortened such overloads](overload_outlasts_brief_pause.md), as a limit.

**Symptom** 24 routers and six nodes share one core, and get more requests than they can serve. Revocations that start over a second after a pause of all nodes fail.

**Cause** Not recorded.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control has a twentieth of the load.

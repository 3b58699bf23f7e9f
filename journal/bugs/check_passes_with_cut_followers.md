# `cluster --check` passed while two followers could not reach each other

**Found by** a model-run test of the fix for [lagging replicas](check_passes_before_catch_up.md).

**Symptom** With one link among three nodes cut, the third node led every group and the cluster was healthy, although stopping that node would stop them all.

**Cause** Health ignored the probes by which the leadership had moved there.

**Fix** A replica whose node fails to probe another running voter is `disconnected`.

**Test** `TestCutVoterIsListedUntilItAnswers` and `TestGroupIsHealthyOnlyWithAllVotersCaughtUp`.

**Cost** The check passes up to about 1 s later after a restart. A link that no group has used since it failed is not probed, so the check misses it.

# The console showed false messages

**Found by** an independent model-run test of the console in Chromium.

**Symptom** "Stop waiting" blamed the router. Dropping a rejected generation warned of a lost rollback. A cutover was offered during another rollout. An
existing name looked like a new build. One frozen node was an outage. A rollback target had always "kept up".

**Cause** Fixed texts, and an idle partition without a reachable leader counted as unavailable.

**Fix** Each text follows the state: the abort signal, `rollback_target_rejected`, the rollout, the status 201, the majority and the reported lag.

**Test** `console.TestConsoleShowsTrueState`.

**Cost** None.

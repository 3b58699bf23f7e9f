# A half-closed client was told that every node is unhealthy

**Found by** an independent model-run test of reports.

**Symptom** `GET /v1/cluster` was 200 with unhealthy nodes, and `/readyz` was 503.

**Cause** net/http cancels a request's context at the end of its input, and the survey took a canceled call for an unreachable node.

**Fix** Both handlers ignore the cancellation. They end within 1.5 s anyway.

**Test** `TestHealthReportsIgnoreCanceledRequestContext`.

**Cost** Other requests of such a client still get 503. A router cannot tell it from one that has gone, whose searches and gates must stop.

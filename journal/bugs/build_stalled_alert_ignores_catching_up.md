# No alert fired for a generation that never caught up

**Found by** a model-run reading of the alert rules, then reproduced with `promtool test rules`.

**Symptom** A generation could stay in `catching_up` without an alert.

**Cause** `GenswitchBuildStalled` selected only `building`, and `GenswitchGenerationLagging` only `ready` and `active`.

**Fix** `GenswitchBuildStalled` selects `catching_up` too.

**Test** "a build stalls if it never catches up" in `deploy/prometheus/alerts_test.yml`.

**Cost** Progress is constant in that state, so any catch-up of over 15 minutes fires the alert.

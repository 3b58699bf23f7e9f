# `TestFaultRunFollowsItsSchedule` runs beside fewer clusters than when it failed

**Found by** a model's review of the tests.

**Symptom** With 20 clusters on 8 cores, an edit was missing for 6 s. The suite was then [limited](../intermittent-tests.md) to one cluster for each core. The test's traffic, schedule and guards never changed.

**Failed attempt** Five copies under `taskset` on two cores restore that ratio. They passed 2 of 45 runs, on a machine with a load average of up to 500 from other work. One copy on two cores passed 5 of 5, in a quieter period.
No failure reported a violation: the load outlasted the schedule's 20 s, or a step timed out. Builds run at idle priority, and the open-loop traffic of five clusters leaves no idle time.

**Decision** The limit stays, in CI too. The former load came from whichever tests happened to overlap, so it was no repeatable workload. Stale answers under overload have
tests of their own, for [lagging generations](k10_rollback_to_stale_target.md) and [hot documents](stale_queries_index_same_tickets.md).

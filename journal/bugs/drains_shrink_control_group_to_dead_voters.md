# Two drains shrank the control group to one running voter

**Found by** the model-run test of the operator's tools.

**Symptom** In a cluster of six nodes with five control voters, two were down. Two others were drained within one placement round. The placement then had the two that were down
and one that ran. The group stayed `reconfiguring`, and the drained nodes stayed voters. Control requests still worked.

**Cause** With four nodes staying, the group shrinks to three, and the planner removed the draining voters first. The group's leader adopts no membership without a healthy majority,
and the planner takes no further step until it has.

**Fix** The planner removes a voter that is down instead of a running one that the majority of three needs. That one is then replaced by an ordinary move.

**Test** `drains_shrink_control_group_to_dead_voters`, `TestShrinkingControlGroupKeepsRunningMajority`.

**Cost** None. A drain still waits while no running node can take its replicas. Voters that fail between the planner's observation and the leader's change
can still leave such a placement, until one returns or is replaced (by reading).

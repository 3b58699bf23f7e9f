# The checker's own test found planted defects only by chance

**Found by** a CI run, in which `acknowledge-before-sync` lost no write.

**Symptom.** `TestCheckerDetectsPlantedDefect` failed now and then, and some passing runs took four minutes.

**Cause.** Each defect was exposed to random traffic. The log starts a file every 64 KiB in a chaos run and syncs the previous one even with the defect, so a power loss just after
that lost nothing. The test also ignored a run's failures, its timeout among them. By reading, the long runs restarted a node whose committed entries the old disk had contradicted; that was not traced.

**Fix.** Each defect has a script without traffic, which requires its own preconditions: an acknowledged write, no new log file, a commit by the old majority. The rules and the checker
are the same. Any failure of the run fails the test, and each script also runs without its defect, where it must have no violation.

**Test.** `chaos.TestCheckerDetectsPlantedDefect`.

**Cost.** The test no longer shows that the random traffic reaches each defect.

**Failed attempts.** Six earlier commits gave the defects more occasions, which only changed the odds.
The first script for `score-indexed-view` searched as a user with a membership, and stopped reaching the defect once such searches always took a new barrier.
The second sent a put before each of its 16 revocations, so a replica could index both together: it had 0 to 7 violations, and none in 2 of 48 runs. With all puts first, 48 runs had 14 to 16.

Repeated runs also showed a file that appeared in a stopped cluster's directory. Build workers inherited their node's fault plan and wrote its acknowledgement, which could also
let a test go on before the node had the plan. They no longer get it.

# A new controller had no estimate of a build's remaining time

**Found by** a model's review of weakened tests.

**Symptom** The console's test of progress had been reduced to one node, since a change of the control leader left a stalled build without an estimate.

**Cause** A controller knew only the rate that it had observed itself.

**Fix** Until a build from before its term advances, it takes the mean rate since the build's creation.

**Test** `control.TestNewControllerEstimatesARunningBuildAtOnce`. `TestLongBuildShowsProgressRateAndRemainingTime` has three nodes.

**Cost** That mean includes earlier pauses, so the estimate can be too long until the next progress.

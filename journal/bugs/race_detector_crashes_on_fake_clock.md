# The race detector crashes on a fake clock

**Found by** CI, which refused commit 0230392.

**Symptom.** `go test -race ./internal/node/changelog` ended with a segmentation fault. Its instruction pointer was in `__tsan::SlotLock`.

**Cause.** In Go 1.26, all timers of a `testing/synctest` bubble share one context of the race detector (`unlockAndRun` in runtime/time.go).
A goroutine that receives from an expired timer fires it on its own thread, so two threads can use that context at once: https://go.dev/issue/78156.

**Fix.** `fakeclock.RunTest` sets GOMAXPROCS to 1 while a bubble runs in a build with the race detector. The linter forbids other calls of `synctest.Test`.

**Test.** `TestConcurrentlyFiredTimersDoNotCrashRaceDetector`, with `-race`: 16 of 20 runs failed without the fix, four of them with the values
of r12 to r15 that CI printed, and none of 20 with it.

**Cost.** Those tests no longer run in parallel. The detector works from happens-before order, so it still finds races on one thread, and builds without it use all cores.

// Package fakeclock runs tests on the clock of testing/synctest.
package fakeclock

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest calls synctest.Test, with GOMAXPROCS at 1 in a build with the race detector. The test t must not be parallel.
//
// The timers of a bubble share one context of the race detector, which crashes the process if two threads fire timers at once:
// https://go.dev/issue/78156.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Setenv("GOMAXPROCS", "1") // Panics in a parallel test, in every build.
	if isRaceEnabled {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test) //nolint:forbidigo // The only permitted call.
}

package main

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// nodeTimerSlack is how late the kernel may end a node's sleeps. After each blocking system call, the
// Go runtime's monitor thread polls every 20 µs plus this slack. With the default of 50 µs, that is an
// eighth of a node's CPU time. journal/messaging.md has the figures.
const nodeTimerSlack = time.Millisecond

// Initialization runs on the main thread, whose parent-death signal an exec from another would lose.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		restartWithTimerSlack()
	}
}

// restartWithTimerSlack executes the program again, with the same process ID, unless it has
// nodeTimerSlack already. The monitor starts before main, and an unprivileged process can give another
// thread a slack only by inheritance. After a failure, the program continues as it is.
func restartWithTimerSlack() {
	hasSlack := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= nodeTimerSlack
	}
	executable, err := os.Executable()
	if err != nil || hasSlack() {
		return
	}
	// A real-time scheduling policy ignores the call without an error.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil && hasSlack() {
		_ = syscall.Exec(executable, os.Args, os.Environ())
	}
}

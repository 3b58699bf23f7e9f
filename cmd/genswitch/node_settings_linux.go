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

// mallocSettings bound glibc's heap, which holds Pebble's cache and memtables in a build with cgo. By default, each thread
// gets an arena that keeps its own peak size, freed memtables included.
var mallocSettings = map[string]string{"MALLOC_ARENA_MAX": "2", "MALLOC_MMAP_THRESHOLD_": "131072"}

// Initialization runs on the main thread, whose parent-death signal an exec from another would lose.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		restartWithNodeSettings()
	}
}

// restartWithNodeSettings executes the program again, with the same process ID, unless it has
// its settings already. Both malloc and the monitor start before main, and an unprivileged process can give another
// thread a slack only by inheritance. After a failure, the program continues as it is.
func restartWithNodeSettings() {
	isSlackChanged, isEnvironmentChanged := setTimerSlack(), addMallocSettings()
	if executable, err := os.Executable(); err == nil && (isSlackChanged || isEnvironmentChanged) {
		_ = syscall.Exec(executable, os.Args, os.Environ())
	}
}

func setTimerSlack() (isChanged bool) {
	hasSlack := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= nodeTimerSlack
	}
	// A real-time scheduling policy ignores the call without an error.
	return !hasSlack() && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil && hasSlack()
}

// addMallocSettings keeps the operator's values.
func addMallocSettings() (isChanged bool) {
	for name, value := range mallocSettings {
		if _, isSet := os.LookupEnv(name); !isSet && os.Setenv(name, value) == nil {
			isChanged = true
		}
	}
	return isChanged
}

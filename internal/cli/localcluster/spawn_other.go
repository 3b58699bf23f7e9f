//go:build !linux

package localcluster

import (
	"errors"
	"syscall"
)

// newProcessAttributes keeps a child in its parent's process group: without a parent-death signal,
// that is what lets a terminal stop it.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

func setThreadAffinity([]int) error { return errors.New("CPU affinity requires Linux") }

func waitUntilStopped(int) error { return nil }

package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes gives a child its own process group, so that a terminal's SIGINT reaches only
// the parent, and has the kernel kill it when the thread that started it ends.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setThreadAffinity restricts the calling thread, and the children that it starts, to cpus.
func setThreadAffinity(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(0, &set)
}

// waitUntilStopped also returns once the child process has exited.
func waitUntilStopped(pid int) error {
	for {
		switch err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); err {
		case unix.EINTR:
		case unix.ECHILD:
			return nil
		default:
			return err
		}
	}
}

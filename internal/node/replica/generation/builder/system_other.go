//go:build !linux

package builder

import (
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// getExecutable returns "" on failure, which StartWorker then reports.
func getExecutable() string {
	path, _ := os.Executable()
	return path
}

// newProcessAttributes has no parent-death signal to request: a worker ends at the end of its input.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

func lowerPriority(processID int, priority Priority) error {
	if priority == LowPriority {
		return unix.Setpriority(unix.PRIO_PROCESS, processID, lowPriorityNice)
	}
	return unix.Setpriority(unix.PRIO_PROCESS, processID, maxNice)
}

func requestHugePages() {}

func newCoreYielder() func() { return func() {} }

func growPipe(io.Closer) {}

func raiseOutOfMemoryScore() {}

func startWithTimerSlack(process *exec.Cmd) error { return process.Start() }

func startPinning(int) (stop func()) { return func() {} }

// GetCoreShare returns 0, since the other nodes of the machine are not known.
func GetCoreShare() int { return 0 }

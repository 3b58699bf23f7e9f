//go:build !linux

package builder

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// getExecutable returns "" on failure, which StartWorker then reports.
func getExecutable() string {
	path, _ := os.Executable()
	return path
}

func lowerPriority(priority Priority) error {
	if priority == LowPriority {
		return unix.Setpriority(unix.PRIO_PROCESS, 0, lowPriorityNice)
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, maxNice)
}

func requestHugePages() {}

func growPipe(io.Closer) {}

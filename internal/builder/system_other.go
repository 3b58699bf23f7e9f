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

func setIdlePriority() error { return unix.Setpriority(unix.PRIO_PROCESS, 0, 19) }

func requestHugePages() {}

func growPipe(io.Writer) {}

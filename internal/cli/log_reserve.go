package cli

import (
	"io"
	"os"

	"github.com/genswitch/genswitch/internal/load/diskspace"
)

// urgentLogReserveBytes holds the audit entries of about 500 urgent actions.
const urgentLogReserveBytes = 256 << 10

// reservingWriter writes an entry only if reserveBytes stay allocated behind it. On a full disk, it writes no part of the entry.
type reservingWriter struct {
	file         *os.File
	reserveBytes int
}

func (w reservingWriter) Write(data []byte) (int, error) {
	// A filesystem without preallocation has no reserve.
	if err := allocateAfterEnd(w.file, len(data)+w.reserveBytes); diskspace.IsFull(err) {
		return 0, err
	}
	return w.file.Write(data)
}

// newLogQueues returns one queue twice, unless reserveBytes is positive and output is a regular file. Only urgentQueue can then use the reserve.
func newLogQueues(output io.Writer, reserveBytes int) (queue, urgentQueue *logQueue) {
	if file, isFile := output.(*os.File); isFile && reserveBytes > 0 {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return &logQueue{output: reservingWriter{file, reserveBytes}}, &logQueue{output: reservingWriter{file, 0}}
		}
	}
	queue = &logQueue{output: output}
	return queue, queue
}

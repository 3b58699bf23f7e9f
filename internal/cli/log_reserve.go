package cli

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

// urgentLogReserveBytes holds the audit entries of about 500 urgent actions.
const urgentLogReserveBytes = 256 << 10

// logReserveInterval bounds how long a log without new entries lacks its reserve after a truncation or a full disk.
const logReserveInterval = time.Second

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

// maintainReserve allocates the reserve now, and then periodically until ctx ends. The next attempt follows a failed one.
func (w reservingWriter) maintainReserve(ctx context.Context) {
	_ = allocateAfterEnd(w.file, w.reserveBytes)
	go func() {
		for ctxtime.TrySleep(ctx, logReserveInterval) {
			_ = allocateAfterEnd(w.file, w.reserveBytes)
		}
	}()
}

// newLogQueues returns one queue twice, unless reserveBytes is positive and output is a regular file. Only urgentQueue can then use the reserve.
func newLogQueues(ctx context.Context, output io.Writer, reserveBytes int) (queue, urgentQueue *logQueue) {
	if file, isFile := output.(*os.File); isFile && reserveBytes > 0 {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			writer := reservingWriter{file, reserveBytes}
			writer.maintainReserve(ctx)
			return &logQueue{output: writer}, &logQueue{output: reservingWriter{file, 0}}
		}
	}
	queue = &logQueue{output: output}
	return queue, queue
}

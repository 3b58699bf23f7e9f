package cli

import (
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

type limitedDisk struct {
	freeBytes atomic.Int64
	content   atomic.Value
}

func (d *limitedDisk) Write(data []byte) (int, error) {
	count := min(len(data), int(d.freeBytes.Load()))
	previous, _ := d.content.Load().(string)
	d.content.Store(previous + string(data[:count]))
	if d.freeBytes.Add(-int64(count)); count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func TestLogEntriesOutlastFullDisk(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		disk := &limitedDisk{}
		disk.freeBytes.Store(3)
		writer, startTime := logWriter{&logQueue{output: disk, reportDropped: func(int) {}}, auditTimeout, maxQueuedAuditBytes}, time.Now()
		for _, entry := range []string{"first\n", "second\n"} {
			_, err := io.WriteString(writer, entry)
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
		_, err := io.WriteString(logWriter{writer.queue, auditTimeout, 1}, "dropped\n")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, "an action without an entry is refused")
		require.Zero(t, time.Since(startTime))
		disk.freeBytes.Store(100)
		time.Sleep(time.Second)
		require.Equal(t, "first\nsecond\n", disk.content.Load())
	})
}

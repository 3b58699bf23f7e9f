package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLogFileKeepsAReserveForUrgentEntries(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "router.log"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	if err := allocateAfterEnd(file, 1); err != nil {
		require.ErrorIs(t, err, unix.EOPNOTSUPP)
		t.Skip("the filesystem has no preallocation")
	}
	queue, urgentQueue := newLogQueues(t.Context(), file, urgentLogReserveBytes)
	hasReserve := func() bool {
		var status unix.Stat_t
		return unix.Stat(file.Name(), &status) == nil && status.Blocks*512 >= urgentLogReserveBytes
	}
	require.True(t, hasReserve(), "before the first entry")
	require.NoError(t, file.Truncate(0))
	require.Eventually(t, hasReserve, time.Minute, 10*time.Millisecond, "after a truncation")
	require.NoError(t, file.Truncate(0))
	require.NotSame(t, queue, urgentQueue)
	for _, output := range []io.Writer{queue.output, urgentQueue.output} {
		_, err = io.WriteString(output, "entry\n")
		require.NoError(t, err)
	}
	var status unix.Stat_t
	require.NoError(t, unix.Stat(file.Name(), &status))
	require.EqualValues(t, 2*len("entry\n"), status.Size)
	require.GreaterOrEqual(t, status.Blocks*512, int64(urgentLogReserveBytes))
}

package cli

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestBlockedLogOutputDelaysCallersOnce(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		reader, output := io.Pipe()
		droppedCounts := make(chan int, 1)
		queue := &logQueue{output: output, reportDropped: func(entryCount int) { droppedCounts <- entryCount }}
		startTime := time.Now()
		for _, entry := range []string{"a\n", "b\n", "c\n", "d\n"} {
			_, err := io.WriteString(logWriter{queue, logTimeout, 4}, entry)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
		require.Equal(t, logTimeout, time.Since(startTime))
		auditWriter := logWriter{queue, auditTimeout, 8}
		_, err := io.WriteString(auditWriter, "e\n")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		logs := make(chan []byte)
		go func() {
			content, _ := io.ReadAll(reader)
			logs <- content
		}()
		require.Equal(t, 2, <-droppedCounts)
		_, err = io.WriteString(auditWriter, "f\n")
		require.NoError(t, err)
		require.NoError(t, output.Close())
		require.Equal(t, "a\nb\ne\nf\n", string(<-logs))
	})
}

package pressure

import (
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYieldingWriterLetsReadyReadersRunOnTheOnlyProcessor(t *testing.T) {
	const requestCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	var readCount atomic.Int64
	closed := make(chan error)
	go func() {
		for err := error(nil); err == nil; readCount.Add(1) {
			_, err = reader.Read(make([]byte, requestCount))
		}
		closed <- reader.Close()
	}()
	output, chunk := NewYieldingWriter(io.Discard), make([]byte, bytesPerPoll)
	for range requestCount {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		for range 3 {
			_, err = output.Write(chunk)
			require.NoError(t, err)
		}
	}
	// Requests that wait for the same poll share a read.
	actualCount := readCount.Load()
	require.NoError(t, writer.Close())
	require.NoError(t, <-closed)
	require.Greater(t, actualCount, int64(requestCount/2))
}

package removal

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestRetriesEndOnceTheFileIsGoneOrTheRetrierStops(t *testing.T) {
	for thirdResult, expectedCount := range map[error]int64{nil: 3, fs.ErrNotExist: 3, syscall.EIO: 10} {
		fakeclock.RunTest(t, func(t *testing.T) {
			var retrier Retrier
			var retryCount atomic.Int64
			retrier.RetryOnError(syscall.EIO, func() error {
				if retryCount.Add(1) == 3 {
					return thirdResult
				}
				return syscall.EIO
			})
			time.Sleep(10*retryInterval + retryInterval/2)
			retrier.StopRetries()
			time.Sleep(time.Minute)
			require.Equal(t, expectedCount, retryCount.Load())
		})
	}
}

package transport

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// BenchmarkCall reports the CPU time of both ends for a call with 1 KB in each direction. With a pause, each message travels alone.
func BenchmarkCall(b *testing.B) {
	credentials := createTestCredentials(b)
	_, address, _ := startBlockingServer(b, credentials, ":0")
	pool, request := NewPool(credentials), &pb.SearchRequest{Query: strings.Repeat("x", 1000)}
	defer pool.Close()
	for _, load := range []struct {
		callerCount int
		pause       time.Duration
	}{{1, time.Millisecond}, {32, 0}} {
		for name, dial := range map[string]func(Target, Traffic) (grpc.ClientConnInterface, error){"link": pool.DialMultiplexed, "grpc": pool.DialTraffic} {
			connection, err := dial(Target{Address: address}, InteractiveTraffic)
			require.NoError(b, err)
			b.Run(fmt.Sprintf("%s/callers=%d/pause=%s", name, load.callerCount, load.pause), func(b *testing.B) {
				var start, end unix.Timespec
				var callers sync.WaitGroup
				require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &start))
				for range load.callerCount {
					callers.Go(func() {
						for range b.N / load.callerCount {
							_, err := pb.NewQueryClient(connection).Search(b.Context(), request)
							assert.NoError(b, err)
							time.Sleep(load.pause)
						}
					})
				}
				callers.Wait()
				require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &end))
				b.ReportMetric(float64(end.Nano()-start.Nano())/1e3/float64(b.N), "CPU-us/op")
			})
		}
	}
}

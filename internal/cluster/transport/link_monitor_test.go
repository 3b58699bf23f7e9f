package transport

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// delayedConnection waits for getDelay before it writes each KiB.
type delayedConnection struct {
	net.Conn
	ctx      context.Context
	getDelay func() time.Duration
}

func (c delayedConnection) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 1<<10) {
		ctxtime.TrySleep(c.ctx, c.getDelay())
		if _, err := c.Conn.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestLinkIsReplacedOnlyIfItIsSilentWhileNewConnectionWorks(t *testing.T) {
	for name, test := range map[string]struct {
		firstDelay, laterDelay time.Duration
		queryBytes             int
		isReplaced             bool
	}{
		"a stalled connection": {firstDelay: time.Minute, queryBytes: 1, isReplaced: true},
		"a paused peer":        {firstDelay: 7 * time.Second, laterDelay: 7 * time.Second, queryBytes: 1},
		"a slow uplink":        {firstDelay: 200 * time.Millisecond, queryBytes: 100 << 10},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			credentials, listener := createTestCredentials(t), bufconn.Listen(1<<20)
			server := NewServer(credentials)
			pb.RegisterQueryServer(server, echoServer{})
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			var isImpaired, hasDialed atomic.Bool
			pool := NewPoolWithDialer(credentials, func(ctx context.Context, _ string) (net.Conn, error) {
				delays := map[bool]time.Duration{true: test.firstDelay}
				if hasDialed.Swap(true) {
					delays[true] = test.laterDelay
				}
				connection, err := listener.DialContext(ctx)
				return delayedConnection{connection, t.Context(), func() time.Duration { return delays[isImpaired.Load()] }}, err
			})
			t.Cleanup(pool.Close)
			connection, err := pool.DialMultiplexed(Target{Address: "server.invalid:1"}, InteractiveTraffic)
			require.NoError(t, err)
			search := func() error {
				_, err := pb.NewQueryClient(connection).Search(t.Context(), &pb.SearchRequest{Query: strings.Repeat("x", test.queryBytes)})
				return err
			}
			require.NoError(t, search(), name)
			isImpaired.Store(true)
			if start := time.Now(); test.isReplaced {
				require.ErrorContains(t, search(), errLinkStalled.Error(), name)
				require.Less(t, time.Since(start), 4*time.Second, name)
			}
			require.NoError(t, search(), name)
		})
	}
}

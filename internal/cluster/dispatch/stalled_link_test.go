package dispatch

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// stallingConnection discards what is written to it while isStalled is set.
type stallingConnection struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *stallingConnection) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestWriteIsForwardedIfOnlyItsConnectionStalls(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		f := startFixtureWithForwarding(t, true)
		var firstConnection atomic.Pointer[stallingConnection]
		f.pool = f.network.NewWrappedPool(func(connection net.Conn) net.Conn {
			wrapped := &stallingConnection{Conn: connection}
			firstConnection.CompareAndSwap(nil, wrapped)
			return wrapped
		})
		f.expectReply(f.callWrite, 1)
		firstConnection.Load().isStalled.Store(true)
		for range 3 {
			f.expectReply(f.callWrite, 1)
		}
	})
}

func TestSlowCallOnWorkingConnectionIsNotRepeated(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		f := startFixtureWithForwarding(t, true)
		_, err := f.callControl()
		require.NoError(t, err)
		require.EqualValues(t, 1, f.nodes[1].callCount.Load())
	})
}

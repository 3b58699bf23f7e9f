package client

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/resolvertest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestLookupMayOutlastConnectTimeout(t *testing.T) {
	t.Parallel()
	_, err := routerDialer{resolvertest.NewSlowResolver(connectTimeout + time.Second)}.dialAddress(t.Context(), "tcp", "router.invalid:1")
	require.ErrorContains(t, err, resolvertest.FailureMessage)
	require.True(t, isDialError(err))
}

func TestSilentAddressDelaysNextByFallbackDelay(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		expected, _ := net.Pipe()
		dialMock := func(ctx context.Context, address net.IPAddr) (net.Conn, error) {
			switch address.Zone {
			case "working":
				return expected, nil
			case "silent":
				<-ctx.Done()
			}
			return nil, syscall.ECONNREFUSED
		}
		startTime := time.Now()
		connection, err := dialFirst(t.Context(), []net.IPAddr{{Zone: "silent"}, {}, {Zone: "working"}}, dialMock)
		require.NoError(t, err)
		require.Same(t, expected, connection)
		_, err = dialFirst(t.Context(), []net.IPAddr{{}, {}}, dialMock)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Equal(t, fallbackDelay, time.Since(startTime))
	})
}

package shedding

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// floodedListener always has a new connection.
type floodedListener struct {
	net.Listener
	PlainListener
}

func (floodedListener) Accept() (net.Conn, error) { return &net.TCPConn{}, nil }

func TestBurstOfConnectionsWaitsForAPollThatHasNotRun(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := &Shedder{listener: floodedListener{}, closed: make(chan struct{}), accepted: make(chan acceptResult, 10*maxConnectionBurst), connectionBursts: make(chan struct{}, 1)}
		defer close(s.closed)
		go s.forwardNewConnections()
		synctest.Wait()
		require.Equal(t, maxConnectionBurst, len(s.accepted))
		require.Len(t, s.connectionBursts, 1)
	})
}

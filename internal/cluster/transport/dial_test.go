package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/resolvertest"
)

func TestDialWaitsForSlowLookup(t *testing.T) {
	t.Parallel()
	dialer := tcpDialer
	dialer.Resolver = resolvertest.NewSlowResolver(4 * time.Second)
	_, err := dialer.DialContext(t.Context(), "tcp", "node.invalid:1")
	require.ErrorContains(t, err, resolvertest.FailureMessage)
}

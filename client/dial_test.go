package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/resolvertest"
)

func TestLookupMayOutlastConnectTimeout(t *testing.T) {
	t.Parallel()
	_, err := routerDialer{resolvertest.NewSlowResolver(connectTimeout + time.Second)}.dialAddress(t.Context(), "tcp", "router.invalid:1")
	require.ErrorContains(t, err, resolvertest.FailureMessage)
	require.True(t, isDialError(err))
}

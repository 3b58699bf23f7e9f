package transport

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestAddressWithZoneIsDialed(t *testing.T) {
	const address = "[::1%lo]:7710"
	pool := NewPoolWithDialer(&Credentials{}, func(_ context.Context, address string) (net.Conn, error) {
		return nil, fmt.Errorf("dialed %s", address)
	})
	defer pool.Close()
	connection, err := pool.Dial(Target{Address: address})
	require.NoError(t, err)
	_, err = pb.NewNodeClient(connection).WatchMap(t.Context(), &pb.WatchMapRequest{})
	require.ErrorContains(t, err, "dialed "+address)
}

package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestSilentPeerDelaysNoOther(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		config := Config{NodeID: 1, DialNode: func(changelog.NodeID, transport.Traffic) (grpc.ClientConnInterface, error) {
			return new(grpc.ClientConn), nil
		}}
		var callCount atomic.Int32
		var silentErr error
		err := config.callPeers(t.Context(), &clustermap.Partition{Replicas: []clustermap.Node{{ID: 1}, {ID: 2}, {ID: 3}}}, func(ctx context.Context, _ pb.PeerStoreClient) error {
			if callCount.Add(1) > 1 {
				return nil
			}
			<-ctx.Done()
			silentErr = ctx.Err()
			return silentErr
		})
		require.NoError(t, err)
		require.ErrorIs(t, silentErr, context.Canceled)
	})
}

// failingConnection answers every call with err.
type failingConnection struct {
	grpc.ClientConnInterface
	err error
}

func (c failingConnection) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return c.err
}

func TestTextHasNoIntactCopyOnlyIfEveryHolderSaysSo(t *testing.T) {
	for _, test := range []struct {
		name          string
		silentNode    changelog.NodeID
		targetAddress string
		expected      bool
	}{
		{"all answer", 0, "d", true},
		{"silent voter", 3, "d", false},
		{"silent new replica", 4, "d", false},
		{"replaced disk", 3, "c", true},
	} {
		config := Config{NodeID: 1, DialNode: func(node changelog.NodeID, _ transport.Traffic) (grpc.ClientConnInterface, error) {
			if node == test.silentNode {
				return failingConnection{err: context.DeadlineExceeded}, nil
			}
			return failingConnection{err: apierror.New(apierror.NotFound, "no text")}, nil
		}}
		_, err := config.fetchTextOfPartition(&clustermap.Partition{
			Replicas:    []clustermap.Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c"}},
			MoveTargets: []clustermap.Node{{ID: 4, Address: test.targetAddress}},
		}, nil)
		require.Error(t, err, test.name)
		require.Equal(t, test.expected, errors.Is(err, store.ErrNoIntactCopy), test.name)
	}
}

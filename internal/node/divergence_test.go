package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// applyWithoutRecord changes a register of a stopped node, but not its digest.
func (n *testNode) applyWithoutRecord(id keyspace.PartitionID, operation *pb.Operation) {
	opened, err := store.Open(store.Config{
		FS: vfs.Default, Directory: filepath.Join(n.DataDirectory, stateName, replicasName, "store"),
		Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { n.t.Error(err) },
	})
	require.NoError(n.t, err)
	defer func() { require.NoError(n.t, opened.Close()) }()
	stored, _, err := opened.GetPartition(id)
	require.NoError(n.t, err)
	batch := opened.NewBatch(id)
	defer func() { require.NoError(n.t, batch.Close()) }()
	batch.RecordVersion = store.RecordFormatVersion
	_, err = batch.ApplyOperation(operation, 1)
	require.NoError(n.t, err)
	require.NoError(n.t, batch.Commit(stored))
	require.NoError(n.t, opened.Sync())
}

func TestLeaderDoesNotAnswerTheWriteAtWhichItDiverges(t *testing.T) {
	// A leader stops waiting for the other voters after twice this time.
	const minUnconfirmedDuration = 400 * time.Millisecond
	c := startCluster(t, 3)
	home := c.getHomePartition().ID
	for i, node := range c.nodes {
		node.stopNode()
		node.applyWithoutRecord(home, storetest.NewMembership(testOrg, "agents", "user:ann", int64(10+i), false))
		node.startNode()
		c.waitUntilHealthy(0)
	}
	c.checkReplicas()
	start := time.Now()
	for _, node := range c.nodes {
		c.waitUntil(func() error { return c.readMemberships(node.Listen) })
	}
	request := &pb.WriteRequest{PartitionId: uint32(home), Operations: []*pb.Operation{
		storetest.NewMembership(testOrg, "agents", "user:ann", 1, true),
	}}
	isAnswered, err := dispatch.CallLeader(t.Context(), c.dispatcher, home, transport.InteractiveTraffic,
		func(ctx context.Context, client pb.DataClient) (bool, error) {
			_, err := client.Write(ctx, request)
			if err != nil && apierror.Convert(err).Code == apierror.Unavailable {
				return false, nil
			}
			return true, err
		})
	if err == nil && isAnswered {
		require.Greater(t, time.Since(start), minUnconfirmedDuration)
	}
}

package auth

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const testNodeCount = 24

type revisionServer struct {
	pb.UnimplementedDataServer
	isSilent  bool
	callCount atomic.Int64
}

func (s *revisionServer) GetRevision(ctx context.Context, _ *pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
	if s.callCount.Add(1); s.isSilent {
		<-ctx.Done()
	}
	return &pb.GetRevisionResponse{}, ctx.Err()
}

// startNodes returns a function that reads a revision through a new Dispatcher. Each node has one partition, and refuses connections unless its index is below liveCount.
func startNodes(t *testing.T, server *revisionServer, liveCount int) (readRevision func(timeout time.Duration) error) {
	network, isDead := transporttest.NewNetwork(t), map[string]bool{}
	encoded := &pb.ClusterMap{Control: &pb.Placement{NodeIds: []uint64{1}}}
	for i := range uint64(testNodeCount) {
		address := network.StartServer(func(registrar grpc.ServiceRegistrar) { pb.RegisterDataServer(registrar, server) })
		isDead[address], encoded.Nodes = int(i) >= liveCount, append(encoded.Nodes, &pb.NodeInfo{Id: i + 1, Address: address})
		keys := keyspace.Range{First: keyspace.Key{OrgHash: i}, Last: keyspace.Key{OrgHash: i, DocumentHash: math.MaxUint64}}
		encoded.Partitions = append(encoded.Partitions, &pb.PartitionInfo{Id: uint32(i + 1), Range: keys.Encode(), Placement: &pb.Placement{NodeIds: []uint64{i + 1}}})
	}
	encoded.Partitions[testNodeCount-1].Range.Last = keyspace.FullRange.Last.Encode()
	current, err := clustermap.Decode(encoded)
	require.NoError(t, err)
	a := &Authorizer{dispatcher: dispatch.New(network.NewPartitionedPool(func(address string) bool { return isDead[address] }), func() *clustermap.Map { return current })}
	t.Cleanup(a.dispatcher.Close)
	return func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := a.readAnyRevision(ctx, current)
		return err
	}
}

func TestOneRenewalFindsTheOnlyLivePartition(t *testing.T) {
	// Each renewal starts at a random partition.
	for range 10 {
		fakeclock.RunTest(t, func(t *testing.T) { require.NoError(t, startNodes(t, &revisionServer{}, 1)(access.LeaseDuration)) })
	}
}

func TestRenewalsOfSilentPartitionsAddFewCalls(t *testing.T) {
	const renewalCount = 40
	fakeclock.RunTest(t, func(t *testing.T) {
		server := &revisionServer{isSilent: true}
		readRevision := startNodes(t, server, testNodeCount)
		for range renewalCount {
			require.Error(t, readRevision(time.Second))
		}
		require.Less(t, server.callCount.Load(), int64(renewalCount*maxAskedPartitionCount*2/3))
	})
}

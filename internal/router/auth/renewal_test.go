package auth

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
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
	pb.UnimplementedControlServer
	isSilent  bool
	callCount atomic.Int64
}

func (s *revisionServer) GetRevision(ctx context.Context, _ *pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
	if s.callCount.Add(1); s.isSilent {
		<-ctx.Done()
	}
	return &pb.GetRevisionResponse{}, ctx.Err()
}

func (s *revisionServer) GetSequence(context.Context, *pb.GetSequenceRequest) (*pb.GetSequenceResponse, error) {
	s.callCount.Add(1)
	time.Sleep(time.Millisecond)
	return &pb.GetSequenceResponse{}, nil
}

// startNodes returns an Authorizer of nodes that have one partition each, and refuse connections unless their index is below liveCount.
func startNodes(t *testing.T, server *revisionServer, liveCount int) *Authorizer {
	network, isDead := transporttest.NewNetwork(t), map[string]bool{}
	encoded := &pb.ClusterMap{Version: 1, Control: &pb.Placement{NodeIds: []uint64{1}}}
	for i := range uint64(testNodeCount) {
		address := network.StartServer(func(registrar grpc.ServiceRegistrar) {
			pb.RegisterDataServer(registrar, server)
			pb.RegisterControlServer(registrar, server)
		})
		isDead[address], encoded.Nodes = int(i) >= liveCount, append(encoded.Nodes, &pb.NodeInfo{Id: i + 1, Address: address})
		keys := keyspace.Range{First: keyspace.Key{OrgHash: i}, Last: keyspace.Key{OrgHash: i, DocumentHash: math.MaxUint64}}
		encoded.Partitions = append(encoded.Partitions, &pb.PartitionInfo{Id: uint32(i + 1), Range: keys.Encode(), Placement: &pb.Placement{NodeIds: []uint64{i + 1}}})
	}
	encoded.Partitions[testNodeCount-1].Range.Last = keyspace.FullRange.Last.Encode()
	pool := network.NewPartitionedPool(func(address string) bool { return isDead[address] })
	watcher := clustermap.NewWatcher(pool, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, watcher.OfferMap(encoded))
	a := NewAuthorizer(network.GetCredentials(), pool, watcher, dispatch.New(pool, watcher.GetMap))
	t.Cleanup(a.dispatcher.Close)
	return a
}

func confirmWithin(t *testing.T, a *Authorizer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := a.confirmRegistry(ctx)
	return err
}

func TestOneRenewalFindsTheOnlyLivePartition(t *testing.T) {
	// Each renewal starts at a random partition.
	for range 10 {
		fakeclock.RunTest(t, func(t *testing.T) {
			require.NoError(t, confirmWithin(t, startNodes(t, &revisionServer{}, 1), access.LeaseDuration))
		})
	}
}

func TestRenewalsOfSilentPartitionsAddFewCalls(t *testing.T) {
	const renewalCount = 40
	fakeclock.RunTest(t, func(t *testing.T) {
		server := &revisionServer{isSilent: true}
		a := startNodes(t, server, testNodeCount)
		for range renewalCount {
			require.Error(t, confirmWithin(t, a, time.Second))
		}
		require.Less(t, server.callCount.Load(), int64(renewalCount*maxAskedPartitionCount*2/3))
	})
}

func TestChecksOfATokenFromAnUnknownMapShareTheirCalls(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		server := &revisionServer{}
		a := startNodes(t, server, testNodeCount)
		var checks sync.WaitGroup
		for range 100 {
			checks.Go(func() {
				if _, err := a.checkRegistry(t.Context(), &pb.TokenClaims{Id: "lost", MapVersion: 2}, nil); !apierror.HasCode(err, apierror.Unauthenticated) {
					t.Errorf("error is %v, expected unauthenticated", err)
				}
			})
		}
		checks.Wait()
		require.EqualValues(t, 1, server.callCount.Load())
	})
}

package control

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// fakeLog is a control group of one replica, whose term the test advances.
type fakeLog struct {
	mutex sync.Mutex
	state *StateMachine
	term  atomic.Uint64
	// beforeApply, if set, runs between the commit of a command and its apply.
	beforeApply func(data []byte)
}

func (l *fakeLog) Propose(_ context.Context, data []byte, _ changelog.Class) (any, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.beforeApply != nil {
		l.beforeApply(data)
	}
	results, err := l.state.Apply([]changelog.Entry{{Index: l.state.GetAppliedIndex() + 1, Data: data}})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

func (l *fakeLog) WaitForReadBarrier(ctx context.Context) error { return ctx.Err() }

func (l *fakeLog) GetStatus() changelog.GroupStatus {
	return changelog.GroupStatus{IsLeader: true, Term: l.term.Load()}
}

// fakePartition is the replicated state that all fake nodes share.
type fakePartition struct {
	keys          *pb.KeyRange
	configuration *pb.Configuration
	clock         uint64
	lacksMajority bool
}

// fakeWorld is what the fake nodes report. Tests change it through fixture.changeWorld.
type fakeWorld struct {
	partitions      map[uint32]*fakePartition
	silentNodes     map[uint64]bool
	unbuiltNodes    map[uint64]bool
	lagSeconds      float64
	diskBuildBytes  uint64
	statusCallCount int
	// sampledDiskBytes is the result of EstimateBuild, which fails if it is 0.
	sampledDiskBytes uint64
	// deadDocumentCounts holds the dead documents of every replica by generation ID.
	deadDocumentCounts map[uint64]uint64
	// readStallMilliseconds holds that field of DescribeNode by node ID.
	readStallMilliseconds map[uint64]uint64
	// verifyErrors holds the error of Verify by node ID.
	verifyErrors map[uint64]error
	// onVerify runs without the fixture's mutex, and may modify the passing response.
	onVerify func(ctx context.Context, nodeID uint64, request *pb.VerifyRequest, response *pb.VerifyResponse)
}

type fakeNode struct {
	pb.UnimplementedDataServer
	pb.UnimplementedNodeServer
	pb.UnimplementedSegmentsServer
	id uint64
	f  *fixture
}

// accessWorld blocks like a paused process while the node is silent.
func (n *fakeNode) accessWorld(ctx context.Context, access func(*fakeWorld)) error {
	var isSilent bool
	n.f.changeWorld(func(world *fakeWorld) {
		if isSilent = world.silentNodes[n.id]; !isSilent {
			access(world)
		}
	})
	if isSilent {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n *fakeNode) DescribeNode(ctx context.Context, _ *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	// Node 1 leads every partition.
	response := &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: n.id}, Groups: []*pb.GroupInfo{{LeaderNodeId: 1}}}
	return response, n.accessWorld(ctx, func(world *fakeWorld) { response.ReadStallMilliseconds = world.readStallMilliseconds[n.id] })
}

func (n *fakeNode) Append(ctx context.Context, request *pb.AppendRequest) (response *pb.AppendResponse, err error) {
	err = n.accessWorld(ctx, func(world *fakeWorld) {
		partition := world.partitions[request.PartitionId]
		if partition.lacksMajority || n.id != 1 {
			return
		}
		if partition.keys == nil {
			partition.keys = request.InitialRange
		}
		if request.Configuration.GetRevision() > partition.configuration.GetRevision() {
			clusterVersion := max(request.Configuration.ClusterVersion, partition.configuration.GetClusterVersion())
			partition.configuration = request.Configuration.CloneVT()
			partition.configuration.ClusterVersion = clusterVersion
		}
		partition.clock = max(partition.clock+1, request.CloseTimestamp)
		response = &pb.AppendResponse{Range: partition.keys, Timestamp: partition.clock, ConfigurationRevision: partition.configuration.Revision}
		response.ClusterVersion = partition.configuration.ClusterVersion
	})
	if response == nil && err == nil {
		err = &apierror.Error{Code: apierror.NotLeader, LeaderNodeID: 1}
	}
	return response, err
}

func (n *fakeNode) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	response := &pb.GetStatusResponse{}
	return response, n.accessWorld(ctx, func(world *fakeWorld) {
		world.statusCallCount++
		response.DiskBuildBytes = world.diskBuildBytes
		for id, partition := range world.partitions {
			replica := &pb.ReplicaStatus{PartitionId: id, Range: partition.keys, Clock: partition.clock, TextBytes: 1000, ConfigurationRevision: partition.configuration.GetRevision()}
			for _, generation := range partition.configuration.GetGenerations() {
				replica.Generations = append(replica.Generations, &pb.GenerationStatus{
					GenerationId: generation.Id, Built: !world.unbuiltNodes[n.id], LagSeconds: world.lagSeconds, SegmentDocumentCount: world.deadDocumentCounts[generation.Id],
				})
			}
			response.Replicas = append(response.Replicas, replica)
		}
	})
}

func (n *fakeNode) Verify(ctx context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	response := &pb.VerifyResponse{}
	var onVerify func(context.Context, uint64, *pb.VerifyRequest, *pb.VerifyResponse)
	var verifyErr error
	err := n.accessWorld(ctx, func(world *fakeWorld) {
		response.Range, onVerify, verifyErr = world.partitions[request.PartitionId].keys, world.onVerify, world.verifyErrors[n.id]
	})
	if onVerify != nil {
		onVerify(ctx, n.id, request, response)
	}
	return response, cmp.Or(err, verifyErr)
}

// fixture is a real Service over three fake nodes, 1 to 3, that hold two partitions.
type fixture struct {
	*Service
	t   *testing.T
	log *fakeLog

	mutex sync.Mutex
	world fakeWorld
}

// runWithFixture runs test on a fake clock, which advances only while every goroutine waits.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	fakeclock.RunTest(t, func(t *testing.T) { test(t, startFixture(t)) })
}

func startFixture(t *testing.T) *fixture { return startFixtureWithPartitions(t, 2) }

func startFixtureWithPartitions(t *testing.T, partitionCount int) *fixture {
	f := &fixture{t: t, log: &fakeLog{}, world: fakeWorld{
		partitions:  map[uint32]*fakePartition{},
		silentNodes: map[uint64]bool{}, unbuiltNodes: map[uint64]bool{}, diskBuildBytes: 1000,
	}}
	for id := range uint32(partitionCount) {
		f.world.partitions[id+1] = &fakePartition{}
	}
	network := transporttest.NewNetwork(t)
	var nodes []*pb.NodeInfo
	for id := uint64(1); id <= 3; id++ {
		node := &fakeNode{id: id, f: f}
		nodes = append(nodes, &pb.NodeInfo{Id: id, Address: network.StartServer(func(server grpc.ServiceRegistrar) {
			pb.RegisterDataServer(server, node)
			pb.RegisterNodeServer(server, node)
			pb.RegisterSegmentsServer(server, node)
			pb.RegisterBatchServer(server, NewBatchServer(node))
		})})
	}
	config := Config{GetLog: func() Log { return f.log }, Pool: network.NewPool(), Logger: slog.New(slog.DiscardHandler)}
	config.Watcher = clustermap.NewWatcher(config.Pool, nil, config.Logger)
	config.Dispatcher = dispatch.New(config.Pool, config.Watcher.GetMap)
	t.Cleanup(config.Dispatcher.Close)
	first, err := BuildFirstMap(nodes, Layout{PartitionCount: partitionCount})
	require.NoError(t, err)
	require.NoError(t, config.Watcher.OfferMap(first))
	config.State, err = OpenStateMachine(vfs.NewMem(), "/control", config.Watcher.OfferMap)
	require.NoError(t, err)
	f.log.state, f.Service = config.State, NewService(config)

	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(running.Wait)
	f.waitForState("g1", stateActive)
	return f
}

func (f *fixture) changeWorld(change func(*fakeWorld)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change(&f.world)
}

func (f *fixture) getConfiguration(partitionID uint32) (configuration *pb.Configuration) {
	f.changeWorld(func(world *fakeWorld) { configuration = world.partitions[partitionID].configuration })
	return configuration
}

func (f *fixture) getState(name string) string {
	// An error, such as a change of term, reads as no state.
	info, _ := f.GetGeneration(f.t.Context(), &pb.GetGenerationRequest{Name: name})
	return info.GetState()
}

func (f *fixture) waitForState(name, state string) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); f.getState(name) != state; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("generation %s is %q, expected %s", name, f.getState(name), state)
		}
	}
}

// expectSteadyState spans several rounds of runReadiness.
func (f *fixture) expectSteadyState(name, expected string) {
	f.t.Helper()
	time.Sleep(4 * readinessInterval)
	if actual := f.getState(name); actual != expected {
		f.t.Fatalf("generation %s is %q, expected %s", name, actual, expected)
	}
}

func (f *fixture) createGeneration(name string, paused bool) (*pb.CreateGenerationResponse, error) {
	return f.CreateGeneration(f.t.Context(), &pb.CreateGenerationRequest{Name: name, Scheme: []byte(analysis.BenchmarkSchemeJSON), Paused: paused})
}

func (f *fixture) createReadyGeneration(name string) {
	f.t.Helper()
	_, err := f.createGeneration(name, false)
	require.NoError(f.t, err)
	f.waitForState(name, stateReady)
}

func (f *fixture) getGenerationID(name string) uint64 {
	generation, err := findGeneration(f.log.state.getMap().Configuration, name)
	require.NoError(f.t, err)
	return generation.Id
}

func (f *fixture) cutOver(name string, ifEpoch *uint64) (*pb.RouteInfo, error) {
	response, err := f.Cutover(f.t.Context(), &pb.CutoverRequest{Name: name, IfEpoch: ifEpoch})
	if response.GetFailedGate() != nil {
		return nil, apierror.New(apierror.GateFailed, "%v", response.FailedGate)
	}
	return response.GetRoute(), err
}

func (f *fixture) rollBack(from string, ifEpoch *uint64) (*pb.RouteInfo, error) {
	return f.Rollback(f.t.Context(), &pb.RollbackRequest{From: from, IfEpoch: ifEpoch})
}

func (f *fixture) setPaused(name string, paused bool) (*pb.GenerationInfo, error) {
	return f.SetGenerationPaused(f.t.Context(), &pb.SetGenerationPausedRequest{Name: name, Paused: paused})
}

func (f *fixture) dropGeneration(name string, force bool) (*pb.DropGenerationResponse, error) {
	return f.DropGeneration(f.t.Context(), &pb.DropGenerationRequest{Name: name, Force: force})
}

// expectRoute returns a function that checks the results of a call.
func (f *fixture) expectRoute(active, previous string, epoch uint64, pending ...uint32) func(*pb.RouteInfo, error) {
	return func(actual *pb.RouteInfo, err error) {
		f.t.Helper()
		if expected := (&pb.RouteInfo{Active: active, Previous: previous, RollbackTarget: previous, Epoch: epoch, PendingPartitions: pending}); err != nil || !actual.EqualVT(expected) {
			f.t.Fatalf("route is %v (error %v), expected %v", actual, err, expected)
		}
	}
}

// expectCode returns a function that checks the results of a call. An empty code means success.
func (f *fixture) expectCode(code apierror.Code) func(any, error) {
	return func(_ any, err error) {
		f.t.Helper()
		if (err != nil || code != "") && !apierror.HasCode(err, code) {
			f.t.Fatalf("error is %v, expected code %q", err, code)
		}
	}
}

package clustermap

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/grpc"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
)

const testClusterID = 7

// buildTestMap returns two partitions that meet inside the organization with hash 5.
func buildTestMap(version uint64, addresses ...string) *pb.ClusterMap {
	boundary, placement := keyspace.Key{OrgHash: 5, DocumentHash: 100}, &pb.Placement{}
	encoded := &pb.ClusterMap{ClusterId: testClusterID, Version: version, Control: placement, Partitions: []*pb.PartitionInfo{
		{Id: 1, Range: keyspace.Range{Last: boundary}.Encode(), Placement: placement},
		{Id: 2, Range: keyspace.Range{First: boundary.GetNext(), Last: keyspace.FullRange.Last}.Encode(), Placement: placement},
	}}
	for i, address := range addresses {
		encoded.Nodes = append(encoded.Nodes, &pb.NodeInfo{Id: uint64(i + 1), Address: address})
		placement.NodeIds = append(placement.NodeIds, uint64(i+1))
	}
	return encoded
}

func TestFindPartitions(t *testing.T) {
	m, err := Decode(buildTestMap(1, "a"))
	if err != nil {
		t.Fatal(err)
	}
	for orgHash, expected := range map[uint64][]*Partition{0: m.Partitions[:1], 5: m.Partitions, 6: m.Partitions[1:], math.MaxUint64: m.Partitions[1:]} {
		keys := keyspace.Range{First: keyspace.Key{OrgHash: orgHash}, Last: keyspace.Key{OrgHash: orgHash, DocumentHash: math.MaxUint64}}
		if actual := m.FindPartitions(keys); !slices.Equal(actual, expected) {
			t.Errorf("organization hash %d: partitions are %v, expected %v", orgHash, actual, expected)
		}
	}
	for _, partition := range m.Partitions {
		if m.FindPartition(partition.Range.First) != partition || m.FindPartition(partition.Range.Last) != partition {
			t.Errorf("partition %d does not hold the ends of its range", partition.ID)
		}
	}
}

func TestDecodeRefusesInvalidMaps(t *testing.T) {
	for name, damage := range map[string]func(*pb.ClusterMap){
		"gap":          func(m *pb.ClusterMap) { m.Partitions[1].Range.First.DocumentHash++ },
		"repeated ID":  func(m *pb.ClusterMap) { m.Partitions[1].Id = 1 },
		"unknown node": func(m *pb.ClusterMap) { m.Nodes = nil },
		"no control":   func(m *pb.ClusterMap) { m.Control = nil },
	} {
		encoded := buildTestMap(1, "a")
		damage(encoded)
		if _, err := Decode(encoded); err == nil {
			t.Errorf("%s: the map was accepted", name)
		}
	}
}

func TestNextMapSharesIndexesUnlessItsLayoutChanged(t *testing.T) {
	base, err := Decode(buildTestMap(1, "a", "b"))
	if err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*pb.ClusterMap){
		"route":     func(m *pb.ClusterMap) { m.Configuration = &pb.Configuration{Revision: 2} },
		"address":   func(m *pb.ClusterMap) { m.Nodes[0].Address = "c" },
		"control":   func(m *pb.ClusterMap) { m.Control.NodeIds = []uint64{2} },
		"placement": func(m *pb.ClusterMap) { m.Partitions[1].Placement.NodeIds = []uint64{2} },
	} {
		changed := base.Encoded.CloneVT()
		changed.Version++
		change(changed)
		applied, applyErr := ApplyDelta(base.Encoded, ComputeDelta(base.Encoded, changed))
		expected, expectedErr := Decode(applied)
		actual, actualErr := base.decodeNext(applied)
		if err := errors.Join(applyErr, expectedErr, actualErr); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s: the map is %+v, expected %+v (error %v)", name, actual, expected, err)
		}
		if isShared := actual.Partitions[0] == base.Partitions[0]; isShared != (name == "route") {
			t.Errorf("%s: sharing of the partitions is %t", name, isShared)
		}
	}
}

// fakeNode serves a fixed map and description.
type fakeNode struct {
	pb.UnimplementedNodeServer
	encoded     *pb.ClusterMap
	description *pb.DescribeNodeResponse
}

func (n *fakeNode) WatchMap(context.Context, *pb.WatchMapRequest) (*pb.WatchMapResponse, error) {
	return &pb.WatchMapResponse{Map: n.encoded}, nil
}

func (n *fakeNode) DescribeNode(context.Context, *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	return n.description, nil
}

func startFakeNode(t *testing.T, credentials *transport.Credentials, node *fakeNode) string {
	return transporttest.StartServer(t, credentials, func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, node) })
}

func TestWatcherLearnsFromMembersAndNeverGoesBack(t *testing.T) {
	credentials := transporttest.CreateCredentials(t)
	pool := transport.NewPool(credentials)
	defer pool.Close()
	failing := transporttest.StartServer(t, credentials, func(grpc.ServiceRegistrar) {})
	member := startFakeNode(t, credentials, &fakeNode{encoded: buildTestMap(3, failing)})
	first := buildTestMap(2, member)
	require.NoError(t, credentials.RecordClusterID(testClusterID))
	seed := startFakeNode(t, credentials, &fakeNode{encoded: first})
	watcher := NewWatcher(pool, []string{failing, seed}, slog.Default())
	go watcher.Run(t.Context())
	if _, err := watcher.WaitForMap(t.Context(), 2); err != nil {
		t.Fatal(err)
	}
	foreign := buildTestMap(9, failing)
	foreign.ClusterId++
	if err := watcher.OfferMap(foreign); err == nil {
		t.Error("the map of another cluster was accepted")
	}
	if err := watcher.OfferMap(buildTestMap(1, failing)); err != nil || watcher.GetMap().Version != 3 {
		t.Errorf("version is %d (error %v), expected 3", watcher.GetMap().Version, err)
	}
}

func TestStatusNamesWhomUnprovenReplicasAwait(t *testing.T) {
	credentials := transporttest.CreateCredentials(t)
	pool := transport.NewPool(credentials)
	defer pool.Close()
	startDescribedNode := func(id uint64, groups ...*pb.GroupInfo) string {
		return startFakeNode(t, credentials, &fakeNode{description: &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: id}, Groups: groups}})
	}
	addresses := []string{
		startDescribedNode(1, &pb.GroupInfo{LeaderNodeId: 1, Voters: []uint64{1, 2, 3}}),
		startDescribedNode(2, &pb.GroupInfo{Unproven: true, AwaitedNodeIds: []uint64{3}}),
		startDescribedNode(99),
	}
	m, err := Decode(buildTestMap(1, addresses...))
	if err != nil {
		t.Fatal(err)
	}
	status := m.CollectStatus(t.Context(), pool)
	replicas := status.Control.Replicas
	if status.Healthy || status.ControlLeader != addresses[0] || status.Nodes[2].Healthy ||
		replicas[1].State != string(ReplicaUnproven) || !slices.Equal(replicas[1].AwaitedNodes, addresses[2:]) ||
		replicas[2].State != string(ReplicaUnreachable) || status.Partitions[0].Replicas[0].State != string(ReplicaMissing) {
		t.Fatalf("status is %+v", status)
	}
}

func TestReplicaIsUnhealthyWhileReplacedVoterRemains(t *testing.T) {
	group := &Partition{Replicas: []Node{{ID: 1}, {ID: 2}, {ID: 4}}}
	for _, voters := range [][]uint64{{1, 2, 3}, {1, 2, 3, 4}} {
		if state := group.ClassifyReplica(1, &pb.GroupInfo{LeaderNodeId: 1, Voters: voters}); state != ReplicaReconfiguring || state.IsHealthy() {
			t.Errorf("voters %v: state is %s, expected an unhealthy %s", voters, state, ReplicaReconfiguring)
		}
	}
}

func TestReplicaIsIndexingWhileItReplaysItsLog(t *testing.T) {
	configuration := &pb.Configuration{Generations: []*pb.Generation{{Id: 1, Ready: true}}}
	for _, isReplaying := range []bool{false, true} {
		status := &pb.GenerationStatus{GenerationId: 1, Built: true, LagSeconds: 1, IsReplaying: isReplaying}
		if lacksReadyGeneration(&pb.ReplicaStatus{Generations: []*pb.GenerationStatus{status}}, configuration) != isReplaying {
			t.Errorf("lacksReadyGeneration is %t for %v", !isReplaying, status)
		}
	}
}

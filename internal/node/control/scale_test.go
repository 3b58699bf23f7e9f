package control

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const simulatedPartitionsPerNode = 16

// simulatedCluster is the state of nodes whose replicas agree and answer at once.
type simulatedCluster struct {
	first *clustermap.Map
	// configurations is indexed by partition ID.
	configurations []atomic.Pointer[pb.Configuration]
}

// simulatedNode is a real gRPC server with mutual TLS.
type simulatedNode struct {
	pb.UnimplementedDataServer
	pb.UnimplementedNodeServer
	*simulatedCluster
	id     uint64
	groups []*clustermap.Partition
}

func (n *simulatedNode) DescribeNode(_ context.Context, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	response := &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: n.id}}
	if request.AllGroups {
		for _, group := range n.groups {
			voters := getPlacement(n.first.Encoded, int(group.ID)).NodeIds
			response.Groups = append(response.Groups, &pb.GroupInfo{Id: uint32(group.ID), LeaderNodeId: voters[0], Voters: voters, Term: 2, CommitIndex: 2, AppliedIndex: 2})
		}
	}
	return response, nil
}

func (n *simulatedNode) Append(_ context.Context, request *pb.AppendRequest) (*pb.AppendResponse, error) {
	// A call that has timed out may arrive after a later one.
	for stored := &n.configurations[request.PartitionId]; ; {
		if old := stored.Load(); old.GetRevision() >= request.Configuration.Revision || stored.CompareAndSwap(old, request.Configuration) {
			break
		}
	}
	return &pb.AppendResponse{Range: request.InitialRange, Timestamp: request.CloseTimestamp, ConfigurationRevision: request.Configuration.Revision}, nil
}

func (n *simulatedNode) Verify(_ context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	return &pb.VerifyResponse{Range: n.first.GetGroup(keyspace.PartitionID(request.PartitionId)).Range.Encode()}, nil
}

func (n *simulatedNode) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	response := &pb.GetStatusResponse{DiskBuildBytes: math.MaxInt64}
	for _, group := range n.groups {
		configuration := n.configurations[group.ID].Load()
		replica := &pb.ReplicaStatus{PartitionId: uint32(group.ID), Range: group.Range.Encode(), ConfigurationRevision: configuration.GetRevision()}
		for _, generation := range configuration.GetGenerations() {
			replica.Generations = append(replica.Generations, &pb.GenerationStatus{GenerationId: generation.Id, Built: true})
		}
		response.Replicas = append(response.Replicas, replica)
	}
	return response, nil
}

// startSimulatedCluster returns a running controller, with the generation g2 ready.
func startSimulatedCluster(b *testing.B, nodeCount, partitionCount int) *Service {
	credentials := transporttest.CreateCredentials(b)
	cluster := &simulatedCluster{configurations: make([]atomic.Pointer[pb.Configuration], partitionCount+1)}
	nodes, infos := make([]*simulatedNode, nodeCount), make([]*pb.NodeInfo, nodeCount)
	for i := range nodes {
		nodes[i] = &simulatedNode{simulatedCluster: cluster, id: uint64(i + 1)}
		infos[i] = &pb.NodeInfo{Id: nodes[i].id, Address: transporttest.StartServer(b, credentials, func(server grpc.ServiceRegistrar) {
			pb.RegisterDataServer(server, nodes[i])
			pb.RegisterNodeServer(server, nodes[i])
			pb.RegisterBatchServer(server, NewBatchServer(nodes[i]))
		})}
	}
	first, err := BuildFirstMap(infos, Layout{PartitionCount: partitionCount})
	require.NoError(b, err)
	log := &fakeLog{}
	config := Config{GetLog: func() Log { return log }, Pool: transport.NewPool(credentials), Logger: slog.New(slog.DiscardHandler)}
	b.Cleanup(config.Pool.Close)
	config.Watcher = clustermap.NewWatcher(config.Pool, nil, config.Logger)
	config.Dispatcher = dispatch.New(config.Pool, config.Watcher.GetMap)
	b.Cleanup(config.Dispatcher.Close)
	require.NoError(b, config.Watcher.OfferMap(first))
	cluster.first = config.Watcher.GetMap()
	for _, group := range cluster.first.GetGroups() {
		for _, node := range group.Replicas {
			nodes[node.ID-1].groups = append(nodes[node.ID-1].groups, group)
		}
	}
	config.State, err = OpenStateMachine(vfs.NewMem(), "/control", config.Watcher.OfferMap)
	require.NoError(b, err)
	log.state = config.State
	service := NewService(config)
	var running sync.WaitGroup
	running.Go(func() { service.Run(b.Context()) })
	b.Cleanup(running.Wait)
	for state := ""; state != stateReady; time.Sleep(retryDelay) {
		// The call fails until the controller has started.
		response, _ := service.CreateGeneration(b.Context(), &pb.CreateGenerationRequest{Name: "g2", Scheme: []byte(analysis.BenchmarkSchemeJSON)})
		state = response.GetGeneration().GetState()
	}
	return service
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runWithCPUTime also reports the processor time of an operation, that of the simulated nodes included.
func runWithCPUTime(b *testing.B, name string, operation func(*testing.B) error) {
	b.Run(name, func(b *testing.B) {
		start := readCPUTime(b)
		for b.Loop() {
			if err := operation(b); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric((readCPUTime(b)-start).Seconds()*1000/float64(b.N), "cpu-ms/op")
	})
}

func BenchmarkController(b *testing.B) {
	for _, size := range []struct{ nodeCount, partitionCount int }{{125, 2000}, {250, 4000}, {500, 8000}, {1000, 16000}, {1000, maxPartitionCount}} {
		b.Run(fmt.Sprint("nodes=", size.nodeCount, ",partitions=", size.partitionCount), func(b *testing.B) {
			service := startSimulatedCluster(b, size.nodeCount, size.partitionCount)
			c := service.current.Load()
			runWithCPUTime(b, "gate", func(b *testing.B) error {
				result, err := service.VerifyGeneration(b.Context(), &pb.VerifyGenerationRequest{Name: "g2"})
				if err == nil && !result.Passed {
					err = fmt.Errorf("the gate failed: %v", result)
				}
				return err
			})
			// This is Rollback, for a route that no gate needs to have set.
			runWithCPUTime(b, "rollback", func(b *testing.B) error {
				updated, err := c.updateMap(b.Context(), func(next *pb.ClusterMap) error {
					switchRoute(next, &pb.Route{ActiveGenerationId: firstGenerationID + next.Configuration.LastGenerationId - next.Configuration.Route.ActiveGenerationId}, &pb.RouteChange{IsRollback: true})
					return nil
				})
				if err == nil {
					_, err = c.waitForDelivery(b.Context(), updated.RouteChange.Revision, time.Minute)
				}
				return err
			})
			runWithCPUTime(b, "placement_round", func(b *testing.B) error {
				observed := c.observeCluster(b.Context(), &observer{})
				planPlacement(c.State.getMap().CloneVT(), observed)
				return nil
			})
			runWithCPUTime(b, "idle_second", func(*testing.B) error {
				time.Sleep(time.Second)
				return nil
			})
		})
	}
}

// BenchmarkPlanner plans the first round after a cluster in three zones has grown by a tenth.
func BenchmarkPlanner(b *testing.B) {
	for _, nodeCount := range []int{125, 250, 500, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			model := newPlannerModel(b, nodeCount, 3, Layout{PartitionCount: simulatedPartitionsPerNode * nodeCount})
			model.addNodes(nodeCount / 10)
			observed := model.buildObservation()
			var next *pb.ClusterMap
			for b.Loop() {
				next = model.m.CloneVT()
				next.Version++
				planPlacement(next, observed)
			}
			b.ReportMetric(float64(clustermap.ComputeDelta(model.m, next).SizeVT()), "delta-bytes")
			b.ReportMetric(float64(next.SizeVT()), "map-bytes")
		})
	}
}

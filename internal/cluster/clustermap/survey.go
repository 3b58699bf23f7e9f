package clustermap

import (
	"context"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// Survey is one round of Data.GetStatus over all members.
type Survey struct {
	// Nodes holds the answers of the reachable nodes.
	Nodes    map[NodeID]*pb.GetStatusResponse
	replicas map[replicaKey]*pb.ReplicaStatus
}

type replicaKey struct {
	nodeID      NodeID
	partitionID keyspace.PartitionID
}

// NewSurvey indexes the answers of nodes.
func NewSurvey(nodes map[NodeID]*pb.GetStatusResponse) *Survey {
	replicaCount := 0
	for _, node := range nodes {
		replicaCount += len(node.Replicas)
	}
	s := &Survey{Nodes: nodes, replicas: make(map[replicaKey]*pb.ReplicaStatus, replicaCount)}
	for nodeID, node := range nodes {
		for _, replica := range node.Replicas {
			s.replicas[replicaKey{nodeID, keyspace.PartitionID(replica.PartitionId)}] = replica
		}
	}
	return s
}

// SurveyNodes asks all members in parallel. It takes about a second at most.
func (m *Map) SurveyNodes(ctx context.Context, pool *transport.Pool) *Survey {
	return NewSurvey(askAllNodes(m, func(node Node) (*pb.GetStatusResponse, bool) {
		status, err := transport.Call(ctx, pool, node.GetTarget(), describeTimeout, pb.NewDataClient,
			func(ctx context.Context, client pb.DataClient) (*pb.GetStatusResponse, error) {
				return client.GetStatus(ctx, &pb.GetStatusRequest{})
			})
		return status, err == nil
	}))
}

// askAllNodes calls ask concurrently, and returns the answers that it reports as valid.
func askAllNodes[Answer any](m *Map, ask func(Node) (answer Answer, isValid bool)) map[NodeID]Answer {
	answers := make(map[NodeID]Answer, len(m.Nodes))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range m.Nodes {
		calls.Go(func() {
			if answer, isValid := ask(node); isValid {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node.ID] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// SurveyVersions returns the DescribeVersions of each member that answers.
func (m *Map) SurveyVersions(ctx context.Context, pool *transport.Pool) map[NodeID]*pb.DescribeVersionsResponse {
	return askAllNodes(m, func(node Node) (*pb.DescribeVersionsResponse, bool) {
		response, err := DescribeVersions(ctx, pool, node.GetTarget())
		return response, err == nil
	})
}

// DescribeVersions asks one node for its cluster versions.
func DescribeVersions(ctx context.Context, pool *transport.Pool, target transport.Target) (*pb.DescribeVersionsResponse, error) {
	return transport.Call(ctx, pool, target, describeTimeout, pb.NewNodeClient, func(ctx context.Context, client pb.NodeClient) (*pb.DescribeVersionsResponse, error) {
		return client.DescribeVersions(ctx, &pb.DescribeVersionsRequest{})
	})
}

// GetReplica returns nil if the node did not report the partition.
func (s *Survey) GetReplica(nodeID NodeID, partitionID keyspace.PartitionID) *pb.ReplicaStatus {
	return s.replicas[replicaKey{nodeID, partitionID}]
}

// FindGenerationStatus returns nil if the replica, which may be nil, does not know the generation yet.
func FindGenerationStatus(replica *pb.ReplicaStatus, generationID uint64) *pb.GenerationStatus {
	for _, status := range replica.GetGenerations() {
		if status.GenerationId == generationID {
			return status
		}
	}
	return nil
}

// minReplayLagSeconds keeps an edit from passing for a replay because its leader's clock is behind.
const minReplayLagSeconds = 0.1

// lacksReadyGeneration reports whether replica has yet to build, or to replay its log into, a generation that queries can name.
func lacksReadyGeneration(replica *pb.ReplicaStatus, configuration *pb.Configuration) bool {
	return slices.ContainsFunc(configuration.GetGenerations(), func(generation *pb.Generation) bool {
		status := FindGenerationStatus(replica, generation.Id)
		return generation.Ready && (!status.GetBuilt() || status.IsReplaying && status.LagSeconds > minReplayLagSeconds && !generation.Paused)
	})
}

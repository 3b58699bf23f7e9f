package clustermap

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const describeTimeout = time.Second

// ReplicaState summarizes what a replica can do.
type ReplicaState string

// The states of a replica. A reconfiguring one is a voter of a group whose voters are not yet its
// placement: until a replaced voter is removed, the group tolerates fewer failures than it seems to.
// An indexing one is a healthy voter that has yet to copy or build a generation that is ready or active.
const (
	ReplicaLeader        ReplicaState = "leader"
	ReplicaFollower      ReplicaState = "follower"
	ReplicaLeaderless    ReplicaState = "leaderless"
	ReplicaReconfiguring ReplicaState = "reconfiguring"
	ReplicaIndexing      ReplicaState = "indexing"
	ReplicaLearner       ReplicaState = "learner"
	ReplicaUnproven      ReplicaState = "unproven"
	ReplicaMissing       ReplicaState = "missing"
	ReplicaUnreachable   ReplicaState = "unreachable"
)

// IsHealthy reports whether the replica is a proven voter of a settled group with a leader, and is not indexing.
func (s ReplicaState) IsHealthy() bool { return s == ReplicaLeader || s == ReplicaFollower }

// Status is the body of GET /v1/cluster.
type Status struct {
	// ControlLeader is an address, or empty.
	ControlLeader string `json:"control_leader"`
	MapVersion    uint64 `json:"map_version"`
	// Healthy means that every node and every replica is.
	Healthy bool `json:"healthy"`
	// MoveCount is the number of groups that are creating a replica.
	MoveCount  int           `json:"move_count"`
	Nodes      []NodeStatus  `json:"nodes"`
	Control    GroupStatus   `json:"control"`
	Partitions []GroupStatus `json:"partitions"`
}

// NodeStatus describes one member.
type NodeStatus struct {
	ID           string `json:"id"`
	Address      string `json:"address"`
	Healthy      bool   `json:"healthy"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	Zone         string `json:"zone,omitempty"`
	Draining     bool   `json:"draining,omitempty"`
}

// GroupStatus describes a partition or the control group.
type GroupStatus struct {
	ID    keyspace.PartitionID `json:"id"`
	Range string               `json:"range,omitempty"`
	// Leader is an address, or empty.
	Leader string `json:"leader"`
	// Healthy means that there is a leader and that every replica is healthy.
	Healthy  bool            `json:"healthy"`
	Replicas []ReplicaStatus `json:"replicas"`
	// Readers are the addresses of the read-only replicas of a hot partition.
	Readers []string `json:"readers,omitempty"`
	// MoveTarget is the address of a replica that is being created.
	MoveTarget string `json:"move_target,omitempty"`
}

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	NodeID       string       `json:"node_id"`
	Address      string       `json:"address"`
	State        ReplicaState `json:"state"`
	Healthy      bool         `json:"healthy"`
	AppliedIndex uint64       `json:"applied_index"`
	// AwaitedNodes are the voters that an unproven replica waits for: addresses, or the IDs of
	// retired nodes.
	AwaitedNodes []string `json:"awaited_nodes,omitempty"`
}

// DescribeNode asks the node at address for its identity and the requested groups.
func DescribeNode(ctx context.Context, pool *transport.Pool, address string, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	return transport.Call(ctx, pool, address, describeTimeout, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.DescribeNodeResponse, error) {
			return client.DescribeNode(ctx, request)
		})
}

// Descriptions holds the groups of each node that answered under its expected identity.
type Descriptions map[NodeID]map[keyspace.PartitionID]*pb.GroupInfo

// DescribeNodes asks all members in parallel for all their groups. It takes about a second at most.
func (m *Map) DescribeNodes(ctx context.Context, pool *transport.Pool) Descriptions {
	return askAllNodes(m, func(node Node) (map[keyspace.PartitionID]*pb.GroupInfo, bool) {
		response, err := DescribeNode(ctx, pool, node.Address, &pb.DescribeNodeRequest{AllGroups: true})
		groups := make(map[keyspace.PartitionID]*pb.GroupInfo, len(response.GetGroups()))
		for _, group := range response.GetGroups() {
			groups[keyspace.PartitionID(group.Id)] = group
		}
		return groups, err == nil && NodeID(response.Node.GetId()) == node.ID
	})
}

// InspectNodes runs DescribeNodes and SurveyNodes concurrently.
func (m *Map) InspectNodes(ctx context.Context, pool *transport.Pool) (descriptions Descriptions, survey *Survey) {
	var describing sync.WaitGroup
	describing.Go(func() { descriptions = m.DescribeNodes(ctx, pool) })
	survey = m.SurveyNodes(ctx, pool)
	describing.Wait()
	return descriptions, survey
}

// CollectStatus asks the nodes directly, so it works when it is needed most: without a control
// majority. It takes about a second at most.
func (m *Map) CollectStatus(ctx context.Context, pool *transport.Pool) *Status {
	descriptions, survey := m.InspectNodes(ctx, pool)
	status := &Status{MapVersion: m.Version, Control: m.summarizeGroup(m.Control, descriptions, survey)}
	status.ControlLeader, status.Healthy = status.Control.Leader, status.Control.Healthy
	replicaCounts, leaderCounts := map[NodeID]int{}, map[string]int{}
	for _, partition := range m.Partitions {
		group := m.summarizeGroup(partition, descriptions, survey)
		group.Range = partition.Range.String()
		status.Partitions = append(status.Partitions, group)
		status.Healthy = status.Healthy && group.Healthy
		leaderCounts[group.Leader]++
		for _, node := range partition.Replicas {
			replicaCounts[node.ID]++
		}
	}
	for _, group := range m.GetGroups() {
		if group.MoveTarget != nil {
			status.MoveCount++
		}
	}
	for i, node := range m.Nodes {
		healthy := descriptions[node.ID] != nil
		status.Healthy = status.Healthy && healthy
		status.Nodes = append(status.Nodes, NodeStatus{
			ID: node.ID.String(), Address: node.Address, Healthy: healthy, ReplicaCount: replicaCounts[node.ID], LeaderCount: leaderCounts[node.Address],
			Zone: m.Encoded.Nodes[i].Zone, Draining: m.Encoded.Nodes[i].IsDraining,
		})
	}
	return status
}

func (m *Map) summarizeGroup(group *Partition, descriptions Descriptions, survey *Survey) GroupStatus {
	status := GroupStatus{ID: group.ID, Healthy: true}
	var leaderTerm uint64
	for _, node := range group.Replicas {
		info := descriptions[node.ID][group.ID]
		replica := ReplicaStatus{NodeID: node.ID.String(), Address: node.Address, State: ReplicaUnreachable, AppliedIndex: info.GetAppliedIndex()}
		if descriptions[node.ID] != nil {
			replica.State = group.ClassifyReplica(node.ID, info)
		}
		if replica.State.IsHealthy() && group != m.Control {
			if survey.Nodes[node.ID] == nil {
				replica.State = ReplicaUnreachable
			} else if lacksReadyGeneration(survey.GetReplica(node.ID, group.ID), m.Configuration) {
				replica.State = ReplicaIndexing
			}
		}
		replica.Healthy = replica.State.IsHealthy()
		for _, id := range info.GetAwaitedNodeIds() {
			replica.AwaitedNodes = append(replica.AwaitedNodes, m.GetNodeName(NodeID(id)))
		}
		if NodeID(info.GetLeaderNodeId()) == node.ID && info.Term >= leaderTerm {
			status.Leader, leaderTerm = node.Address, info.Term
		}
		status.Healthy = status.Healthy && replica.Healthy
		status.Replicas = append(status.Replicas, replica)
	}
	for _, node := range group.Readers {
		status.Readers = append(status.Readers, node.Address)
	}
	if group.MoveTarget != nil {
		status.MoveTarget = group.MoveTarget.Address
	}
	status.Healthy = status.Healthy && status.Leader != ""
	return status
}

// ClassifyReplica returns the state of the replica that node id described as info, which may be nil.
func (p *Partition) ClassifyReplica(id NodeID, info *pb.GroupInfo) ReplicaState {
	switch {
	case info == nil:
		return ReplicaMissing
	case info.Unproven:
		return ReplicaUnproven
	case !slices.Contains(info.Voters, uint64(id)):
		return ReplicaLearner
	case info.LeaderNodeId == 0:
		return ReplicaLeaderless
	case len(info.Voters) != len(p.Replicas) || slices.ContainsFunc(info.Voters, func(voter uint64) bool { return !p.HasReplica(NodeID(voter)) }):
		return ReplicaReconfiguring
	case NodeID(info.LeaderNodeId) == id:
		return ReplicaLeader
	default:
		return ReplicaFollower
	}
}

// GetNodeName returns the address of a member, or the ID of any other node.
func (m *Map) GetNodeName(id NodeID) string {
	if node, found := m.FindNode(id); found {
		return node.Address
	}
	return id.String()
}

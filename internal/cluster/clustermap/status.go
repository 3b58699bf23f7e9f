package clustermap

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	describeTimeout = time.Second
	// minRedundantVoterCount voters tolerate one failure.
	minRedundantVoterCount = 3
)

// ReplicaState summarizes what a replica can do.
type ReplicaState string

// The states of a replica. A reconfiguring one is a voter of a group whose voters are not yet its
// placement: until a replaced voter is removed, the group tolerates fewer failures than it seems to.
// An indexing one is a healthy voter that has yet to copy or build a generation that is ready or active.
// A lagging one is a voter that needs a snapshot, or is seconds behind the log. A disconnected one cannot reach
// another running voter, so the two could not replace the leader. An inconsistent one has failed its last periodic audit.
const (
	ReplicaLeader        ReplicaState = "leader"
	ReplicaFollower      ReplicaState = "follower"
	ReplicaLeaderless    ReplicaState = "leaderless"
	ReplicaReconfiguring ReplicaState = "reconfiguring"
	ReplicaIndexing      ReplicaState = "indexing"
	ReplicaLagging       ReplicaState = "lagging"
	ReplicaDisconnected  ReplicaState = "disconnected"
	ReplicaDiverged      ReplicaState = "diverged"
	ReplicaInconsistent  ReplicaState = "inconsistent"
	ReplicaLearner       ReplicaState = "learner"
	ReplicaUnproven      ReplicaState = "unproven"
	ReplicaMissing       ReplicaState = "missing"
	ReplicaUnreachable   ReplicaState = "unreachable"
)

// IsHealthy reports whether the replica is a proven voter of a settled group with a leader, and is not lagging, disconnected or indexing.
func (s ReplicaState) IsHealthy() bool { return s == ReplicaLeader || s == ReplicaFollower }

// DescribeNode asks target for its identity and the requested groups.
func DescribeNode(ctx context.Context, pool *transport.Pool, target transport.Target, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	return transport.Call(ctx, pool, target, describeTimeout, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.DescribeNodeResponse, error) {
			return client.DescribeNode(ctx, request)
		})
}

// IsReachable reports whether the node answers through proxy, or directly if that is nil.
func (n Node) IsReachable(ctx context.Context, pool *transport.Pool, proxy *transport.Target) bool {
	connection, err := pool.DialDirect(n.GetTarget(), transport.InteractiveTraffic)
	if proxy != nil {
		connection, err = pool.DialForwarded(*proxy, uint64(n.ID), transport.InteractiveTraffic)
	}
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	_, err = pb.NewNodeClient(connection).DescribeNode(ctx, &pb.DescribeNodeRequest{})
	return err == nil
}

// Descriptions holds the groups of each node that answered under its expected identity.
type Descriptions map[NodeID]map[keyspace.PartitionID]*pb.GroupInfo

// DescribeNodes asks all members in parallel for all their groups. It takes about a second at most.
func (m *Map) DescribeNodes(ctx context.Context, pool *transport.Pool) Descriptions {
	return askAllNodes(m, func(node Node) (map[keyspace.PartitionID]*pb.GroupInfo, bool) { return node.describeGroups(ctx, pool) })
}

func (n Node) describeGroups(ctx context.Context, pool *transport.Pool) (groups map[keyspace.PartitionID]*pb.GroupInfo, isValid bool) {
	response, err := DescribeNode(ctx, pool, n.GetTarget(), &pb.DescribeNodeRequest{AllGroups: true})
	groups = make(map[keyspace.PartitionID]*pb.GroupInfo, len(response.GetGroups()))
	for _, group := range response.GetGroups() {
		groups[keyspace.PartitionID(group.Id)] = group
	}
	return groups, err == nil && NodeID(response.Node.GetId()) == n.ID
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
// majority. It waits up to a second for a silent node, and then up to CheckTimeout for a stalled disk or a failed link.
// Members that have moved may be at seeds.
func (m *Map) CollectStatus(ctx context.Context, pool *transport.Pool, seeds ...string) *api.Cluster {
	descriptions, survey := m.InspectNodes(ctx, pool)
	m.checkNodes(ctx, pool, descriptions)
	status := &api.Cluster{MapVersion: m.Version, Control: m.summarizeGroup(m.Control, descriptions, survey)}
	if status.RecoveryCommand = m.suggestRecovery(descriptions); status.RecoveryCommand != "" {
		if located, newAddresses := m.locateMovedNodes(ctx, pool, descriptions, seeds); len(newAddresses) > 0 {
			status.RecoveryCommand = located.suggestRecovery(located.DescribeNodes(ctx, pool), newAddresses...)
		}
	}
	status.ControlLeader, status.Healthy = status.Control.Leader, status.Control.Healthy && status.RecoveryCommand == ""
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
		if len(group.MoveTargets) > 0 {
			status.MoveCount++
		}
	}
	for i, node := range m.Nodes {
		healthy := descriptions[node.ID] != nil
		status.Healthy = status.Healthy && healthy
		status.Nodes = append(status.Nodes, api.Node{
			ID: node.ID.String(), Address: node.Address, Healthy: healthy, ReplicaCount: replicaCounts[node.ID], LeaderCount: leaderCounts[node.Address],
			Zone: m.Encoded.Nodes[i].Zone, Draining: m.Encoded.Nodes[i].IsDraining,
		})
	}
	return status
}

func (m *Map) summarizeGroup(group *Partition, descriptions Descriptions, survey *Survey) api.Partition {
	// A recovery shrinks the placements to the surviving nodes.
	minVoterCount := int(m.Encoded.ReplicaCount)
	if group == m.Control {
		minVoterCount = min(minVoterCount, minRedundantVoterCount)
	}
	status := api.Partition{ID: uint32(group.ID), Healthy: len(group.Replicas) >= minVoterCount}
	var leaderTerm uint64
	for _, node := range group.Replicas {
		info := descriptions[node.ID][group.ID]
		state, surveyed := m.GetReplicaState(group, node.ID, descriptions, survey), survey.GetReplica(node.ID, group.ID)
		replica := api.Replica{
			NodeID: node.ID.String(), Address: node.Address, State: string(state), Healthy: state.IsHealthy(), AppliedIndex: info.GetAppliedIndex(),
			AuditFailure: surveyed.GetAuditFailure(),
		}
		for _, id := range info.GetAwaitedNodeIds() {
			replica.AwaitedNodes = append(replica.AwaitedNodes, m.GetNodeName(NodeID(id)))
		}
		if NodeID(info.GetLeaderNodeId()) == node.ID && info.Term >= leaderTerm {
			status.Leader, leaderTerm = node.Address, info.Term
		}
		status.Healthy = status.Healthy && replica.Healthy && !info.GetHasLostMaps()
		status.Replicas = append(status.Replicas, replica)
	}
	for _, node := range group.Readers {
		surveyed := survey.GetReplica(node.ID, group.ID)
		if state := classifyContent(surveyed); state != "" {
			status.Replicas = append(status.Replicas, api.Replica{
				NodeID: node.ID.String(), Address: node.Address, State: string(state), AppliedIndex: descriptions[node.ID][group.ID].GetAppliedIndex(),
				AuditFailure: surveyed.AuditFailure,
			})
			status.Healthy = false
			continue
		}
		status.Readers = append(status.Readers, node.Address)
	}
	for _, node := range group.MoveTargets {
		status.MoveTarget, status.MoveTargets = group.MoveTargets[0].Address, append(status.MoveTargets, node.Address)
	}
	status.Healthy = status.Healthy && status.Leader != ""
	return status
}

// GetReplicaState returns the state of the replica of group on node id. It needs the descriptions of the group's running voters,
// and that node's answer in survey.
func (m *Map) GetReplicaState(group *Partition, id NodeID, descriptions Descriptions, survey *Survey) ReplicaState {
	state, info, surveyed := ReplicaUnreachable, descriptions[id][group.ID], survey.GetReplica(id, group.ID)
	if descriptions[id] != nil {
		state = group.ClassifyReplica(id, info)
	}
	if state.IsHealthy() && descriptions.isLagging(group, id) {
		state = ReplicaLagging
	}
	if state.IsHealthy() && group != m.Control {
		if survey.Nodes[id] == nil {
			state = ReplicaUnreachable
		} else if lacksReadyGeneration(surveyed, m.Configuration) {
			state = ReplicaIndexing
		}
	}
	if state.IsHealthy() && slices.ContainsFunc(info.UnreachableVoters, func(voter uint64) bool { return descriptions[NodeID(voter)] != nil }) {
		state = ReplicaDisconnected
	}
	return cmp.Or(classifyContent(surveyed), state)
}

// classifyContent returns "" unless the data of replica, which may be nil, is known to differ.
func classifyContent(replica *pb.ReplicaStatus) ReplicaState {
	switch {
	case replica.GetIsDiverged():
		return ReplicaDiverged
	case replica.GetAuditFailure() != "":
		return ReplicaInconsistent
	default:
		return ""
	}
}

func (d Descriptions) isLagging(group *Partition, id NodeID) bool {
	return slices.ContainsFunc(group.Replicas, func(reporter Node) bool {
		return slices.Contains(d[reporter.ID][group.ID].GetLaggingVoters(), uint64(id))
	})
}

// ClassifyReplica returns the state of the replica that node id described as info, which may be nil.
func (p *Partition) ClassifyReplica(id NodeID, info *pb.GroupInfo) ReplicaState {
	switch {
	case info == nil:
		return ReplicaMissing
	case info.HasConflict:
		return ReplicaDiverged
	case info.Unproven:
		return ReplicaUnproven
	case !slices.Contains(info.Voters, uint64(id)):
		return ReplicaLearner
	case info.LeaderNodeId == 0:
		return ReplicaLeaderless
	case len(info.IncomingVoters) > 0 || len(info.Voters) != len(p.Replicas) ||
		slices.ContainsFunc(info.Voters, func(voter uint64) bool { return !p.HasReplica(NodeID(voter)) }):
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

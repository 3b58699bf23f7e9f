package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/control"
)

// inspectionTimeout bounds the first call to an address that the operator has listed as lost. Any other gets recoveryCallTimeout.
const inspectionTimeout = 3 * time.Second

// reachableNode is a node that answered at Target.
type reachableNode struct {
	transport.Target
	*pb.InspectNodeResponse
}

// recoverySurvey holds the newest map on any node, and the nodes in it that answer, members or replaced.
type recoverySurvey struct {
	clusterMap *clustermap.Map
	nodes      map[clustermap.NodeID]*reachableNode
	// discarded, by group ID, holds the replicas of the histories that selectHistories has given up.
	discarded map[uint32][]*pb.RaftReplicaReport
}

// surveyReachableNodes asks the seeds, and then every address that an answer names, except those of lostIDs. The map cannot
// follow a change of address without the control group, so nodes are recognized by their IDs.
func surveyReachableNodes(ctx context.Context, pool *transport.Pool, seeds, lostAddresses []string, lostIDs []uint64) (*recoverySurvey, error) {
	s := &recoverySurvey{nodes: map[clustermap.NodeID]*reachableNode{}}
	var answers []*reachableNode
	isAsked := map[string]bool{}
	for addresses := seeds; len(addresses) > 0; {
		// The lost nodes are expected to fail.
		responses, err := inspectAddresses(ctx, pool, addresses, lostAddresses)
		var mapAddresses []string
		for i, response := range responses {
			if isAsked[addresses[i]] = true; response == nil {
				continue
			}
			answers = append(answers, &reachableNode{transport.Target{Address: addresses[i], NodeID: response.Node.GetId()}, response})
			if response.MapVersion > 0 && (s.clusterMap == nil || response.MapVersion > s.clusterMap.Version) {
				mapAddresses = append(mapAddresses, addresses[i])
			}
		}
		if len(answers) == 0 || ctx.Err() != nil {
			return nil, fmt.Errorf("inspect the nodes: %w: %w", ErrNoAnswer, cmp.Or(err, ctx.Err()))
		}
		if len(mapAddresses) > 0 {
			if s.clusterMap, err = fetchClusterMap(ctx, pool, mapAddresses); err != nil {
				return nil, err
			}
		}
		if s.clusterMap == nil {
			return nil, newRefusalError("none of the nodes %v knows a cluster", addresses)
		}
		addresses = slices.DeleteFunc(s.listKnownAddresses(answers, lostIDs), func(address string) bool { return isAsked[address] })
	}
	for _, answer := range answers {
		id := clustermap.NodeID(answer.NodeID)
		if other := s.nodes[id]; other != nil && other.Node.Address != answer.Node.Address {
			return nil, newRefusalError("copies of node %s run at %s and %s: stop one", id, other.Address, answer.Address)
		}
		if slices.ContainsFunc(s.listCandidates(lostIDs), func(node *pb.NodeInfo) bool { return node.Id == answer.NodeID }) {
			s.nodes[id] = answer
		}
	}
	return s, s.repeatInspections(ctx, pool)
}

func inspectAddresses(ctx context.Context, pool *transport.Pool, addresses, lostAddresses []string) ([]*pb.InspectNodeResponse, error) {
	return callEachAddress(addresses, func(address string) (*pb.InspectNodeResponse, error) {
		timeout := recoveryCallTimeout
		if slices.Contains(lostAddresses, address) {
			timeout = inspectionTimeout
		}
		return inspectNode(ctx, pool, transport.Target{Address: address}, timeout)
	})
}

func inspectNode(ctx context.Context, pool *transport.Pool, target transport.Target, timeout time.Duration) (*pb.InspectNodeResponse, error) {
	return transport.Call(ctx, pool, target, timeout, pb.NewNodeClient,
		func(ctx context.Context, client pb.NodeClient) (*pb.InspectNodeResponse, error) {
			return client.InspectNode(ctx, &pb.InspectNodeRequest{})
		})
}

// repeatInspections makes the inspections more recent than the map. Only then is a split that the map has,
// and that they lack, known to be lost.
func (s *recoverySurvey) repeatInspections(ctx context.Context, pool *transport.Pool) error {
	var inspections errgroup.Group
	for _, node := range s.nodes {
		inspections.Go(func() (err error) {
			if node.InspectNodeResponse, err = inspectNode(ctx, pool, node.Target, recoveryCallTimeout); err != nil {
				return fmt.Errorf("inspect node %s: %w: %w", node.Address, ErrNoAnswer, err)
			}
			return nil
		})
	}
	return inspections.Wait()
}

// fetchClusterMap returns the newest map at addresses.
func fetchClusterMap(ctx context.Context, pool *transport.Pool, addresses []string) (*clustermap.Map, error) {
	newest, err := fetchNewestMap(ctx, pool, addresses, recoveryCallTimeout)
	if err != nil {
		return nil, fmt.Errorf("fetch the cluster map: %w", err)
	}
	if newest == nil {
		return nil, newRefusalError("none of the nodes %v knows a cluster", addresses)
	}
	return clustermap.Decode(newest)
}

func (s *recoverySurvey) listCandidates(lostIDs []uint64) []*pb.NodeInfo {
	return slices.DeleteFunc(slices.Concat(s.clusterMap.Encoded.Nodes, s.clusterMap.Encoded.ReplacedNodes), func(node *pb.NodeInfo) bool {
		return slices.Contains(lostIDs, node.Id)
	})
}

// listKnownAddresses returns the addresses that the map and the replicas have for the nodes that have not answered.
func (s *recoverySurvey) listKnownAddresses(answers []*reachableNode, lostIDs []uint64) (addresses []string) {
	isSilent := map[uint64]bool{}
	for _, node := range s.listCandidates(lostIDs) {
		if !slices.ContainsFunc(answers, func(answer *reachableNode) bool { return answer.NodeID == node.Id }) {
			addresses, isSilent[node.Id] = append(addresses, node.Address), true
		}
	}
	for _, answer := range answers {
		for _, node := range answer.MovedNodes {
			if isSilent[node.Id] {
				addresses = append(addresses, node.Address)
			}
		}
		for _, replica := range answer.Replicas {
			for _, incarnation := range replica.Membership.Incarnations {
				if isSilent[incarnation.NodeId] {
					addresses = append(addresses, incarnation.Address)
				}
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *recoverySurvey) listAddresses() (addresses []string) {
	for _, node := range s.nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// getAnnouncementWait returns for how long a node that the map lacks may still bring a newer one.
func (s *recoverySurvey) getAnnouncementWait() time.Duration {
	wait := clustermap.AnnouncementDelay
	for _, node := range s.nodes {
		wait = min(wait, clustermap.AnnouncementDelay-time.Duration(node.UptimeMilliseconds)*time.Millisecond)
	}
	return wait
}

// findLostNodes returns the members at lostAddresses that do not answer. One that does is an empty disk which has
// replaced the lost identity, unless it has all its data and no earlier run can have given it that.
func (s *recoverySurvey) findLostNodes(lostAddresses []string) (lost []clustermap.Node, _ error) {
	isResumed := s.clusterMap.Configuration.RecoveryNumber > s.clusterMap.Encoded.FinishedRecoveryNumber
	for _, node := range s.clusterMap.Nodes {
		switch answer := s.nodes[node.ID]; {
		case !slices.Contains(lostAddresses, node.Address):
		case answer == nil:
			lost = append(lost, node)
		case slices.ContainsFunc(s.listCandidates(nil), func(other *pb.NodeInfo) bool {
			return other.Address == node.Address && s.nodes[clustermap.NodeID(other.Id)] == nil
		}):
			// This member has moved to the address of a lost one, or has replaced it.
		case answer.Node.Address != node.Address || !isResumed && answer.isVoterEverywhere(s.clusterMap):
			return nil, newRefusalError("node %s is listed as lost, but it answers at %s and has its data", node.Address, answer.Address)
		}
	}
	return lost, nil
}

func (s *reachableNode) isVoterEverywhere(current *clustermap.Map) bool {
	isVoter := map[uint32]bool{}
	for _, replica := range s.Replicas {
		isVoter[replica.GroupId] = slices.Contains(replica.Membership.Voters, replica.MemberId)
	}
	return !slices.ContainsFunc(current.GetGroups(), func(group *clustermap.Partition) bool {
		return group.HasReplica(clustermap.NodeID(s.NodeID)) && !isVoter[uint32(group.ID)]
	})
}

// chooseRecoveryNumber exceeds what the reachable nodes know. Only the time, in milliseconds, distinguishes it from the number
// of an earlier recovery of which they have no trace. No counter rises that fast. It is the median of now and the
// reachable nodes' clocks, since one that is behind in this recovery is as harmful as one that was ahead in the earlier one.
func (s *recoverySurvey) chooseRecoveryNumber(now time.Time) uint64 {
	greatest := max(s.clusterMap.Version, s.clusterMap.Configuration.Revision)
	clocks := []int64{now.UnixMilli()}
	for _, node := range s.nodes {
		clocks = append(clocks, node.UnixMilliseconds)
		for _, replica := range node.Replicas {
			greatest = max(greatest, replica.Membership.Recovery.GetNumber(), node.Partitions[replica.GroupId].GetConfigurationRevision())
		}
	}
	slices.Sort(clocks)
	return max(greatest+control.RecoveryGap, uint64(max(clocks[len(clocks)/2], 0)))
}

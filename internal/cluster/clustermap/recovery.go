package clustermap

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// suggestRecovery returns the command that ends the outage of the groups that wait for missing or old
// disks, or that finishes an interrupted recovery. It returns "" if neither is needed.
func (m *Map) suggestRecovery(descriptions Descriptions, newAddresses ...string) string {
	if !slices.ContainsFunc(m.GetGroups(), func(group *Partition) bool { return m.needsRecovery(group, descriptions) }) {
		return ""
	}
	var answering, lost []string
	for _, node := range m.Nodes {
		if descriptions[node.ID] != nil {
			answering = append(answering, node.Address)
		} else {
			lost = append(lost, node.Address)
		}
	}
	join := slices.Compact(slices.Sorted(slices.Values(append(answering[:1], newAddresses...))))
	command := "genswitch recover --join " + strings.Join(join, ",") + " --credentials DIR"
	if len(lost) > 0 {
		command += " --lost " + strings.Join(lost, ",")
	}
	return command
}

// locateMovedNodes returns m with the addresses at which the members without a description answer. The map itself cannot
// change without the control group.
func (m *Map) locateMovedNodes(ctx context.Context, pool *transport.Pool, descriptions Descriptions, seeds []string) (_ *Map, newAddresses []string) {
	candidates := slices.Clone(seeds)
	for _, moved := range askAllNodes(m, func(node Node) ([]*pb.NodeInfo, bool) {
		if descriptions[node.ID] == nil {
			return nil, false
		}
		response, err := DescribeNode(ctx, pool, node.GetTarget(), &pb.DescribeNodeRequest{AllMovedNodes: true})
		return response.GetMovedNodes(), err == nil
	}) {
		for _, node := range moved {
			candidates = append(candidates, node.Address)
		}
	}
	var addressesByID sync.Map
	var calls sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(candidates))) {
		calls.Go(func() {
			if response, err := DescribeNode(ctx, pool, transport.Target{Address: address}, &pb.DescribeNodeRequest{}); err == nil {
				addressesByID.Store(NodeID(response.Node.GetId()), response.Node.GetAddress())
			}
		})
	}
	calls.Wait()
	located := *m
	located.Nodes = slices.Clone(m.Nodes)
	for i, node := range m.Nodes {
		if address, isFound := addressesByID.Load(node.ID); isFound && descriptions[node.ID] == nil {
			located.Nodes[i].Address, newAddresses = address.(string), append(newAddresses, address.(string))
		}
	}
	return &located, newAddresses
}

// needsRecovery is false if no replica of a partition answers, since there is nothing to recover from. Any node has the control group's map.
func (m *Map) needsRecovery(group *Partition, descriptions Descriptions) bool {
	// A replica that was removed while its node was down still counts itself as a voter.
	var newest *pb.GroupInfo
	for _, groups := range descriptions {
		info := groups[group.ID]
		if info.GetHasLostMaps() || info.GetHasConflict() || max(info.GetRecoveryNumber(), m.Configuration.GetRecoveryNumber()) > m.Encoded.FinishedRecoveryNumber {
			return true
		}
		if len(info.GetVoters()) > 0 && info.CommitIndex >= newest.GetCommitIndex() {
			newest = info
		}
	}
	isSilent := func(id uint64) bool { return descriptions[NodeID(id)] == nil }
	if group == m.Control && newest == nil && len(descriptions) > 0 {
		return !slices.ContainsFunc(group.Replicas, func(node Node) bool { return !isSilent(uint64(node.ID)) })
	}
	lacksMajority := func(voters []uint64) bool {
		usable := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(voters))), func(id uint64) bool {
			info := descriptions[NodeID(id)][group.ID]
			// A proof that has all replies still waits for the entries that a silent voter reported.
			return !slices.Contains(info.GetVoters(), id) || info.HasStaleMajority || slices.ContainsFunc(info.AwaitedNodeIds, isSilent) ||
				info.Unproven && info.LeaderNodeId == 0 && slices.ContainsFunc(info.Voters, isSilent)
		})
		return len(voters) > 0 && len(usable) <= len(voters)/2
	}
	if len(newest.GetIncomingVoters()) > 0 {
		return lacksMajority(newest.IncomingVoters) || lacksMajority(newest.OutgoingVoters)
	}
	return lacksMajority(newest.GetVoters())
}

// IsUnconditionalEnd reports whether the end of the restore with id, which configuration lists, opens even a partition that a recovery
// has taken back to before that restore's last work. Every end at cluster version 1 does.
func IsUnconditionalEnd(configuration *pb.Configuration, id string) bool {
	return !slices.ContainsFunc(configuration.RestoreEnds, func(end *pb.RestoreEnd) bool { return end.RestoreId == id })
}

// DependsOnInspection reports whether running can open or empty partitions that have no upload of it, such as those that a recovery has taken
// back to before an activation. The inspection that allowed that does not hold after another recovery.
func DependsOnInspection(running *pb.Restore) bool {
	return running.UploadNumber == 0 && (running.BackupCount > 0 || running.CommitTime != 0 || running.Phase == pb.RestorePhase_RESTORE_PHASE_CANCELING)
}

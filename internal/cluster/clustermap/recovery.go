package clustermap

import (
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// suggestRecovery returns the command that ends the outage of the groups that wait for missing or old
// disks, or that finishes an interrupted recovery. It returns "" if neither is needed.
func (m *Map) suggestRecovery(descriptions Descriptions) string {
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
	command := "genswitch recover --join " + answering[0] + " --credentials DIR"
	if len(lost) > 0 {
		command += " --lost " + strings.Join(lost, ",")
	}
	return command
}

// needsRecovery is false if no replica of a partition answers, since there is nothing to recover from. Any node has the control group's map.
func (m *Map) needsRecovery(group *Partition, descriptions Descriptions) bool {
	// A replica that was removed while its node was down still counts itself as a voter.
	var newest *pb.GroupInfo
	for _, groups := range descriptions {
		info := groups[group.ID]
		if info.GetHasLostMaps() || max(info.GetRecoveryNumber(), m.Configuration.GetRecoveryNumber()) > m.Encoded.FinishedRecoveryNumber {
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

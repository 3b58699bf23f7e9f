package clustermap

import (
	"slices"
	"strings"
)

// suggestRecovery returns the command that ends the outage of the groups that wait for missing or old
// disks, or "" if none does.
func (m *Map) suggestRecovery(descriptions Descriptions) string {
	if !slices.ContainsFunc(m.GetGroups(), func(group *Partition) bool { return needsRecovery(group, descriptions) }) {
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

// needsRecovery is false if no replica answers, since there is nothing to recover from.
func needsRecovery(group *Partition, descriptions Descriptions) bool {
	isSilent := func(id uint64) bool { return descriptions[NodeID(id)] == nil }
	voterCount, usableCount := 0, 0
	for id, groups := range descriptions {
		if info := groups[group.ID]; slices.Contains(info.GetVoters(), uint64(id)) {
			voterCount = max(voterCount, len(info.Voters))
			if !info.HasStaleMajority && !slices.ContainsFunc(info.AwaitedNodeIds, isSilent) {
				usableCount++
			}
		}
	}
	return voterCount > 0 && usableCount <= voterCount/2
}

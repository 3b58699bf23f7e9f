package node

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// firstSurveyTimeout keeps a paused node from delaying every snapshot for which the other nodes' answers suffice.
const firstSurveyTimeout = 50 * time.Millisecond

// mayHoldLastCopy implements changelog.Config.MayHoldLastCopy. An outdated map only hides other copies.
func (m *member) mayHoldLastCopy(ctx context.Context, id changelog.GroupID) bool {
	current := m.watcher.GetMap()
	if current == nil || m.host.Load() == nil {
		return true
	}
	local := m.replicas.InspectPartitions()[uint32(id)]
	if local == nil {
		return false
	}
	findsCopies := func(ctx context.Context) bool {
		descriptions, survey := current.InspectNodes(ctx, m.pool)
		keys := keyspace.DecodeRange(local.Range)
		return hasLaterCopies(keyspace.PartitionID(id), keys, current.ListGaps(keys), descriptions, survey)
	}
	firstContext, cancel := context.WithTimeout(ctx, firstSurveyTimeout)
	defer cancel()
	return !findsCopies(firstContext) && !findsCopies(ctx)
}

// hasLaterCopies reports whether each of keys, the range of a lagging replica of partition id, is in that partition's
// leader, in a later partition, in the result of a split or in one of gaps. So two lagging replicas never rely on each other.
func hasLaterCopies(id keyspace.PartitionID, keys keyspace.Range, gaps []keyspace.Range, descriptions clustermap.Descriptions, survey *clustermap.Survey) bool {
	copies := slices.Clone(gaps)
	for nodeID, node := range survey.Nodes {
		for _, replica := range node.Replicas {
			otherID, otherKeys := keyspace.PartitionID(replica.PartitionId), keyspace.DecodeRange(replica.Range)
			isLeader := otherID == id && descriptions[nodeID][id].GetLeaderNodeId() == uint64(nodeID)
			if replica.Range != nil && (isLeader || otherID > id || !otherKeys.Contains(keys.First) || !otherKeys.Contains(keys.Last)) {
				copies = append(copies, otherKeys)
			}
		}
	}
	for key := keys.First; ; {
		index := slices.IndexFunc(copies, func(copied keyspace.Range) bool { return copied.Contains(key) })
		if index < 0 || copies[index].Contains(keys.Last) {
			return index >= 0
		}
		key = copies[index].Last.GetNext()
	}
}

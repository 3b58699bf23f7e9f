package clustermap

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A gap is the keys between two consecutive partitions of the map. It lies inside an erased organization, and no group holds it.

// IsInGap reports whether no partition holds key.
func (m *Map) IsInGap(key keyspace.Key) bool {
	return len(m.gaps) > 0 && !m.FindPartition(key).Range.Contains(key)
}

// ListGaps returns the gaps that overlap keys, in key order.
func (m *Map) ListGaps(keys keyspace.Range) []keyspace.Range {
	return slices.DeleteFunc(slices.Clone(m.gaps), func(gap keyspace.Range) bool { return !gap.Overlaps(keys) })
}

// IsRemoved reports whether replica is of a removed partition, or of a partition that a late request has split from one.
func (m *Map) IsRemoved(replica *pb.ReplicaStatus) bool {
	return m.GetGroup(keyspace.PartitionID(replica.PartitionId)) == nil &&
		(slices.Contains(m.Encoded.RemovedPartitionIds, replica.PartitionId) || replica.Range != nil && m.IsInGap(keyspace.DecodeKey(replica.Range.First)))
}

// findGaps returns false unless the partitions and the gaps cover the key space exactly once.
func findGaps(partitions []*Partition) (gaps []keyspace.Range, isCovered bool) {
	ranges := make([]keyspace.Range, 0, len(partitions))
	for i, partition := range partitions {
		if i > 0 {
			gap := keyspace.Range{First: partitions[i-1].Range.Last.GetNext(), Last: partition.Range.First.GetPrevious()}
			if gap.IsInsideOrg() {
				gaps, ranges = append(gaps, gap), append(ranges, gap)
			}
		}
		ranges = append(ranges, partition.Range)
	}
	return gaps, keyspace.FullRange.IsCoveredBy(ranges)
}

package clustermap

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ApplySplits adds to encoded those splits of a partition that it lacks, and returns their number.
// splits is oldest first. A child gets its parent's nodes, rotated so that the preferred leaders spread. It also
// gets the remaining moves, so that it does not stay between two copysets.
//
// The parent's log is the authority on a split: the map follows it.
func ApplySplits(encoded *pb.ClusterMap, parentID keyspace.PartitionID, splits []*pb.Split) (addedCount int) {
	index := slices.IndexFunc(encoded.Partitions, func(partition *pb.PartitionInfo) bool { return partition.Id == uint32(parentID) })
	if index < 0 {
		return 0
	}
	parent := encoded.Partitions[index]
	for _, split := range splits {
		remainder, isSuffix := keyspace.DecodeRange(parent.Range).CutSuffix(keyspace.DecodeRange(split.ChildRange))
		if !isSuffix {
			continue
		}
		nodeIDs := parent.Placement.NodeIds
		first := int(split.ChildId) % len(nodeIDs)
		parent.Range = remainder.Encode()
		encoded.Partitions = slices.Insert(encoded.Partitions, index+1, &pb.PartitionInfo{
			Id: split.ChildId, Range: split.ChildRange,
			Placement: &pb.Placement{
				Version: encoded.Version, NodeIds: slices.Concat(nodeIDs[first:], nodeIDs[:first]),
				QueuedMoves: listReplacements(slices.Concat(parent.Placement.Moves, parent.Placement.QueuedMoves)),
			},
		})
		addedCount++
	}
	return addedCount
}

// listReplacements returns copies of the moves that replace a voter.
func listReplacements(moves []*pb.ReplicaMove) (replacements []*pb.ReplicaMove) {
	for _, move := range moves {
		if move.GetSourceNodeId() != 0 {
			replacements = append(replacements, move.CloneVT())
		}
	}
	return replacements
}

package control

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

// findVacantPartitions groups by erased organization the partitions whose replicas are all vacant. A replica that has not applied every
// split could be the last copy of a child, so a majority is not enough.
func (s *survey) findVacantPartitions() map[string][]*clustermap.Partition {
	byOrg := map[string][]*clustermap.Partition{}
	for _, partition := range s.clusterMap.Partitions {
		if !partition.Range.IsInsideOrg() || len(partition.MoveTargets) > 0 {
			continue
		}
		nodes := partition.GetServingNodes()
		replicas := s.findReplicas(partition, nodes)
		if len(replicas) == len(nodes) && !slices.ContainsFunc(replicas, func(replica *pb.ReplicaStatus) bool { return replica.VacatingOrg == "" }) {
			byOrg[replicas[0].VacatingOrg] = append(byOrg[replicas[0].VacatingOrg], partition)
		}
	}
	return byOrg
}

// removeVacantPartitions deletes the vacant partitions of completely erased organizations from the map. Until the home partition
// has an erasure, the feed and backups learn of it from the other partitions.
func (c *controller) removeVacantPartitions(ctx context.Context, s *survey) error {
	for org, partitions := range s.findVacantPartitions() {
		home := s.clusterMap.FindPartition(keyspace.GetHomeKey(org)).ID
		reply, err := dispatch.CallAnyReplica(ctx, c.Dispatcher, home, func(ctx context.Context, client pb.DataClient) (*pb.GetErasureResponse, error) {
			return client.GetErasure(ctx, &pb.GetErasureRequest{PartitionId: uint32(home), Org: org})
		})
		if reply.GetIsErased() {
			err = c.removePartitions(ctx, partitions)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removePartitions does nothing during a gate, a restore or a SplitOrg request, each of which counts partitions or their lines.
func (c *controller) removePartitions(ctx context.Context, partitions []*clustermap.Partition) error {
	select {
	case c.gateSlot <- struct{}{}:
		defer func() { <-c.gateSlot }()
	default:
		return nil
	}
	_, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
		if len(next.Configuration.Restores) > 0 || c.orgSplitCount.Load() > 0 {
			return nil
		}
		for _, partition := range partitions {
			index := slices.IndexFunc(next.Partitions, func(info *pb.PartitionInfo) bool { return info.Id == uint32(partition.ID) })
			if index >= 0 && keyspace.DecodeRange(next.Partitions[index].Range) == partition.Range {
				next.Partitions = slices.Delete(next.Partitions, index, index+1)
				next.RemovedPartitionIds = append(next.RemovedPartitionIds, uint32(partition.ID))
				c.Logger.Info("removing a vacant partition", "partition", partition.ID, "partition_count", len(next.Partitions))
			}
		}
		return nil
	})
	return err
}

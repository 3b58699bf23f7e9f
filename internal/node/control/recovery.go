package control

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

const (
	// RecoveryGap exceeds the changes that a lost majority may have committed and published without the reachable nodes' knowledge.
	RecoveryGap = 1 << 16
	// Partition IDs have too few bits for a recovery number, so it selects one of partitionIDOffsetCount offsets.
	partitionIDOffsetCount = 1 << 20

	recoveryDeliveryTimeout = time.Second
	// historyCheckTimeout is well below the timeout of a node's description.
	historyCheckTimeout = 500 * time.Millisecond
)

// checkHistory refuses next if the control group may have lost committed maps, until RemoveNodes has skipped their
// versions. A router that holds such a map would ignore next, and with it a token's revocation.
func (c *controller) checkHistory(ctx context.Context, next *pb.ClusterMap) error {
	if c.log.GetStatus().RecoveryNumber > next.Configuration.RecoveryNumber {
		return apierror.New(apierror.Unavailable, "the recovery of the control group is unfinished: run `genswitch recover` again")
	}
	hasLostMaps, err := c.hasLostMaps(ctx, next.Version)
	if hasLostMaps {
		return apierror.New(apierror.Unavailable, "the control group lacks the committed map version %d, so its disks are old: run `genswitch recover`", next.Version)
	}
	return err
}

// hasLostMaps reports whether a map of minVersion or later was published that the control group lacks.
func (c *controller) hasLostMaps(ctx context.Context, minVersion uint64) (bool, error) {
	publishedVersion := c.Watcher.GetMap().Version
	if publishedVersion < minVersion {
		return false, nil
	}
	current, err := c.readMap(ctx)
	return err == nil && current.Version < publishedVersion, err
}

// HasLostMaps reports whether this node leads a control group that refuses changes because its disks are old.
// It is false if no majority confirms that within historyCheckTimeout.
func (s *Service) HasLostMaps(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, historyCheckTimeout)
	defer cancel()
	hasLostMaps, _ := runOnLeader(ctx, s, func(ctx context.Context, c *controller) (bool, error) {
		return c.hasLostMaps(ctx, c.State.getMap().GetVersion()+1)
	})
	return hasLostMaps
}

// RemoveNodes commits the map with which a recovered cluster continues.
func (s *Service) RemoveNodes(ctx context.Context, request *pb.RemoveNodesRequest) (*pb.ClusterMap, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ClusterMap, error) {
		return c.updateMap(ctx, func(next *pb.ClusterMap) error { return applyRecovery(next, request) })
	})
}

func applyRecovery(next *pb.ClusterMap, request *pb.RemoveNodesRequest) error {
	// next.Version is one past the committed version.
	if newest := request.NewestMap; newest.GetClusterId() == next.ClusterId && newest.Version >= next.Version {
		adoptLostMap(next, newest)
	}
	isNewRecovery := next.Configuration.RecoveryNumber < request.RecoveryNumber
	if skipLostCounters(next, request.RecoveryNumber); isNewRecovery {
		restore.ReleaseClosedScopes(next)
		restore.AddClosingRestores(next, request.ClosingRestores)
	}
	// A partition that still needs such an end stays closed, until FinishRecovery gives it a new restore.
	next.Configuration.EndedRestoreIds = slices.DeleteFunc(slices.Clone(next.Configuration.EndedRestoreIds), func(id string) bool {
		return clustermap.IsUnconditionalEnd(next.Configuration, id)
	})
	for _, reachableNode := range request.ReachableNodes {
		if i := slices.IndexFunc(next.Nodes, func(member *pb.NodeInfo) bool { return member.Id == reachableNode.Id }); i >= 0 {
			next.Nodes[i].Address = reachableNode.Address
		} else {
			registerNode(next, reachableNode)
		}
	}
	for _, group := range request.Groups {
		placeRecoveredGroup(next, group)
	}
	return removeNodes(next, request.NodeIds)
}

// skipLostCounters raises every counter above the values that a lost history may have used. A gap alone would give
// the same values to two recoveries from the same disks.
func skipLostCounters(next *pb.ClusterMap, recoveryNumber uint64) {
	configuration := next.Configuration
	next.Commands = &pb.CommandHistory{Sequence: next.Commands.GetSequence()}
	for _, counter := range []*uint64{&next.Version, &next.Commands.Sequence, &configuration.Revision, &configuration.Route.Epoch} {
		*counter = max(*counter+RecoveryGap, recoveryNumber)
	}
	// Recovery numbers can run ahead of the clock, and restored disks could repeat a generation ID that did.
	configuration.LastGenerationId = chooseGenerationID(configuration.LastGenerationId + RecoveryGap)
	// A recovery can repeat its request many times, which must not exhaust the partition IDs.
	if configuration.RecoveryNumber < recoveryNumber {
		configuration.RecoveryNumber = recoveryNumber
		next.LastPartitionId = getLastPartitionID(next) + RecoveryGap + uint32(recoveryNumber%partitionIDOffsetCount)
	}
}

// placeRecoveredGroup puts the nodes that have the group's state first in its placement, where routers look for it.
func placeRecoveredGroup(next *pb.ClusterMap, group *pb.RecoveredGroup) {
	placement := next.Control
	if group.Id != 0 {
		index := slices.IndexFunc(next.Partitions, func(partition *pb.PartitionInfo) bool { return partition.Id == group.Id })
		if index < 0 {
			return // recordMissingSplits adds it.
		}
		if placement = next.Partitions[index].Placement; group.NeedsNewId {
			restore.FailRestoresOfRecreatedPartition(next, keyspace.DecodeRange(next.Partitions[index].Range))
			next.RetiredPartitionIds = append(next.RetiredPartitionIds, group.Id)
			next.LastPartitionId++
			next.Partitions[index].Id = next.LastPartitionId
			next.RecreatedPartitionIds = append(next.RecreatedPartitionIds, next.LastPartitionId)
		}
	}
	others := slices.DeleteFunc(slices.Clone(placement.NodeIds), func(id uint64) bool { return slices.Contains(group.NodeIds, id) })
	placement.NodeIds = slices.Concat(group.NodeIds, others)[:len(placement.NodeIds)]
}

// FinishRecovery records the end of a recovery, once every partition has committed its configuration for exactly
// the range that the map has.
func (s *Service) FinishRecovery(ctx context.Context, request *pb.FinishRecoveryRequest) (*pb.ClusterMap, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ClusterMap, error) {
		if _, err := c.waitForDelivery(ctx, request.RecoveryNumber, recoveryDeliveryTimeout); err != nil {
			return nil, err
		}
		if err := c.backups.Restores.AdoptClosedScopes(ctx); err != nil {
			return nil, err
		}
		return c.updateMap(ctx, func(next *pb.ClusterMap) error {
			next.FinishedRecoveryNumber, next.RecreatedPartitionIds = max(next.FinishedRecoveryNumber, request.RecoveryNumber), nil
			return nil
		})
	})
}

// retireIfUnknown is for a node that has replicas. If the map lacks it, it joined in a history that a recovery has lost,
// and its logs contradict those of the groups.
func retireIfUnknown(next *pb.ClusterMap, nodeID uint64) {
	isKnown := slices.ContainsFunc(slices.Concat(next.Nodes, next.ReplacedNodes), func(node *pb.NodeInfo) bool { return node.Id == nodeID })
	if !isKnown && !slices.Contains(next.RetiredNodeIds, nodeID) {
		next.RetiredNodeIds = append(next.RetiredNodeIds, nodeID)
	}
}

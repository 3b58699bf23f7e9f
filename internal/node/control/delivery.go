package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// acknowledgement says that the keys have committed a revision. It also holds for any part of them.
type acknowledgement struct {
	keys     keyspace.Range
	revision uint64
}

// runDelivery appends each new configuration to all partitions, which the first one initializes.
func (c *controller) runDelivery(ctx context.Context) {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	finished := make(chan struct{}, 1)
	for {
		current, changed := c.Watcher.SubscribeToMap()
		// A lost map would overwrite what was committed after the disks were restored. Only its version shows one from before
		// a restore with memory. The next version is not checked, because a follower can publish it before this node applies it.
		if isLost, _ := c.hasLostMaps(ctx, c.State.getMap().GetVersion()+2); !isLost && !c.isFromOtherHistory(current) {
			if partitions := c.claimPendingPartitions(current); len(partitions) > 0 {
				deliveries.Go(func() { c.deliverConfiguration(ctx, current, partitions, finished) })
			}
		}
		select {
		case <-changed:
		case <-finished:
		case <-ctx.Done():
			return
		}
	}
}

// claimPendingPartitions returns the partitions that lack the configuration and have no append in progress.
func (c *controller) claimPendingPartitions(m *clustermap.Map) (partitions []*clustermap.Partition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, partition := range m.Encoded.Partitions {
		if !c.deliveringPartitions[partition.Id] && c.isPending(m.Encoded, partition, m.Configuration.Revision) {
			c.deliveringPartitions[partition.Id] = true
			partitions = append(partitions, m.Partitions[i])
		}
	}
	return partitions
}

// deliverConfiguration releases each claimed partition as soon as it has a result. It signals finished
// if that partition may need another append.
func (c *controller) deliverConfiguration(ctx context.Context, m *clustermap.Map, partitions []*clustermap.Partition, finished chan<- struct{}) {
	for fault.IsInjected(fault.AcknowledgeRouteEarly) && !isRouteDelivered(m.Encoded) && ctxtime.TrySleep(ctx, time.Second) {
	}
	record := &pb.AppendRequest{Configuration: m.Configuration, CloseTimestamp: getLastSnapshotTimestamp(m.Configuration)}
	c.appendRecords(ctx, partitions, record, func(partition *clustermap.Partition, response *pb.AppendResponse, err error) {
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			err = c.adoptClusterVersion(ctx, m, response)
		}
		if err != nil {
			c.Logger.Warn("a partition lacks the configuration", "partition", partition.ID, "revision", m.Configuration.Revision, "error", err)
			time.AfterFunc(retryDelay, func() {
				c.releasePartition(partition, nil)
				sendSignal(finished)
			})
			return
		}
		c.releasePartition(partition, response)
		if c.Watcher.GetMap() != m {
			sendSignal(finished)
		}
		sendSignal(c.acknowledged)
	})
}

// releasePartition ends a claim. response is nil after a failure.
func (c *controller) releasePartition(partition *clustermap.Partition, response *pb.AppendResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.deliveringPartitions, uint32(partition.ID))
	if response != nil {
		c.acknowledgements[uint32(partition.ID)] = acknowledgement{partition.Range, response.ConfigurationRevision}
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// getLastSnapshotTimestamp returns the timestamp that a record must close to carry configuration.
func getLastSnapshotTimestamp(configuration *pb.Configuration) (last uint64) {
	for _, generation := range configuration.Generations {
		last = max(last, generation.SnapshotTimestamp)
	}
	return last
}

// runDeliveryRecorder commits the fact that all partitions have a configuration. What clients are
// told derives from that record, so it does not regress when the controller changes.
func (c *controller) runDeliveryRecorder(ctx context.Context) {
	for {
		select {
		case <-c.acknowledged:
		case <-ctx.Done():
			return
		}
		// runDelivery follows the watcher, which can learn a map from a follower before this node applies it.
		for latest := c.Watcher.GetMap(); !c.isFromOtherHistory(latest) && c.isAcknowledgedEverywhere(latest.Encoded); {
			_, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
				if next.DeliveredConfiguration.GetRevision() < latest.Configuration.Revision {
					next.DeliveredConfiguration = latest.Configuration
				}
				return nil
			})
			if err == nil || !ctxtime.TrySleep(ctx, retryDelay) {
				break
			}
		}
	}
}

// isPending requires mutex.
func (c *controller) isPending(m *pb.ClusterMap, partition *pb.PartitionInfo, revision uint64) bool {
	if m.DeliveredConfiguration.GetRevision() >= revision {
		return false
	}
	confirmed, keys := c.acknowledgements[partition.Id], keyspace.DecodeRange(partition.Range)
	return confirmed.revision < revision || !confirmed.keys.Contains(keys.First) || !confirmed.keys.Contains(keys.Last)
}

// isAcknowledgedEverywhere runs after each acknowledgement, so it stops at the first pending partition.
func (c *controller) isAcknowledgedEverywhere(m *pb.ClusterMap) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(m.Partitions, func(partition *pb.PartitionInfo) bool { return c.isPending(m, partition, m.Configuration.Revision) })
}

// getPendingPartitions returns the partitions that are not known to have committed revision.
func (c *controller) getPendingPartitions(m *pb.ClusterMap, revision uint64) []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var pending []uint32
	for _, partition := range m.Partitions {
		if c.isPending(m, partition, revision) {
			pending = append(pending, partition.Id)
		}
	}
	return pending
}

// waitForDelivery returns a map that records the delivery of revision, or Unavailable after timeout.
func (c *controller) waitForDelivery(ctx context.Context, revision uint64, timeout time.Duration) (*pb.ClusterMap, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	delivered, err := c.waitForMap(ctx, func(m *pb.ClusterMap) bool { return m.DeliveredConfiguration.GetRevision() >= revision })
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "the change is committed and will complete by itself, but partitions %v do not have it yet",
			c.getPendingPartitions(c.State.getMap(), revision))
	}
	return delivered.Encoded, nil
}

func isRouteDelivered(m *pb.ClusterMap) bool {
	return m.DeliveredConfiguration.GetRevision() >= m.RouteChange.Revision
}

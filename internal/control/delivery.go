package control

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/dispatch"
	"github.com/genswitch/genswitch/internal/fault"
	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/pb"
	"github.com/genswitch/genswitch/internal/transport"
)

// runDelivery appends each new configuration to one partition, which the first one initializes.
// Partitions are independent, so one without a majority delays no other.
func (c *controller) runDelivery(ctx context.Context, partition *pb.PartitionInfo) {
	for ctx.Err() == nil {
		current, err := c.waitForMap(ctx, func(m *pb.ClusterMap) bool {
			return c.getAcknowledgedRevision(m, partition.Id) < m.Configuration.Revision
		})
		if err != nil {
			return
		}
		if fault.IsPlanted(fault.AcknowledgeRouteEarly) && !isRouteDelivered(current.Encoded) {
			sleepFor(ctx, 2*time.Second)
		}
		request := &pb.AppendRequest{PartitionId: partition.Id, Configuration: current.Configuration, InitialRange: partition.Range,
			CloseTimestamp: getLastSnapshotTimestamp(current.Configuration)}
		response, err := c.appendRecord(ctx, request, keyspace.DecodeRange(partition.Range))
		if err != nil {
			if sleepFor(ctx, retryDelay) {
				c.Logger.Warn("a partition lacks the configuration", "partition", partition.Id, "revision", current.Configuration.Revision, "error", err)
			}
			continue
		}
		c.mutex.Lock()
		c.acknowledgedRevisions[partition.Id] = response.ConfigurationRevision
		c.mutex.Unlock()
		select {
		case c.acknowledged <- struct{}{}:
		default:
		}
	}
}

// getLastSnapshotTimestamp returns the timestamp that a record must close to carry configuration.
func getLastSnapshotTimestamp(configuration *pb.Configuration) (last uint64) {
	for _, generation := range configuration.Generations {
		last = max(last, generation.SnapshotTimestamp)
	}
	return last
}

// appendRecord accepts only a reply that covers exactly expectedRange.
func (c *controller) appendRecord(ctx context.Context, request *pb.AppendRequest, expectedRange keyspace.Range) (*pb.AppendResponse, error) {
	response, err := dispatch.CallLeader(ctx, c.Dispatcher, keyspace.PartitionID(request.PartitionId), transport.InteractiveTraffic,
		func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
			return client.Append(ctx, request)
		})
	if err != nil {
		return nil, err
	}
	return response, checkRange(response.Range, expectedRange)
}

func checkRange(encoded *pb.KeyRange, expected keyspace.Range) error {
	if actual := keyspace.DecodeRange(encoded); actual != expected {
		return apierror.New(apierror.WrongRange, "the reply covers %s, expected %s", actual, expected)
	}
	return nil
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
		for latest := c.State.getMap(); len(c.getPendingPartitions(latest, latest.Configuration.Revision)) == 0; {
			_, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
				if next.DeliveredConfiguration.GetRevision() < latest.Configuration.Revision {
					next.DeliveredConfiguration = latest.Configuration
				}
				return nil
			})
			if err == nil || !sleepFor(ctx, retryDelay) {
				break
			}
		}
	}
}

func (c *controller) getAcknowledgedRevision(m *pb.ClusterMap, partitionID uint32) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.acknowledgedRevisions[partitionID], m.DeliveredConfiguration.GetRevision())
}

// getPendingPartitions returns the partitions that are not known to have committed revision.
func (c *controller) getPendingPartitions(m *pb.ClusterMap, revision uint64) []uint32 {
	var pending []uint32
	for _, partition := range m.Partitions {
		if c.getAcknowledgedRevision(m, partition.Id) < revision {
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

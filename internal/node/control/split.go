package control

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// A split has three steps: the map reserves the child's ID, the parent commits a split record, and
// the map follows. No step is remembered. A controller that ends after the first has wasted an ID,
// and after the second, its successor finds a partition whose range differs from the map's.

// getMaxConcurrentSplits bounds the pauses and store flushes of one round.
func getMaxConcurrentSplits(m *clustermap.Map) int { return max(8, len(m.Nodes)/4) }

// SplitOrg implements pb.ControlServer.
func (s *Service) SplitOrg(ctx context.Context, request *pb.SplitOrgRequest) (*pb.SplitOrgResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.SplitOrgResponse, error) {
		c.orgSplitCount.Add(1)
		defer c.orgSplitCount.Add(-1)
		response, keys := &pb.SplitOrgResponse{}, keyspace.GetOrgRange(request.Org)
		for round, isDone := 0, false; !isDone; round++ {
			if round >= unthrottledRoundCount && len(c.Watcher.GetMap().FindPartitions(keys)) < int(request.PartitionCount) {
				c.waitForMerges(ctx, keys)
			}
			err := c.runSplitRound(ctx, func(current *clustermap.Map) []*pb.SplitPartitionRequest {
				spanned := current.FindPartitions(keys)
				if isDone = len(spanned) >= int(request.PartitionCount); isDone {
					for _, partition := range spanned {
						response.PartitionIds = append(response.PartitionIds, uint32(partition.ID))
					}
				}
				return planOrgSplits(keyspace.HashName(request.Org), spanned, int(request.PartitionCount))
			})
			if err != nil {
				return nil, err
			}
		}
		return response, nil
	})
}

// planOrgSplits returns the next round of splits toward partitionCount parts of an organization, so
// that the widest final part is as narrow as it can be.
func planOrgSplits(orgHash uint64, spanned []*clustermap.Partition, partitionCount int) (requests []*pb.SplitPartitionRequest) {
	partCounts := slices.Repeat([]uint64{1}, len(spanned))
	getPartWidth := func(i int) uint64 {
		first, last := spanned[i].Range.GetDocumentHashes(orgHash)
		return (last - first) / partCounts[i]
	}
	for range partitionCount - len(spanned) {
		widest := 0
		for i := range spanned {
			if getPartWidth(i) > getPartWidth(widest) {
				widest = i
			}
		}
		partCounts[widest]++
	}
	for i, partition := range spanned {
		if partCounts[i] > 1 {
			first, _ := partition.Range.GetDocumentHashes(orgHash)
			request := newSplitRequest(partition)
			request.FirstKey = keyspace.Key{OrgHash: orgHash, DocumentHash: first + getPartWidth(i)*(partCounts[i]/2)}.Encode()
			requests = append(requests, request)
		}
	}
	return requests
}

func newSplitRequest(partition *clustermap.Partition) *pb.SplitPartitionRequest {
	return &pb.SplitPartitionRequest{PartitionId: uint32(partition.ID), ExpectedRange: partition.Range.Encode()}
}

func getLastPartitionID(m *pb.ClusterMap) uint32 {
	last := m.LastPartitionId
	for _, partition := range m.Partitions {
		last = max(last, partition.Id)
	}
	return last
}

// runSplitRound makes the first splits that plan returns for the current map. It takes the gate's
// slot, since a split would make a gate start over.
func (c *controller) runSplitRound(ctx context.Context, plan func(*clustermap.Map) []*pb.SplitPartitionRequest) error {
	select {
	case c.gateSlot <- struct{}{}:
		defer func() { <-c.gateSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var requests []*pb.SplitPartitionRequest
	_, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
		current, err := clustermap.Decode(next.CloneVT())
		if err != nil {
			return err
		}
		requests = plan(current)
		if requests = requests[:min(len(requests), getMaxConcurrentSplits(current))]; len(requests) > 0 && len(next.Partitions)+len(requests) > maxPartitionCount {
			return apierror.New(apierror.InvalidRequest, "the cluster has %d partitions, the limit is %d", len(next.Partitions), maxPartitionCount)
		}
		for _, request := range requests {
			next.LastPartitionId = getLastPartitionID(next) + 1
			request.ChildId = next.LastPartitionId
		}
		return nil
	})
	if err != nil {
		return err
	}
	var splits errgroup.Group
	for _, request := range requests {
		splits.Go(func() error {
			id := keyspace.PartitionID(request.PartitionId)
			reply, err := dispatch.CallLeader(ctx, c.Dispatcher, id, transport.InteractiveTraffic,
				func(ctx context.Context, client pb.DataClient) (*pb.SplitList, error) {
					return client.SplitPartition(ctx, request)
				})
			if err == nil {
				err = c.recordSplits(ctx, id, reply.Splits)
			}
			return err
		})
	}
	return splits.Wait()
}

// recordSplits makes the map follow the committed splits of a partition.
func (c *controller) recordSplits(ctx context.Context, parent keyspace.PartitionID, splits []*pb.Split) error {
	if fault.IsInjected(fault.StallSplits) {
		return apierror.New(apierror.Unavailable, "the splits of partition %d are not recorded", parent)
	}
	addedCount := 0
	updated, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
		addedCount = clustermap.ApplySplits(next, parent, splits)
		return nil
	})
	if err == nil && addedCount > 0 {
		c.Logger.Info("split a partition", "partition", parent, "child", splits[len(splits)-1].ChildId, "partition_count", len(updated.Partitions))
	}
	return err
}

// recordMissingSplits adds to the map the splits that the replicas in s have and their map lacks. It
// reports whether there was one.
func (c *controller) recordMissingSplits(ctx context.Context, s *survey) (isFound bool) {
	narrowed := map[keyspace.PartitionID]bool{}
	for _, node := range s.Nodes {
		for _, replica := range node.Replicas {
			partition := s.clusterMap.GetGroup(keyspace.PartitionID(replica.PartitionId))
			if partition != nil && replica.Range != nil && keyspace.DecodeKey(replica.Range.Last).Compare(partition.Range.Last) < 0 {
				narrowed[partition.ID] = true
			}
		}
	}
	for id := range narrowed {
		splits, err := c.Dispatcher.ListSplits(ctx, id)
		if err == nil {
			err = c.recordSplits(ctx, id, splits)
		}
		isFound = isFound || err == nil
	}
	return isFound
}

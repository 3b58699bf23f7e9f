package control

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// The default limit of a partition's bytes is a node's mean over minPartitionsPerNode, within minSplitBytes and maxSplitBytes.
	// A growing corpus therefore splits between organizations early, while moves are cheap.
	minPartitionsPerNode = 3
	minSplitBytes        = 1 << 30
	maxSplitBytes        = 16 << 30
	// A cut inside an organization adds a partition to each of its queries. So a partition that is mostly one organization may have
	// minSplitBytes for each partition of that organization, and at least minOrgSplitBytes. Their number then grows with the square
	// root of its size, in whatever order organizations are loaded. journal/partition-sizes.md has the measurements.
	minOrgSplitBytes = 2 << 30
	// It may also have orgSharePercent of a node's mean, up to fixedSearchWeight: below that size, a cut adds over half to the cost of its searches.
	// The first cuts come early so that a load can use several copysets. After them, it may have largeOrgPercent of that.
	orgSharePercent, largeOrgPercent = 60, 210
	// Toward the default limits, documents count as minDocumentBytes on average, since a search and a split cost time for each.
	minDocumentBytes = 4 << 10

	defaultSplitRequestsPerSecond = 10_000

	splitSurveyInterval = time.Second
	// sustainedLoadDuration is how long every survey must find a partition over its request limit.
	sustainedLoadDuration = 30 * time.Second
	// minSplitDocumentCount keeps a few large or busy documents from splitting without end.
	minSplitDocumentCount = 64
	// A node takes no further split in a round once its splits have maxRoundDocumentCount documents. The
	// partitions of one organization reach a limit together, and would lengthen each other's pauses.
	maxRoundDocumentCount = 100_000
	// splitRetryDelay follows an automatic split, whatever its outcome, unless the range has changed.
	splitRetryDelay = 10 * time.Second
)

// partitionLoad is what earlier surveys found of one partition, while it had one range.
type partitionLoad struct {
	keys          keyspace.Range
	surveyTime    time.Time
	requestCounts map[clustermap.NodeID]uint64
	// idleTime is the last survey at which no replica was over the request limit.
	idleTime time.Time
	// attemptTime is when a split was last planned.
	attemptTime time.Time
	// growth continues across a split.
	growth growthMeter
}

// splitPolicy chooses the partitions that are too large or too busy.
type splitPolicy map[keyspace.PartitionID]*partitionLoad

// runSplits splits partitions by size and by load, completes the splits of earlier controllers, and removes vacant partitions.
func (c *controller) runSplits(ctx context.Context) {
	policy := splitPolicy{}
	for ctxtime.TrySleep(ctx, scaleInterval(splitSurveyInterval, c.Watcher.GetMap())) {
		s := c.surveyNodes(ctx)
		c.recordMissingSplits(ctx, s)
		if err := c.removeVacantPartitions(ctx, s); err != nil && ctx.Err() == nil {
			c.Logger.Warn("cannot remove vacant partitions", "error", err)
		}
		if requests := policy.planSplits(s, time.Now()); len(requests) > 0 {
			// A request for a range that has changed since the survey does nothing.
			err := c.runSplitRound(ctx, func(*clustermap.Map) []*pb.SplitPartitionRequest { return requests })
			if err != nil && ctx.Err() == nil {
				c.Logger.Warn("cannot split a partition", "error", err)
			}
		}
	}
}

// planSplits returns the splits that are due at a survey.
func (p splitPolicy) planSplits(s *survey, now time.Time) (requests []*pb.SplitPartitionRequest) {
	limits := s.clusterMap.Encoded.SplitLimits
	p.recordLoads(s, now, float64(cmp.Or(limits.GetRequestsPerSecond(), defaultSplitRequestsPerSecond)))
	meanBytes, growthFactors, clusterGrowth := s.computeMeanSplitBytes(), p.findFastPartitions(s.clusterMap), p.sumGrowth()
	splitDocumentCounts := map[clustermap.NodeID]uint64{}
	isNodeOccupied := func(node clustermap.Node) bool { return splitDocumentCounts[node.ID] >= maxRoundDocumentCount }
	for _, partition := range s.clusterMap.Partitions {
		load, replicas := p[partition.ID], s.getReplicas(partition)
		if len(requests) == getMaxConcurrentSplits(s.clusterMap) || !isMajority(len(replicas), partition) || now.Sub(load.attemptTime) < splitRetryDelay ||
			slices.ContainsFunc(partition.Replicas, isNodeOccupied) ||
			slices.ContainsFunc(replicas, func(replica *pb.ReplicaStatus) bool { return isBuilding(replica, s.clusterMap.Configuration) }) {
			continue
		}
		largest := slices.MaxFunc(replicas, func(a, b *pb.ReplicaStatus) int { return cmp.Compare(a.DocumentCount, b.DocumentCount) })
		dataBytes, maxBytes := largest.TextBytes+largest.PayloadBytes, limits.GetTextBytes()
		if maxBytes == 0 {
			dataBytes, maxBytes = getSplitBytes(largest), min(max(meanBytes/minPartitionsPerNode, minSplitBytes), maxSplitBytes)
			if orgBytes := computeOrgSplitBytes(s.clusterMap, partition, largest); orgBytes > 0 {
				shareBytes := min(meanBytes*orgSharePercent/100, fixedSearchWeight<<20)
				if orgBytes > minOrgSplitBytes {
					shareBytes = shareBytes * largeOrgPercent / 100
				} else {
					// A partition that slow nodes have held back grows faster than the mean once the rest is loaded.
					shareBytes = uint64(float64(shareBytes) * min(1, clusterGrowth.getGrowthFactor()/load.growth.getGrowthFactor()))
				}
				// meanBytes grows with the partition, so the expected growth counts only toward orgBytes.
				orgBytes = uint64(float64(orgBytes) / cmp.Or(growthFactors[partition.ID], 1))
				maxBytes = max(meanBytes/minPartitionsPerNode, shareBytes, orgBytes)
				maxBytes = min(maxBytes, maxSplitBytes)
			}
		}
		isLarge := dataBytes > maxBytes || largest.DocumentCount > cmp.Or(limits.GetDocumentCount(), math.MaxUint64)
		isDivisible := largest.DocumentCount >= minSplitDocumentCount || largest.PayloadBytes > maxBytes
		if isDivisible && (isLarge || now.Sub(load.idleTime) >= sustainedLoadDuration) {
			request := newSplitRequest(partition)
			request.ByLoad, load.attemptTime = !isLarge, now
			requests = append(requests, request)
			for _, node := range partition.Replicas {
				splitDocumentCounts[node.ID] += largest.DocumentCount
			}
		}
	}
	return requests
}

func (p splitPolicy) sumGrowth() (total growthMeter) {
	for _, load := range p {
		total.byteCount, total.growthBytes = total.byteCount+load.growth.byteCount, total.growthBytes+load.growth.growthBytes
	}
	return total
}

// findFastPartitions returns the expected growth of each partition that would take over half of a node's share of a load. An organization
// there is cut early, while little has to move. Only the growth of the other partitions suggests that such a load goes on, so
// organizations that arrive one after another are cut by their present size.
func (p splitPolicy) findFastPartitions(m *clustermap.Map) map[keyspace.PartitionID]float64 {
	totalGrowthBytes := p.sumGrowth().growthBytes
	minGrowthBytes := max(minSplitBytes, totalGrowthBytes*uint64(m.Encoded.ReplicaCount)/uint64(len(m.Nodes))/2)
	factors, others := map[keyspace.PartitionID]float64{}, growthMeter{}
	for id, load := range p {
		if load.growth.growthBytes >= minGrowthBytes {
			factors[id] = load.growth.getGrowthFactor()
		} else {
			others.byteCount, others.growthBytes = others.byteCount+load.growth.byteCount, others.growthBytes+load.growth.growthBytes
		}
	}
	if 2*others.growthBytes < totalGrowthBytes {
		return nil
	}
	for id, factor := range factors {
		factors[id] = min(factor, others.getGrowthFactor())
	}
	return factors
}

func getSplitBytes(replica *pb.ReplicaStatus) uint64 {
	return max(replica.TextBytes+replica.PayloadBytes, replica.DocumentCount*minDocumentBytes)
}

// computeMeanSplitBytes takes the mean of the nodes that have answered, so that an outage causes no split.
func (s *survey) computeMeanSplitBytes() uint64 {
	var totalBytes uint64
	for _, node := range s.Nodes {
		for _, replica := range node.Replicas {
			totalBytes += getSplitBytes(replica)
		}
	}
	return totalBytes / uint64(max(len(s.Nodes), 1))
}

// computeOrgSplitBytes returns 0 if no organization has over half of the partition's text, since a cut between two is then even enough.
func computeOrgSplitBytes(m *clustermap.Map, partition *clustermap.Partition, replica *pb.ReplicaStatus) uint64 {
	if 2*replica.LargestOrgBytes <= replica.TextBytes {
		return 0
	}
	// Only the first and the last organization of a range can have other partitions.
	partitionCount := 1.0
	for _, hash := range []uint64{partition.Range.First.OrgHash, partition.Range.Last.OrgHash} {
		keys := keyspace.Range{First: keyspace.Key{OrgHash: hash}, Last: keyspace.Key{OrgHash: hash, DocumentHash: math.MaxUint64}}
		// Siblings that have split first must not raise the limit of a wider partition.
		first, last := partition.Range.GetDocumentHashes(hash)
		partitionCount = max(partitionCount, min(float64(len(m.FindPartitions(keys))), math.Round(math.MaxUint64/float64(last-first))))
	}
	return min(max(uint64(partitionCount)*minSplitBytes, minOrgSplitBytes), maxSplitBytes)
}

// isBuilding reports whether a split would make the replica plan a running build again.
func isBuilding(replica *pb.ReplicaStatus, configuration *pb.Configuration) bool {
	return slices.ContainsFunc(configuration.Generations, func(generation *pb.Generation) bool {
		return isIndexingUnready(generation) && !clustermap.FindGenerationStatus(replica, generation.Id).GetBuilt()
	})
}

func (p splitPolicy) recordLoads(s *survey, now time.Time, maxRequestRate float64) {
	maps.DeleteFunc(p, func(id keyspace.PartitionID, _ *partitionLoad) bool { return s.clusterMap.GetGroup(id) == nil })
	counts := map[keyspace.PartitionID]map[clustermap.NodeID]uint64{}
	for nodeID, node := range s.Nodes {
		for _, replica := range node.Replicas {
			id := keyspace.PartitionID(replica.PartitionId)
			if counts[id] == nil {
				counts[id] = map[clustermap.NodeID]uint64{}
			}
			counts[id][nodeID] = replica.RequestCount
		}
	}
	for _, partition := range s.clusterMap.Partitions {
		load := p[partition.ID]
		if load == nil || load.keys != partition.Range {
			load = &partitionLoad{keys: partition.Range, growth: cmp.Or(load, &partitionLoad{}).growth}
			p[partition.ID] = load
		}
		load.growth.recordSize(partition.Range, s.measurePartition(partition).dataBytes, now)
		isBusy := false
		for nodeID, previous := range load.requestCounts {
			// The difference is negative after a restart.
			isBusy = isBusy || float64(counts[partition.ID][nodeID])-float64(previous) > maxRequestRate*now.Sub(load.surveyTime).Seconds()
		}
		// The requests of a bulk load end with it, so the limits of size apply to them.
		if load.requestCounts, load.surveyTime = counts[partition.ID], now; !isBusy || load.growth.growthBytes >= minSplitBytes {
			load.idleTime = now
		}
	}
}

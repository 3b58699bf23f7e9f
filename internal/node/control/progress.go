package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	readinessInterval = 100 * time.Millisecond
	// finalReadinessInterval applies once a build is expected to end within a second.
	finalReadinessInterval = 25 * time.Millisecond
	// maxReadyLag is well under maxGateLag, so that a cutover right after `ready` passes the gate.
	maxReadyLag = 2 * time.Second
)

// survey is what the nodes of clusterMap reported.
type survey struct {
	*clustermap.Survey
	clusterMap *clustermap.Map
}

// getReplicas returns the reachable, initialized voters of partition.
func (s *survey) getReplicas(partition *clustermap.Partition) []*pb.ReplicaStatus {
	return s.findReplicas(partition, partition.Replicas)
}

func (s *survey) findReplicas(partition *clustermap.Partition, nodes []clustermap.Node) (replicas []*pb.ReplicaStatus) {
	for _, node := range nodes {
		if replica := s.GetReplica(node.ID, partition.ID); replica != nil && checkRange(replica.Range, partition.Range) == nil {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

func isMajority(count int, partition *clustermap.Partition) bool {
	return 2*count > len(partition.Replicas) || count > 0 && fault.IsInjected(fault.AcceptMinority)
}

// getProgress classifies a replica for a generation of configuration. A status from before its revision may predate a pause.
func (s *survey) getProgress(partition *clustermap.Partition, node clustermap.Node, configuration *pb.Configuration, generationID uint64) replicaProgress {
	replicas := s.findReplicas(partition, []clustermap.Node{node})
	if len(replicas) == 0 {
		return replicaAbsent
	}
	switch status := clustermap.FindGenerationStatus(replicas[0], generationID); {
	case replicas[0].ConfigurationRevision >= configuration.Revision && status.GetBuilt() && status.LagSeconds <= maxReadyLag.Seconds():
		return replicaOnTime
	case !partition.HasReplica(node.ID) && !clustermap.FindGenerationStatus(replicas[0], configuration.Route.GetActiveGenerationId()).GetBuilt():
		return replicaAbsent
	default:
		return replicaLate
	}
}

// checkCaughtUp reports whether a quorum of each partition has built the generation and follows its log, and whether no replica is late.
func (s *survey) checkCaughtUp(configuration *pb.Configuration, generationID uint64) (hasQuorums, hasAll bool) {
	hasAll = true
	for _, partition := range s.clusterMap.Partitions {
		getProgress := func(node clustermap.Node) replicaProgress {
			progress := s.getProgress(partition, node, configuration, generationID)
			hasAll = hasAll && progress != replicaLate
			return progress
		}
		if !hasQuorum(partition, getProgress) {
			return false, false
		}
	}
	return true, hasAll
}

// listLateReplicas returns, by node, the reachable replicas that have yet to build a generation, or to audit it.
func (s *survey) listLateReplicas(generationID uint64) (late []*pb.LateReplicas) {
	partitionIDs := map[string][]uint32{}
	for _, partition := range s.clusterMap.Partitions {
		for _, node := range partition.GetServingNodes() {
			if replica := s.GetReplica(node.ID, partition.ID); replica != nil && !clustermap.FindGenerationStatus(replica, generationID).GetBuilt() {
				partitionIDs[node.Address] = append(partitionIDs[node.Address], uint32(partition.ID))
			}
		}
	}
	for _, address := range slices.Sorted(maps.Keys(partitionIDs)) {
		late = append(late, &pb.LateReplicas{Address: address, PartitionIds: slices.Sorted(slices.Values(partitionIDs[address]))})
	}
	return late
}

// quorumTimes holds, by ID, when each unready generation was first caught up on a quorum of each partition.
type quorumTimes map[uint64]time.Time

// deleteStoppedBuilds makes the timeout start again after a pause.
func (m quorumTimes) deleteStoppedBuilds(configuration *pb.Configuration) {
	maps.DeleteFunc(m, func(id uint64, _ time.Time) bool {
		generation := findGenerationByID(configuration, id)
		return generation == nil || !isIndexingUnready(generation)
	})
}

// listReadyGenerations records s, and returns the generations of configuration that may become ready. Routers prefer
// other replicas to a late one, and after a cutover it refuses queries until it has passed the gate's record and an audit.
func (m quorumTimes) listReadyGenerations(s *survey, configuration *pb.Configuration, now time.Time) (ready []*pb.Generation) {
	for _, generation := range configuration.Generations {
		if !isIndexingUnready(generation) {
			continue
		}
		if hasQuorums, hasAll := s.checkCaughtUp(configuration, generation.Id); hasQuorums {
			m[generation.Id] = cmp.Or(m[generation.Id], now)
			if hasAll || now.Sub(m[generation.Id]) >= minorityGracePeriod {
				ready = append(ready, generation)
			}
		}
	}
	return ready
}

// generationSummary adds up the slowest replica of each partition.
type generationSummary struct {
	progress   *pb.GenerationProgress
	isBuilt    bool
	lagSeconds float64
	diskBytes  uint64
}

func (s *survey) summarizeGeneration(generationID uint64) generationSummary {
	summary := generationSummary{progress: &pb.GenerationProgress{}, isBuilt: true}
	for _, partition := range s.clusterMap.Partitions {
		var slowest *pb.GenerationStatus
		for _, replica := range s.getReplicas(partition) {
			status := clustermap.FindGenerationStatus(replica, generationID)
			if status == nil {
				status = &pb.GenerationStatus{DocumentsTotal: replica.DocumentCount, BytesTotal: replica.TextBytes}
			}
			if slowest == nil || status.BytesTotal+slowest.BytesDone > slowest.BytesTotal+status.BytesDone {
				slowest = status
			}
			summary.isBuilt = summary.isBuilt && status.Built
			summary.lagSeconds = max(summary.lagSeconds, status.LagSeconds)
			summary.diskBytes += status.DiskBytes
		}
		summary.isBuilt = summary.isBuilt && slowest != nil
		summary.progress.DocumentsDone += slowest.GetDocumentsDone()
		summary.progress.DocumentsTotal += slowest.GetDocumentsTotal()
		summary.progress.BytesDone += slowest.GetBytesDone()
		summary.progress.BytesTotal += slowest.GetBytesTotal()
		summary.progress.BytesShared += slowest.GetBytesShared()
	}
	return summary
}

type progressSample struct {
	time      time.Time
	bytesDone uint64
}

// estimateSeconds extrapolates the mean rate since this controller first saw the build running. Until a build that an earlier
// controller started has advanced under this one, it takes the mean since the build's creation.
func (c *controller) estimateSeconds(generation *pb.Generation, summary generationSummary) *float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if summary.isBuilt || generation.Ready {
		delete(c.buildStarts, generation.Id)
		return new(0.0)
	}
	if generation.Paused {
		delete(c.buildStarts, generation.Id)
		return nil
	}
	done, total := summary.progress.BytesDone, summary.progress.BytesTotal
	start, found := c.buildStarts[generation.Id]
	if !found {
		start = progressSample{time.Now(), done}
		c.buildStarts[generation.Id] = start
	}
	if creationTime := time.Unix(0, int64(generation.SnapshotTimestamp)); done <= start.bytesDone && creationTime.Before(c.startTime) {
		start = progressSample{creationTime, summary.progress.BytesShared}
	}
	if done <= start.bytesDone {
		return nil
	}
	return new(time.Since(start.time).Seconds() * float64(total-min(done, total)) / float64(done-start.bytesDone))
}

func isIndexingUnready(generation *pb.Generation) bool {
	return !generation.Ready && !generation.Paused
}

// runReadiness marks generations ready. Only a pause takes that back: lag does not.
func (c *controller) runReadiness(ctx context.Context) {
	times := quorumTimes{}
	for interval := readinessInterval; ctxtime.TrySleep(ctx, scaleInterval(interval, c.Watcher.GetMap())); {
		current, err := c.waitForMap(ctx, func(m *pb.ClusterMap) bool {
			times.deleteStoppedBuilds(m.Configuration)
			return slices.ContainsFunc(m.Configuration.Generations, isIndexingUnready)
		})
		if err != nil {
			return
		}
		s := c.surveyNodes(ctx)
		interval = readinessInterval
		for _, generation := range current.Configuration.Generations {
			if !isIndexingUnready(generation) {
				continue
			}
			if seconds := c.estimateSeconds(generation, s.summarizeGeneration(generation.Id)); seconds != nil && *seconds < 1 {
				interval = finalReadinessInterval
			}
		}
		for _, generation := range times.listReadyGenerations(s, current.Configuration, time.Now()) {
			c.markReady(ctx, generation, current.Configuration.Revision)
		}
	}
}

// markReady does nothing if the configuration has left revision. runReadiness retries.
func (c *controller) markReady(ctx context.Context, generation *pb.Generation, revision uint64) {
	updated, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
		if next.Configuration.Revision == revision {
			findGenerationByID(next.Configuration, generation.Id).Ready = true
		}
		return nil
	})
	if err == nil && findGenerationByID(updated.Configuration, generation.Id).GetReady() {
		c.Logger.Info("generation is ready", "generation", generation.Name)
	}
}

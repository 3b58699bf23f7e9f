package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// buildSlackDivisor bounds the share of a running build that a completed move can add to it.
	buildSlackDivisor = 10
	// avoidanceDuration is for how long a group avoids the target of a move that made no progress, and during a load a node that it has left.
	avoidanceDuration = 2 * time.Minute
)

// observation is what one round of calls to all nodes tells the planner. Absent entries read as zero.
type observation struct {
	nodes  map[uint64]nodeObservation
	groups map[uint32]groupObservation
	// raftMembers are the nodes that some leader counts as a voter or a learner.
	raftMembers map[uint64]bool
	// holdsMoves keeps the serving replicas of every partition unchanged while a gate verifies them.
	holdsMoves bool
	// timestamp is the controller's wall time in Unix nanoseconds.
	timestamp int64
}

// hasHeldMove reports whether a move waits only for the end of a gate.
func (o *observation) hasHeldMove() bool {
	for _, group := range o.groups {
		if len(group.readyTargets) > 0 {
			return o.holdsMoves
		}
	}
	return false
}

type nodeObservation struct {
	isUp, isReplaced bool
	// isSlow is the verdict of slownessTracker, and isLate means that the node is slow or on its way there.
	isSlow, isLate bool
	coreCount      uint32
	// downDuration is for how long controllers have found the node unreachable.
	downDuration time.Duration
	// freeBytes is 0 if the node did not report it. isDiskFull means that it reported 0.
	freeBytes  uint64
	isDiskFull bool
	// reservedBytes and remainingBuildBytes are the results of estimateBuildBytes.
	reservedBytes, remainingBuildBytes uint64
}

type groupObservation struct {
	// placementVersion names the placement that the other fields describe.
	placementVersion uint64
	hasLeader        bool
	leaderID         uint64
	// voters are the nodes that the leader counts as voters.
	voters []uint64
	// isSettled means that the leader's voters are those of the placement.
	isSettled bool
	// readyTargets are the targets of moves that can answer requests.
	readyTargets []uint64
	// stalledMoveTargets are those of which the leader has reported no progress for learnerTimeout.
	stalledMoveTargets []uint64
	// formerVoters are the nodes that the group has left recently.
	formerVoters []uint64
	// growthBytes is that of growthMeter.
	growthBytes uint64
	// stalledReaders have been behind the log, without progress, for learnerTimeout.
	stalledReaders []uint64
	// stalledTargets are the readers and the targets of moves that stalled recently.
	stalledTargets []uint64
	partitionSize
	groupLoad
}

// groupLoad has the results of readSample.
type groupLoad struct {
	readLoad, peakReadLoad float64
	// loadShare is peakReadLoad over the load of all partitions when the cluster last had traffic, if hasLoadShare.
	loadShare    float64
	hasLoadShare bool
}

// groupSample is what the next round needs to know of a group.
type groupSample struct {
	commitIndex uint64
	reads       readSample
	load        groupLoad
	move        moveSample
	partitionSize
	growth growthMeter
	// voterTimes holds when each node was last found among the placed voters.
	voterTimes map[uint64]time.Time
	// readerProgressTimes holds when each reader was last found current or catching up.
	readerProgressTimes map[clustermap.NodeID]time.Time
}

// moveSample follows the progress of a group's moves.
type moveSample struct {
	// progressTimes holds when each target was last found current or catching up.
	progressTimes map[clustermap.NodeID]time.Time
	// stallTimes holds when a move to each node was last found stalled.
	stallTimes map[uint64]time.Time
}

// recordProgress returns the stalled targets of the group's moves. Time without a leader does not count.
func (s *moveSample) recordProgress(group *clustermap.Partition, leader *pb.GroupInfo, now time.Time) (stalled []uint64) {
	maps.DeleteFunc(s.stallTimes, func(_ uint64, stallTime time.Time) bool { return now.Sub(stallTime) > avoidanceDuration })
	previousTimes := s.progressTimes
	s.progressTimes = map[clustermap.NodeID]time.Time{}
	for _, target := range group.MoveTargets {
		progressTime, found := previousTimes[target.ID]
		if !found || leader == nil || slices.Contains(slices.Concat(leader.ProgressingLearners, leader.Voters), uint64(target.ID)) {
			progressTime = now
		}
		if now.Sub(progressTime) < learnerTimeout {
			s.progressTimes[target.ID] = progressTime
		} else {
			stalled = append(stalled, uint64(target.ID))
			s.recordStall(target.ID, now)
		}
	}
	return stalled
}

func (s *moveSample) recordStall(nodeID clustermap.NodeID, now time.Time) {
	if s.stallTimes == nil {
		s.stallTimes = map[uint64]time.Time{}
	}
	s.stallTimes[uint64(nodeID)] = now
}

// recordReaderProgress returns the stalled readers, such as one that the controller reaches but the leader does not.
func (s *groupSample) recordReaderProgress(group *clustermap.Partition, leader *pb.GroupInfo, descriptions clustermap.Descriptions,
	previous groupSample, now time.Time,
) (stalled []uint64) {
	s.readerProgressTimes = map[clustermap.NodeID]time.Time{}
	for _, reader := range group.Readers {
		progressTime, found := previous.readerProgressTimes[reader.ID]
		if !found || leader == nil || slices.Contains(leader.ProgressingLearners, uint64(reader.ID)) ||
			descriptions[reader.ID][group.ID].GetAppliedIndex() >= previous.commitIndex {
			progressTime = now
		}
		if s.readerProgressTimes[reader.ID] = progressTime; now.Sub(progressTime) >= learnerTimeout {
			stalled = append(stalled, uint64(reader.ID))
			s.move.recordStall(reader.ID, now)
		}
	}
	return stalled
}

// followGrowth returns the fields of groupObservation with those names. dataBytes is 0 if no replica has answered.
func (s *groupSample) followGrowth(group *clustermap.Partition, dataBytes uint64, previous groupSample, now time.Time) (growthBytes uint64, formerVoters []uint64) {
	s.growth, s.voterTimes = previous.growth, map[uint64]time.Time{}
	s.growth.recordSize(group.Range, dataBytes, now)
	for id, voterTime := range previous.voterTimes {
		if now.Sub(voterTime) < avoidanceDuration && !group.HasReplica(clustermap.NodeID(id)) {
			s.voterTimes[id], formerVoters = voterTime, append(formerVoters, id)
		}
	}
	for _, node := range group.Replicas {
		s.voterTimes[uint64(node.ID)] = now
	}
	return s.growth.growthBytes, formerVoters
}

// observer turns the answers of successive rounds into observations.
type observer struct {
	downSince  map[clustermap.NodeID]time.Time
	samples    map[keyspace.PartitionID]groupSample
	sampleTime time.Time
	slowness   slownessTracker
	// rounds offers the answers of each round to runProxySelection.
	rounds chan clustermap.Descriptions
}

// observeCluster makes two calls to each node, and takes about a second at most.
func (c *controller) observeCluster(ctx context.Context, o *observer) *observation {
	m := c.Watcher.GetMap()
	descriptions, surveyed := m.InspectNodes(ctx, c.Pool)
	select {
	case o.rounds <- descriptions:
	default:
	}
	return o.buildObservation(m, &survey{surveyed, m}, descriptions, time.Now())
}

func (o *observer) buildObservation(m *clustermap.Map, s *survey, descriptions clustermap.Descriptions, now time.Time) *observation {
	result := &observation{nodes: map[uint64]nodeObservation{}, groups: map[uint32]groupObservation{}, raftMembers: map[uint64]bool{}, timestamp: now.UnixNano()}
	downSince, leaders := map[clustermap.NodeID]time.Time{}, map[keyspace.PartitionID]*pb.GroupInfo{}
	o.recordSlowness(s, now)
	for i, node := range m.Nodes {
		if descriptions[node.ID] == nil {
			if downSince[node.ID] = o.downSince[node.ID]; downSince[node.ID].IsZero() {
				downSince[node.ID] = now.Add(-getRecordedDownDuration(m.Encoded.Nodes[i], now.Add(-scaleInterval(maxObservationGap, m))))
			}
			result.nodes[uint64(node.ID)] = nodeObservation{downDuration: now.Sub(downSince[node.ID])}
			continue
		}
		status := s.Nodes[node.ID]
		reservedBytes, remainingBuildBytes := estimateBuildBytes(status, m.Configuration)
		result.nodes[uint64(node.ID)] = nodeObservation{
			reservedBytes: reservedBytes, remainingBuildBytes: remainingBuildBytes,
			isUp: true, isSlow: o.slowness[node.ID].isSlow, isLate: o.slowness[node.ID].lateDuration > 0, coreCount: status.GetCoreCount(),
			freeBytes: status.GetDiskBuildBytes(), isDiskFull: status != nil && status.DiskBuildBytes == 0,
		}
		for id, info := range descriptions[node.ID] {
			if clustermap.NodeID(info.LeaderNodeId) == node.ID && info.Term >= leaders[id].GetTerm() {
				leaders[id] = info
			}
		}
	}
	for _, node := range m.Encoded.ReplacedNodes {
		result.nodes[node.Id] = nodeObservation{isReplaced: true}
	}
	for _, leader := range leaders {
		for _, member := range slices.Concat(leader.Voters, leader.Learners) {
			result.raftMembers[member] = true
		}
	}
	samples := make(map[keyspace.PartitionID]groupSample, len(m.Partitions)+1)
	for _, group := range m.GetGroups() {
		leader, previous := leaders[group.ID], o.samples[group.ID]
		sample := groupSample{commitIndex: leader.GetCommitIndex(), reads: s.sampleReads(group, descriptions, previous.reads, now.Sub(o.sampleTime))}
		observed := groupObservation{
			placementVersion: group.PlacementVersion, hasLeader: leader != nil, leaderID: leader.GetLeaderNodeId(), voters: leader.GetVoters(), groupLoad: groupLoad{readLoad: sample.reads.load},
			isSettled: leader != nil && group.ClassifyReplica(clustermap.NodeID(leader.LeaderNodeId), leader).IsHealthy(),
		}
		if sample.reads.measuredDuration < readLoadTimeConstant/2 {
			observed.readLoad = -1 // A new controller's first rounds can show a burst.
		}
		sample.move = previous.move
		observed.stalledMoveTargets = sample.move.recordProgress(group, leader, now)
		observed.stalledReaders = sample.recordReaderProgress(group, leader, descriptions, previous, now)
		observed.stalledTargets = slices.Collect(maps.Keys(sample.move.stallTimes))
		// A late answer must not look like an empty partition.
		size := s.measurePartition(group)
		sample.partitionSize = cmp.Or(size, previous.partitionSize)
		sample.reads.followPeak(previous.reads, sample.textBytes, now.Sub(o.sampleTime))
		observed.peakReadLoad = sample.reads.peakLoad
		observed.partitionSize = sample.partitionSize
		observed.growthBytes, observed.formerVoters = sample.followGrowth(group, size.dataBytes, previous, now)
		for _, target := range group.MoveTargets {
			// The answers of one round are not simultaneous, so the previous round sets the index to reach.
			info := descriptions[target.ID][group.ID]
			if slices.Contains(slices.Concat(leader.GetLearners(), leader.GetVoters()), uint64(target.ID)) && !info.GetUnproven() &&
				previous.commitIndex > 0 && info.GetAppliedIndex() >= previous.commitIndex && (group == m.Control || s.canTargetAnswer(group, target, m.Configuration)) {
				observed.readyTargets = append(observed.readyTargets, uint64(target.ID))
			}
		}
		observed.loadShare, observed.hasLoadShare = previous.load.loadShare, previous.load.hasLoadShare
		samples[group.ID], result.groups[uint32(group.ID)] = sample, observed
	}
	result.measureLoadShares()
	for id, sample := range samples {
		sample.load = result.groups[uint32(id)].groupLoad
		samples[id] = sample
	}
	o.downSince, o.samples, o.sampleTime = downSince, samples, now
	return result
}

// canTargetAnswer reports whether the target of a move has every generation that queries can name, and
// is near the slowest voter in every running build.
func (s *survey) canTargetAnswer(partition *clustermap.Partition, target clustermap.Node, configuration *pb.Configuration) bool {
	targets := s.findReplicas(partition, []clustermap.Node{target})
	if len(targets) == 0 {
		return false
	}
	getRemainingBytes := func(status *pb.GenerationStatus) uint64 { return status.GetBytesTotal() - status.GetBytesDone() }
	for _, generation := range configuration.Generations {
		status := clustermap.FindGenerationStatus(targets[0], generation.Id)
		if generation.Paused || status.GetBuilt() && status.LagSeconds <= maxReadyLag.Seconds() {
			continue
		}
		isNoFurther := func(voter *pb.ReplicaStatus) bool {
			other := clustermap.FindGenerationStatus(voter, generation.Id)
			return !other.GetBuilt() && getRemainingBytes(status) <= getRemainingBytes(other)+status.BytesTotal/buildSlackDivisor
		}
		if generation.Ready || status == nil || !slices.ContainsFunc(s.getReplicas(partition), isNoFurther) {
			return false
		}
	}
	return true
}

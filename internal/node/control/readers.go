package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// A load is a number of cores: the time that reads take in a second. journal/readers.md has the measurements.
const (
	// readCostSeconds is what a read costs a node besides its search, mostly in messages.
	readCostSeconds = 250e-6
	// By default, a node is hot at the load of hotReadsPerCoreSecond for each core, which is 30% of it. Below that, a reader costs
	// more in copies and builds than it saves. During a build, which it would lengthen, that is buildLoadFactor times as much.
	hotReadsPerCoreSecond, buildLoadFactor = 1200, 2.5
	// Hot nodes that are maxLoadRatio times as busy as the others get a reader for a partition that causes minLoadShare of that.
	// The time in searches includes waits for a core, so that is about 1.25 times the CPU use.
	maxLoadRatio, minLoadShare = 1.8, 0.2
	// A reader goes to a node with up to readerLoadRatio times the load of another if that fills a copyset, and as much again for another zone.
	readerLoadRatio = 1.2
	// maxReaderMoveCount new readers at once use what the voters can send. With more, each would only arrive later.
	maxReaderMoveCount = 3
	// maxReaderCount bounds the cost of a write to the leader.
	maxReaderCount = 12
	// readLoadTimeConstant smooths loads, so that a burst neither adds nor removes a reader.
	readLoadTimeConstant = 10 * time.Second
	// A peak of the load fades over one more readLoadTimeConstant for each peakTextBytes, which is several times as long as a reader takes to copy.
	peakTextBytes = 64 << 20
)

// readSample follows the reads of a partition.
type readSample struct {
	// seconds has the cost of all reads on each replica that has reported it.
	seconds map[clustermap.NodeID]float64
	// load is that of all replicas. It is negative while it is unknown.
	load float64
	// peakLoad follows load up at once, and down slowly.
	peakLoad float64
	// measuredDuration is the time that load covers.
	measuredDuration time.Duration
}

// followPeak takes the size of the partition.
func (s *readSample) followPeak(previous readSample, textBytes uint64, elapsed time.Duration) {
	timeConstant := readLoadTimeConstant.Seconds() * float64(1+textBytes/peakTextBytes)
	s.peakLoad = max(s.load, previous.peakLoad*timeConstant/(timeConstant+elapsed.Seconds()))
}

// sampleReads omits a replica that has just restarted or appeared, and keeps the previous load if that leaves none.
func (s *survey) sampleReads(group *clustermap.Partition, descriptions clustermap.Descriptions, previous readSample, elapsed time.Duration) readSample {
	sample := readSample{seconds: map[clustermap.NodeID]float64{}, load: previous.load, measuredDuration: previous.measuredDuration}
	addedSeconds, isMeasured := 0.0, false
	for _, node := range group.GetServingNodes() {
		info, replica := descriptions[node.ID][group.ID], s.GetReplica(node.ID, group.ID)
		if info == nil || replica == nil {
			continue
		}
		seconds := float64(info.ReadCount)*readCostSeconds + time.Duration(replica.SearchNanoseconds).Seconds()
		if previousSeconds, isKnown := previous.seconds[node.ID]; isKnown && seconds >= previousSeconds {
			// Searches that wait for the disk run side by side, and can report more time than the node has.
			addedSeconds, isMeasured = addedSeconds+min(seconds-previousSeconds, float64(cmp.Or(s.Nodes[node.ID].CoreCount, math.MaxUint32))*elapsed.Seconds()), true
		}
		sample.seconds[node.ID] = seconds
	}
	switch load := addedSeconds / elapsed.Seconds(); {
	case previous.seconds == nil:
		sample.load = -1
	case isMeasured:
		sample.load += (load - sample.load) * elapsed.Seconds() / (elapsed + min(sample.measuredDuration, readLoadTimeConstant)).Seconds()
		sample.measuredDuration += elapsed
	}
	return sample
}

func (n *plannedNode) getCoreCount() float64 { return float64(max(n.coreCount, 1)) }

func (n *plannedNode) getCoreLoad() float64 { return n.readLoad / n.getCoreCount() }

// sumReadLoads returns the load and the cores of nodes.
func sumReadLoads(nodes []*plannedNode) (load, coreCount float64) {
	for _, node := range nodes {
		load, coreCount = load+node.readLoad, coreCount+node.getCoreCount()
	}
	return load, coreCount
}

// listServingNodes returns the running nodes that answer the group's reads once its moves are complete.
func (p *planner) listServingNodes(group *plannedGroup) []*plannedNode {
	nodes := slices.Clone(group.plannedVoters)
	for _, id := range group.listReaderIDs() {
		nodes = append(nodes, p.nodesByID[id])
	}
	return slices.DeleteFunc(nodes, func(node *plannedNode) bool { return !node.isUp })
}

// addReadLoad divides the load of group among its nodes by their cores. It adds that with a sign of 1, and removes it with -1.
func (p *planner) addReadLoad(group *plannedGroup, sign float64) {
	nodes := p.listServingNodes(group)
	_, coreCount := sumReadLoads(nodes)
	for _, node := range nodes {
		node.readLoad += sign * max(group.readLoad, 0) * node.getCoreCount() / coreCount
	}
}

// getHotLoad returns the mean load above which nodes are hot.
func (p *planner) getHotLoad(nodes []*plannedNode) float64 {
	_, coreCount := sumReadLoads(nodes)
	defaultRate := hotReadsPerCoreSecond * coreCount / float64(max(len(nodes), 1))
	return cmp.Or(float64(p.next.PlacementPolicy.GetHotReadsPerSecond()), defaultRate) * readCostSeconds
}

// adjustReaders gives the partitions of hot nodes one more reader in turn, the busiest first, until none needs another.
func (p *planner) adjustReaders() {
	groups := slices.DeleteFunc(slices.Clone(p.groups[1:]), func(group *plannedGroup) bool {
		p.addReadLoad(group, 1)
		return len(group.ReaderNodeIds)+group.neededCopysetCount == 0 && group.readLoad <= 0
	})
	groups = slices.DeleteFunc(groups, func(group *plannedGroup) bool {
		return p.tryRemoveReader(group) || !group.isSettled ||
			slices.ContainsFunc(slices.Concat(group.Moves, group.QueuedMoves), func(move *pb.ReplicaMove) bool { return !move.IsReader })
	})
	for _, group := range groups {
		p.addExpectedReaders(group)
	}
	clusterLoad, clusterCoreCount := sumReadLoads(slices.Concat(p.zones...))
	hotLoadFactor := 1.0
	if p.limits.isBuilding {
		hotLoadFactor = buildLoadFactor
	}
	for len(groups) > 0 {
		slices.SortStableFunc(groups, func(a, b *plannedGroup) int {
			return cmp.Compare(b.readLoad*float64(len(clustermap.ListPlacedNodes(a.Placement))), a.readLoad*float64(len(clustermap.ListPlacedNodes(b.Placement))))
		})
		groups = slices.DeleteFunc(groups, func(group *plannedGroup) bool {
			if len(group.listReaderIDs()) >= maxReaderCount || len(group.QueuedMoves) > 0 || len(group.Moves) >= min(p.maxGroupMoveCount, maxReaderMoveCount) {
				return true
			}
			nodes := p.listServingNodes(group)
			load, coreCount := sumReadLoads(nodes)
			otherCoreLoad := (clusterLoad - load) / max(clusterCoreCount-coreCount, 1)
			needsReader := load > max(float64(len(nodes))*p.getHotLoad(nodes)*hotLoadFactor, maxLoadRatio*coreCount*otherCoreLoad) && group.readLoad > minLoadShare*load
			// Its node must keep the disk space for its next build. One that would be busier than the present nodes would only add a copy.
			return !needsReader || !p.tryAddReader(group, func(node *plannedNode) float64 {
				if node.incomingCount >= p.movesPerNode || node.spareBytes <= int64(group.readerBytes) {
					return math.Inf(1)
				}
				return (node.getCoreLoad() + group.readLoad/(coreCount+node.getCoreCount())) / (load / coreCount)
			})
		})
	}
}

// tryRemoveReader takes a reader away if that is lost or slow, or holds disk space that a build needs. It also does so once the other
// nodes, or the partition's share of them, would be under half of the threshold, and no recent peak has needed it.
func (p *planner) tryRemoveReader(group *plannedGroup) bool {
	readers, nodes := group.ReaderNodeIds, p.listServingNodes(group)
	otherCount, hotLoad := float64(len(nodes)-1), p.getHotLoad(nodes)
	index := slices.IndexFunc(readers, func(id uint64) bool {
		observed := p.observed.nodes[id]
		return p.isLearnerLost(id) || observed.isSlow || observed.remainingBuildBytes > observed.freeBytes || slices.Contains(group.stalledReaders, id)
	})
	if index < 0 && len(readers) > group.keptCopysetCount*len(group.NodeIds) && group.readLoad >= 0 && group.peakReadLoad < otherCount*hotLoad &&
		min(p.sumLoadsWithoutLastReader(group, nodes), group.readLoad/minLoadShare) < otherCount*hotLoad/2 {
		index = len(readers) - 1
	}
	if index >= 0 {
		p.removeReader(group, readers[index])
	}
	return index >= 0
}

// sumLoadsWithoutLastReader returns the load that the group's other nodes would have.
func (p *planner) sumLoadsWithoutLastReader(group *plannedGroup, nodes []*plannedNode) float64 {
	load, coreCount := sumReadLoads(nodes)
	if reader := p.nodesByID[group.ReaderNodeIds[len(group.ReaderNodeIds)-1]]; reader.isUp {
		load -= reader.readLoad - group.readLoad*reader.getCoreCount()/coreCount
	}
	return load
}

// addExpectedReaders waits for the end of a load, which readers would slow, and for a new controller's first measurement.
func (p *planner) addExpectedReaders(group *plannedGroup) {
	if p.limits.isGrowing || p.limits.isBuilding || group.readLoad < 0 || p.needsRepair(group) ||
		len(group.listReaderIDs()) >= group.getExpectedReaderCount() {
		return
	}
	// Other partitions will leave a reader's node, so only the cluster as a whole needs the space for its next build.
	var spareBytes int64
	for _, node := range slices.Concat(p.zones...) {
		spareBytes += node.spareBytes
	}
	for _, other := range p.groups {
		spareBytes -= int64(max(0, other.getExpectedReaderCount()-len(other.ReaderNodeIds)-len(other.Moves))) * int64(other.readerBytes)
	}
	getLoadRatio := func(node *plannedNode) float64 {
		return float64(node.searchLoad+group.replicaSearchWeight) / float64(group.replicaSearchWeight*maxReaderNodePercent/100)
	}
	for spareBytes > 0 && len(group.listReaderIDs()) < group.getExpectedReaderCount() {
		if !p.tryAddReader(group, getLoadRatio) {
			return
		}
	}
}

// tryAddReader chooses among the nodes whose getLoadRatio, their load with the reader over what is acceptable, is under 1.
// It fills one copyset, so that whole partitions can leave that in turn.
func (p *planner) tryAddReader(group *plannedGroup, getLoadRatio func(*plannedNode) float64) bool {
	readerIDs := group.listReaderIDs()
	candidates := slices.DeleteFunc(slices.Concat(p.zones...), func(node *plannedNode) bool {
		return node.isLate || !node.canJoin(group) || node.freeBytes <= group.diskBytes || slices.Contains(readerIDs, node.Id) || getLoadRatio(node) >= 1
	})
	if len(candidates) == 0 {
		return false
	}
	zoneCounts := map[string]int{}
	for _, id := range readerIDs {
		zoneCounts[p.nodesByID[id].Zone]++
	}
	getRank := func(node *plannedNode) float64 {
		return getLoadRatio(node) * math.Pow(readerLoadRatio, float64(zoneCounts[node.Zone]-convertToRank(node.hasPeerWithMoreReaders(len(group.plannedVoters)-1))))
	}
	target := slices.MinFunc(candidates, func(a, b *plannedNode) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.Id, b.Id))
	})
	p.addReadLoad(group, -1)
	group.QueuedMoves, group.Version = append(group.QueuedMoves, &pb.ReplicaMove{TargetNodeId: target.Id, IsReader: true}), p.next.Version
	p.addReadLoad(group, 1)
	target.addReaderLoad(group, 1)
	p.startQueuedMoves(group)
	return true
}

func (p *planner) removeReader(group *plannedGroup, nodeID uint64) {
	p.addReadLoad(group, -1)
	dropLearners(group.Placement, p.next.Version, nodeID)
	p.addReadLoad(group, 1)
	p.recordChange(group, "removed a reader", nodeID, 0)
}

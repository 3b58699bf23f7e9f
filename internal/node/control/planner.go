package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// Defaults of pb.PlacementPolicy.
const (
	DefaultDeadNodeTimeout = 5 * time.Minute
	DefaultMovesPerNode    = 2
)

const (
	// learnerTimeout is how long a reader or the target of a move may be unreachable before it is dropped.
	// It also limits how long a move may make no progress.
	learnerTimeout = 15 * time.Second
	// downDurationStep is the most that a change of the controller adds to the timeout of an unreachable node.
	downDurationStep = 5 * time.Second
	// maxObservationGap covers one downDurationStep and a few elections.
	maxObservationGap = 15 * time.Second
	// diskBytesPerTextByte estimates the disk space of a replica: its snapshot, store and two generations.
	// A large replica needs only moveSlackBytes beyond the measured size of two generations.
	diskBytesPerTextByte, moveSlackBytes = 2, 1 << 30
	// maxGroupMoveCount lets all voters of a partition move together, or two copysets of readers arrive. More copies would only share the same sources.
	maxGroupMoveCount = 6
	// maxCandidateCount bounds the nodes of one zone that are compared as the target of one move.
	maxCandidateCount = 16
)

// placementEvent is one log line. group is nil for an event of the node alone.
type placementEvent struct {
	message              string
	group                *plannedGroup
	nodeID, sourceNodeID uint64
}

// planner decides one round of placement. It is a function of the map and an observation, and its
// cost is linear in the number of replicas. journal/placement.md gives the reasoning.
type planner struct {
	next     *pb.ClusterMap
	observed *observation
	// movesPerNode applies to each direction.
	movesPerNode int
	// maxGroupMoveCount is the number of moves that one group may run at once.
	maxGroupMoveCount int
	nodes             []*plannedNode
	nodesByID         map[uint64]*plannedNode
	// groups starts with the control group.
	groups []*plannedGroup
	// zones holds the available nodes of each zone, by ascending weight.
	zones       [][]*plannedNode
	zoneIndexes map[string]int
	// meanWeights is parallel to zones.
	meanWeights []float64
	limits      balanceLimits
	events      []placementEvent
}

// planPlacement changes next by the steps that are due, from the most urgent to the least.
func planPlacement(next *pb.ClusterMap, observed *observation) []placementEvent {
	p := newPlanner(next, observed, int(cmp.Or(next.PlacementPolicy.GetMovesPerNode(), DefaultMovesPerNode)))
	p.planSteps()
	return p.events
}

func (p *planner) planSteps() {
	p.advanceMoves()
	p.measureLoads()
	for _, group := range p.groups {
		p.repairGroup(group)
	}
	for _, group := range p.groups {
		if group.isSettled && !p.hasVoterDown(group) {
			p.startQueuedMoves(group)
		}
	}
	p.separateGrowingPartitions()
	p.balanceReplicas()
	p.balanceLeaders()
	p.adjustReaders()
	p.recordDownDurations()
	p.retireNodes()
}

// balanceFirstMap plans until nothing is left to do, as if each move completed at once.
func balanceFirstMap(first *pb.ClusterMap) {
	observed := &observation{nodes: map[uint64]nodeObservation{}, groups: map[uint32]groupObservation{}}
	for _, node := range first.Nodes {
		observed.nodes[node.Id] = nodeObservation{isUp: true, freeBytes: math.MaxUint64}
	}
	for {
		for id, placement := range getPlacements(first) {
			observed.groups[uint32(id)] = groupObservation{
				placementVersion: FirstMapVersion, hasLeader: true, isSettled: true, readyTargets: clustermap.ListPlacedNodes(placement),
			}
		}
		p := newPlanner(first, observed, math.MaxInt)
		if p.planSteps(); len(p.events) == 0 {
			return
		}
	}
}

func newPlanner(next *pb.ClusterMap, observed *observation, movesPerNode int) *planner {
	p := &planner{next: next, observed: observed, movesPerNode: movesPerNode, nodesByID: map[uint64]*plannedNode{}, zoneIndexes: map[string]int{}}
	if p.maxGroupMoveCount = 1; version.GetVersion(next.Configuration) >= version.Version3 {
		p.maxGroupMoveCount = maxGroupMoveCount
	}
	for _, info := range next.Nodes {
		node := &plannedNode{NodeInfo: info, nodeObservation: observed.nodes[info.Id], isLeaving: info.IsDraining, orgCounts: map[uint64]int{}, sharedCounts: map[*plannedNode]int{}}
		node.spareBytes = int64(min(node.freeBytes, math.MaxInt64)) - int64(max(node.reservedBytes, node.remainingBuildBytes))
		p.nodes, p.nodesByID[info.Id] = append(p.nodes, node), node
	}
	p.addGroup(uint32(clustermap.ControlGroupID), next.Control)
	for _, partition := range next.Partitions {
		group, keys := p.addGroup(partition.Id, partition.Placement), keyspace.DecodeRange(partition.Range)
		if keys.First.DocumentHash != 0 {
			group.splitOrgs = append(group.splitOrgs, keys.First.OrgHash)
		}
		if keys.Last.DocumentHash != math.MaxUint64 && !slices.Contains(group.splitOrgs, keys.Last.OrgHash) {
			group.splitOrgs = append(group.splitOrgs, keys.Last.OrgHash)
		}
		if group.hasOrg = len(group.splitOrgs) > 0; group.hasOrg {
			group.org = group.splitOrgs[0]
		}
	}
	p.markDeadNodes()
	return p
}

func (p *planner) addGroup(id uint32, placement *pb.Placement) *plannedGroup {
	group := &plannedGroup{Placement: placement, groupObservation: p.observed.groups[id], id: id}
	if group.placementVersion != placement.Version {
		group.groupObservation = groupObservation{partitionSize: group.partitionSize, growthBytes: group.growthBytes, groupLoad: group.groupLoad}
	}
	if !group.isControl() {
		group.weight = max(minPartitionWeight, int(group.dataBytes>>20))
	}
	p.groups = append(p.groups, group)
	return group
}

// markDeadNodes chooses the nodes to replace. If a quarter of the nodes are unreachable, the cause is
// likelier a zone or the network than their disks, and copying that much would add to the outage.
func (p *planner) markDeadNodes() {
	down := slices.DeleteFunc(slices.Clone(p.nodes), func(node *plannedNode) bool { return node.isUp || node.IsDraining })
	if len(down) > 1 && 4*len(down) >= len(p.nodes) {
		return
	}
	slices.SortStableFunc(down, func(a, b *plannedNode) int { return cmp.Compare(b.downDuration, a.downDuration) })
	slotCount := 1 + len(p.nodes)/50
	for _, node := range down {
		if node.isLeaving = slotCount > 0 && node.downDuration >= p.getDeadNodeTimeout(); node.isLeaving && p.hasReplaceableVoter(node) {
			slotCount--
		}
	}
}

// hasReplaceableVoter is false if node votes only in groups without a leader, which copy nothing.
func (p *planner) hasReplaceableVoter(node *plannedNode) bool {
	return slices.ContainsFunc(p.groups, func(group *plannedGroup) bool {
		return p.observed.groups[group.id].hasLeader && slices.Contains(group.NodeIds, node.Id)
	})
}

func (p *planner) getDeadNodeTimeout() time.Duration {
	return cmp.Or(time.Duration(p.next.PlacementPolicy.GetDeadNodeTimeoutMilliseconds())*time.Millisecond, DefaultDeadNodeTimeout)
}

// recordDownDurations stores durations, not start times, so that the next controller does not add the error of its clock.
func (p *planner) recordDownDurations() {
	for _, node := range p.nodes {
		if milliseconds := uint64(node.downDuration.Truncate(downDurationStep).Milliseconds()); milliseconds != node.DownMilliseconds {
			node.DownMilliseconds, node.DownTimestamp = milliseconds, p.observed.timestamp
		}
	}
}

// getRecordedDownDuration returns 0 for a record from before minTime, since the node may have run unobserved after it.
func getRecordedDownDuration(node *pb.NodeInfo, minTime time.Time) time.Duration {
	if node.DownTimestamp < minTime.UnixNano() {
		return 0
	}
	return time.Duration(node.DownMilliseconds) * time.Millisecond
}

// recordChange must follow every change to the placement of group.
func (p *planner) recordChange(group *plannedGroup, message string, nodeID, sourceNodeID uint64) {
	group.Version, group.hasLeader, group.isSettled = p.next.Version, false, false
	p.events = append(p.events, placementEvent{message, group, nodeID, sourceNodeID})
}

// isLearnerLost includes a full disk, which would make the leader refuse writes.
func (p *planner) isLearnerLost(nodeID uint64) bool {
	node := p.nodesByID[nodeID]
	return node.isLeaving || node.isDiskFull || node.downDuration >= learnerTimeout
}

// advanceMoves completes the moves whose target can answer. The group's leader then exchanges the source for the target.
// Routers use only the placed replicas, so it finishes one exchange before the next is placed.
func (p *planner) advanceMoves() {
	for _, group := range p.groups {
		mayExchange := group.isSettled || p.hasVoterDown(group) || slices.ContainsFunc(group.NodeIds, p.isDiskFull)
		for _, move := range slices.Clone(group.Moves) {
			// The replacement of a dead voter takes over another move, and the others would only compete with it.
			dead := p.findLeavingVoter(group)
			needsRepair := dead != nil && !dead.isUp && (move.SourceNodeId == 0 || p.nodesByID[move.SourceNodeId].isUp)
			if p.isLearnerLost(move.TargetNodeId) || slices.Contains(group.stalledMoveTargets, move.TargetNodeId) || needsRepair && group.isMoveSource(dead.Id) {
				group.Moves, group.QueuedMoves = slices.DeleteFunc(group.Moves, func(other *pb.ReplicaMove) bool { return other == move }), nil
				p.recordChange(group, "canceled a move", move.TargetNodeId, move.SourceNodeId)
				continue
			}
			if needsRepair {
				move.SourceNodeId, move.IsReader = dead.Id, false
				p.recordChange(group, "redirected a move to replace a node that is down", move.TargetNodeId, dead.Id)
			}
			if !slices.Contains(group.readyTargets, move.TargetNodeId) || p.observed.holdsMoves || !move.IsReader && !mayExchange || p.interruptsCopies(group, move) {
				continue
			}
			if i := slices.Index(group.NodeIds, move.SourceNodeId); i >= 0 {
				group.NodeIds[i] = move.TargetNodeId
			} else if move.IsReader {
				group.ReaderNodeIds = append(group.ReaderNodeIds, move.TargetNodeId)
			} else {
				group.NodeIds = append(group.NodeIds, move.TargetNodeId)
			}
			group.Moves, mayExchange = slices.DeleteFunc(group.Moves, func(other *pb.ReplicaMove) bool { return other == move }), mayExchange && move.IsReader
			p.recordChange(group, "completed a move", move.TargetNodeId, move.SourceNodeId)
		}
	}
}

// interruptsCopies reports whether move replaces the leader while another target may be receiving its snapshot, which would start over.
func (p *planner) interruptsCopies(group *plannedGroup, move *pb.ReplicaMove) bool {
	return move.SourceNodeId != 0 && move.SourceNodeId == group.leaderID && !p.isDiskFull(move.SourceNodeId) &&
		slices.ContainsFunc(group.Moves, func(other *pb.ReplicaMove) bool { return !slices.Contains(group.readyTargets, other.TargetNodeId) })
}

func (p *planner) measureLoads() {
	p.assignSearchWeights()
	for _, group := range p.groups[1:] {
		p.nodesByID[group.NodeIds[0]].leaders.addGroup(group, 1)
	}
	for _, group := range p.groups {
		for _, id := range group.NodeIds {
			group.addPlannedVoter(p.nodesByID[id])
		}
		// A group without a leader copies nothing, so it must not keep others from moving.
		for _, move := range group.Moves {
			p.accountForMove(group, move, p.observed.groups[group.id].hasLeader)
		}
		p.accountForQueuedMoves(group)
		for _, id := range group.listReaderIDs() {
			p.nodesByID[id].addReaderLoad(group, 1)
		}
	}
	for _, node := range p.nodes {
		if !node.isAvailable() {
			continue
		}
		if _, isKnown := p.zoneIndexes[node.Zone]; !isKnown {
			p.zoneIndexes[node.Zone], p.zones = len(p.zones), append(p.zones, nil)
		}
		p.zones[p.zoneIndexes[node.Zone]] = append(p.zones[p.zoneIndexes[node.Zone]], node)
	}
	for _, zone := range p.zones {
		slices.SortStableFunc(zone, func(a, b *plannedNode) int { return cmp.Compare(a.weight, b.weight) })
	}
	p.limits = p.computeLimits()
}

// accountForMove adds a move of group to the loads of its nodes.
func (p *planner) accountForMove(group *plannedGroup, move *pb.ReplicaMove, isCopying bool) {
	source, target := p.nodesByID[move.SourceNodeId], p.nodesByID[move.TargetNodeId]
	target.freeBytes -= min(target.freeBytes, group.getRequiredBytes())
	target.spareBytes -= int64(group.readerBytes)
	if isCopying {
		target.incomingCount++
	}
	// The data comes from the other replicas, so a source that is down limits nothing.
	if isCopying && source != nil && source.isUp {
		source.outgoingCount++
	}
	// The target of a move that was queued is a planned voter already.
	if !move.IsReader && !slices.Contains(group.plannedVoters, target) {
		group.replacePlannedVoter(source, target)
	}
}

// startMove adds a learner on target. source may be nil.
func (p *planner) startMove(group *plannedGroup, source, target *plannedNode, reason string) {
	move := &pb.ReplicaMove{TargetNodeId: target.Id}
	if source != nil {
		move.SourceNodeId = source.Id
	}
	group.Moves = append(group.Moves, move)
	p.accountForMove(group, move, true)
	p.recordChange(group, "started a move "+reason, target.Id, move.SourceNodeId)
	p.reorderNodes(source, target)
}

// reorderNodes restores the order of the zones after the weights of nodes, which may be nil, have changed. A node goes last
// among its equals, so that they take turns as candidates.
func (p *planner) reorderNodes(nodes ...*plannedNode) {
	nodes = slices.DeleteFunc(nodes, func(node *plannedNode) bool { return node == nil || !node.isAvailable() })
	for _, node := range nodes {
		zone := &p.zones[p.zoneIndexes[node.Zone]]
		*zone = slices.DeleteFunc(*zone, func(other *plannedNode) bool { return other == node })
	}
	for _, node := range nodes {
		zone := &p.zones[p.zoneIndexes[node.Zone]]
		index, _ := slices.BinarySearchFunc(*zone, node.weight+1, func(other *plannedNode, weight int) int { return other.weight - weight })
		*zone = slices.Insert(*zone, index, node)
	}
}

// findTarget returns the best node to replace source in group, and its number of zone conflicts. It
// returns nil if there is none, or if the best has to finish other moves first. With isUrgent, a
// heavier node is better than waiting.
func (p *planner) findTarget(group *plannedGroup, source *plannedNode, isUrgent bool) (target *plannedNode, conflictCount int) {
	var bestRank []int
	for _, zone := range p.zones {
		zoneConflictCount, candidateCount := group.countZoneConflicts(zone[0], source), 0
		for _, node := range zone {
			if candidateCount == maxCandidateCount || target != nil && zoneConflictCount > conflictCount {
				break
			}
			if !node.canReceive(group) {
				continue
			}
			candidateCount++
			isBusy := node.incomingCount >= p.movesPerNode
			rank := []int{
				zoneConflictCount, convertToRank(isBusy && isUrgent), convertToRank(node.isSlow),
				max(0, node.weight+group.weight-p.limits.maxWeight), -group.countSharedPartitions(node, source), node.weight, convertToRank(isBusy),
			}
			if target == nil || slices.Compare(rank, bestRank) < 0 {
				target, conflictCount, bestRank = node, zoneConflictCount, rank
			}
		}
	}
	if target != nil && target.incomingCount >= p.movesPerNode {
		return nil, 0
	}
	return target, conflictCount
}

func convertToRank(isTrue bool) int {
	if isTrue {
		return 1
	}
	return 0
}

// retireNodes removes the leaving and the replaced nodes that neither the map nor any Raft group has a replica on.
func (p *planner) retireNodes() {
	// A group may have added a node that was still a member when it was observed.
	candidates := slices.DeleteFunc(slices.Clone(p.next.ReplacedNodes), func(node *pb.NodeInfo) bool { return !p.observed.nodes[node.Id].isReplaced })
	for _, node := range p.nodes {
		if node.isLeaving {
			candidates = append(candidates, node.NodeInfo)
		}
	}
	if len(candidates) == 0 {
		return
	}
	isPlaced := map[uint64]bool{}
	for _, group := range p.groups {
		if !p.observed.groups[group.id].hasLeader {
			return // The members of this group are unknown.
		}
		for _, id := range clustermap.ListPlacedNodes(group.Placement) {
			isPlaced[id] = true
		}
	}
	for _, node := range candidates {
		if isPlaced[node.Id] || p.observed.raftMembers[node.Id] {
			continue
		}
		isRetired := func(info *pb.NodeInfo) bool { return info == node }
		p.next.Nodes, p.next.ReplacedNodes = slices.DeleteFunc(p.next.Nodes, isRetired), slices.DeleteFunc(p.next.ReplacedNodes, isRetired)
		p.next.RetiredNodeIds = append(p.next.RetiredNodeIds, node.Id)
		if node.IsDraining {
			p.next.DrainedNodes = append(p.next.DrainedNodes, node)
		}
		p.events = append(p.events, placementEvent{message: "retired a node", nodeID: node.Id})
	}
}

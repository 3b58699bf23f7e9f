package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// minPartitionWeight makes small partitions equal, so a cluster with little data balances their number.
	minPartitionWeight = 64
	// documentOverheadBytes is the text that takes as much disk as a document does by itself.
	documentOverheadBytes = 400
	// Searching minCostlyOrgBytes of one organization takes several times the CPU time of a call.
	minCostlyOrgBytes = 1 << 30
)

// getDataBytes estimates what a replica costs to store and to rebuild, in bytes of text.
func getDataBytes(replica *pb.ReplicaStatus) uint64 {
	return replica.TextBytes + replica.PayloadBytes + replica.DocumentCount*documentOverheadBytes
}

// plannedNode is a node with the load that it will have once all moves are complete.
type plannedNode struct {
	*pb.NodeInfo
	nodeObservation
	// isLeaving means that the node is draining, or is dead and being replaced.
	isLeaving bool
	// partitions are those in which the node is to vote.
	partitions []*plannedGroup
	// weight and searchLoad sum the weights and the search weights of partitions, and of those that the node is a reader of.
	weight, searchLoad int
	// leavingWeight is that of the partitions that the node holds until their moves end.
	leavingWeight int
	// orgCounts counts the partitions by the hash of the organization that they share with a neighbor.
	orgCounts map[uint64]int
	// sharedCounts has, for each peer, the positive number of partitions in which both nodes vote.
	sharedCounts map[*plannedNode]int
	// closestPeers caches the result of listClosestPeers.
	closestPeers []*plannedNode
	leaders      leaderLoad
	readLoad     float64
	readerCount  int
	// spareBytes is freeBytes, less the incoming replicas and the space for a build.
	spareBytes                   int64
	incomingCount, outgoingCount int
}

func (n *plannedNode) isAvailable() bool { return n.isUp && !n.isLeaving }

func (n *plannedNode) canJoin(group *plannedGroup) bool {
	return !slices.Contains(group.plannedVoters, n) && !group.hasNode(n) && !slices.Contains(group.stalledTargets, n.Id)
}

func (n *plannedNode) canReceive(group *plannedGroup) bool {
	return n.canJoin(group) && n.freeBytes > group.getRequiredBytes()
}

// listClosestPeers returns at most count peers, those with the most shared partitions.
func (n *plannedNode) listClosestPeers(count int) []*plannedNode {
	if n.closestPeers == nil {
		n.closestPeers = slices.SortedFunc(maps.Keys(n.sharedCounts), func(a, b *plannedNode) int {
			return cmp.Or(n.sharedCounts[b]-n.sharedCounts[a], cmp.Compare(a.Id, b.Id))
		})
	}
	return n.closestPeers[:min(count, len(n.closestPeers))]
}

func (n *plannedNode) hasPeerWithMoreReaders(peerCount int) bool {
	return slices.ContainsFunc(n.listClosestPeers(peerCount), func(peer *plannedNode) bool { return peer.readerCount > n.readerCount })
}

func (n *plannedNode) addSharedCount(peer *plannedNode, increment int) {
	n.closestPeers = nil
	if n.sharedCounts[peer] += increment; n.sharedCounts[peer] == 0 {
		delete(n.sharedCounts, peer)
	}
}

// addLoad adds the load of group with a sign of 1, and removes it with -1. The node must not be among its planned voters.
func (n *plannedNode) addLoad(group *plannedGroup, sign int) {
	n.weight, n.searchLoad = n.weight+sign*group.weight, n.searchLoad+sign*group.replicaSearchWeight
	if group.hasOrg {
		n.orgCounts[group.org] += sign
	}
	for _, peer := range group.plannedVoters {
		n.addSharedCount(peer, sign)
		peer.addSharedCount(n, sign)
	}
}

// addReaderLoad is addLoad for a reader. It omits minPartitionWeight, so that the reader of a small partition moves no other.
func (n *plannedNode) addReaderLoad(group *plannedGroup, sign int) {
	n.weight, n.searchLoad = n.weight+sign*(group.weight-minPartitionWeight), n.searchLoad+sign*group.replicaSearchWeight
	n.readerCount += sign
}

// plannedGroup is a partition or the control group. Changes to Placement change the map.
type plannedGroup struct {
	*pb.Placement
	// groupObservation has no leader once the placement differs from the observed one, so that a group
	// takes one step at a time.
	groupObservation
	id uint32
	// splitOrgs has the hashes of the organizations that the partition shares with its neighbors. org is the first, if hasOrg.
	splitOrgs []uint64
	org       uint64
	hasOrg    bool
	// weight is the partition's data in MiB, and at least minPartitionWeight.
	weight int
	// searchWeight is by how much its expected searches exceed those of small organizations with the same weight, in MiB of such organizations.
	// replicaSearchWeight is what its expected readers leave of that to each replica.
	searchWeight, replicaSearchWeight int
	// Its expected load justifies adding neededCopysetCount copysets of readers, and keeping keptCopysetCount.
	neededCopysetCount, keptCopysetCount int
	// plannedVoters are the voters after Moves and QueuedMoves.
	plannedVoters []*plannedNode
}

func (g *plannedGroup) isControl() bool { return g.id == uint32(clustermap.ControlGroupID) }

// getRequiredBytes returns the free disk space that the target of a move needs.
func (g *plannedGroup) getRequiredBytes() uint64 {
	return min(diskBytesPerTextByte*g.textBytes, g.readerBytes+moveSlackBytes)
}

func (g *plannedGroup) isCostlyToSearch() bool { return g.largestOrgBytes >= minCostlyOrgBytes }

func (g *plannedGroup) hasNode(node *plannedNode) bool {
	return slices.Contains(g.NodeIds, node.Id) || slices.Contains(g.ReaderNodeIds, node.Id) ||
		slices.ContainsFunc(g.Moves, func(move *pb.ReplicaMove) bool { return move.TargetNodeId == node.Id })
}

// listReaderIDs includes the readers that are still being added.
func (g *plannedGroup) listReaderIDs() []uint64 {
	ids := slices.Clip(g.ReaderNodeIds)
	for _, move := range slices.Concat(g.Moves, g.QueuedMoves) {
		if move.IsReader {
			ids = append(ids, move.TargetNodeId)
		}
	}
	return ids
}

func (g *plannedGroup) getExpectedReaderCount() int { return g.neededCopysetCount * len(g.NodeIds) }

func (g *plannedGroup) hasMoves() bool { return len(g.Moves)+len(g.QueuedMoves) > 0 }

func (g *plannedGroup) isMoveSource(nodeID uint64) bool {
	return slices.ContainsFunc(g.Moves, func(move *pb.ReplicaMove) bool { return move.SourceNodeId == nodeID })
}

// isStayingVoter reports whether node votes, and no move replaces it.
func (g *plannedGroup) isStayingVoter(node *plannedNode) bool {
	return slices.Contains(g.NodeIds, node.Id) && slices.Contains(g.plannedVoters, node)
}

func (g *plannedGroup) addPlannedVoter(node *plannedNode) {
	if !g.isControl() {
		node.partitions = append(node.partitions, g)
		node.addLoad(g, 1)
	}
	g.plannedVoters = append(g.plannedVoters, node)
}

// removePlannedVoter does nothing if node, which may be nil, is not a planned voter.
func (g *plannedGroup) removePlannedVoter(node *plannedNode) {
	index := slices.Index(g.plannedVoters, node)
	if index < 0 {
		return
	}
	if g.plannedVoters = slices.Delete(g.plannedVoters, index, index+1); !g.isControl() {
		node.partitions = slices.DeleteFunc(node.partitions, func(other *plannedGroup) bool { return other == g })
		node.addLoad(g, -1)
	}
}

func (g *plannedGroup) replacePlannedVoter(source, target *plannedNode) {
	if g.removePlannedVoter(source); source != nil {
		source.leavingWeight += g.weight - min(g.weight, minPartitionWeight)
	}
	g.addPlannedVoter(target)
}

// canReplaceVoter reports whether a move that no repair needs would leave the group as safe and as fast.
func (g *plannedGroup) canReplaceVoter(source, target *plannedNode) bool {
	return target.isAvailable() && target.canReceive(g) && g.countZoneConflicts(target, source) <= g.countZoneConflicts(source, source) &&
		(!target.isSlow || g.hasFastMajority(source))
}

// sumOverVoters sums getValue over the planned voters other than excluded.
func (g *plannedGroup) sumOverVoters(excluded *plannedNode, getValue func(voter *plannedNode) int) (sum int) {
	for _, voter := range g.plannedVoters {
		if voter != excluded {
			sum += getValue(voter)
		}
	}
	return sum
}

// countZoneConflicts returns how many voters, other than excluded, are in the zone of node.
func (g *plannedGroup) countZoneConflicts(node, excluded *plannedNode) int {
	return g.sumOverVoters(excluded, func(voter *plannedNode) int { return convertToRank(node.Zone != "" && voter.Zone == node.Zone) })
}

// countSharedPartitions sums the partitions that node shares with each voter other than excluded.
func (g *plannedGroup) countSharedPartitions(node, excluded *plannedNode) int {
	return g.sumOverVoters(excluded, func(voter *plannedNode) int { return node.sharedCounts[voter] })
}

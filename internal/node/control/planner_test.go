package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// plannerModel runs the planner against a cluster in which a move takes one round by default.
type plannerModel struct {
	t                    testing.TB
	m                    *pb.ClusterMap
	zoneCount            int
	lastNodeID           uint64
	downDurations        map[uint64]time.Duration
	fullNodes, slowNodes map[uint64]bool
	lateNodes            map[uint64]bool
	textBytes            map[uint32]uint64
	largestOrgBytes      map[uint32]uint64
	readRates            map[uint32]float64
	loadShares           map[uint32]float64
	coreCount            uint32
	// isCopyStalled keeps the targets of moves from becoming ready.
	isCopyStalled bool
	// isCopied, if set, decides when a target is ready, and hasExchange whether a leader is still exchanging a voter.
	isCopied     func(groupID uint32, targetID uint64) bool
	hasExchange  func(groupID uint32) bool
	freeBytes    uint64
	growthBytes  map[uint32]uint64
	formerVoters map[uint32][]uint64
	moveCount    int
}

func getFirstMove(placement *pb.Placement) *pb.ReplicaMove {
	return append(slices.Clip(placement.Moves), nil)[0]
}

func newPlannerModel(t testing.TB, nodeCount, zoneCount int, layout Layout) *plannerModel {
	model := &plannerModel{t: t, freeBytes: 1 << 50, zoneCount: zoneCount, downDurations: map[uint64]time.Duration{}, fullNodes: map[uint64]bool{},
		textBytes: map[uint32]uint64{}, largestOrgBytes: map[uint32]uint64{}, readRates: map[uint32]float64{}}
	var nodes []*pb.NodeInfo
	for range nodeCount {
		nodes = append(nodes, model.createNode())
	}
	var err error
	if model.m, err = BuildFirstMap(nodes, layout); err != nil {
		t.Fatal(err)
	}
	model.m.Configuration.ClusterVersion = uint32(version.Version3)
	return model
}

func (model *plannerModel) createNode() *pb.NodeInfo {
	model.lastNodeID++
	node := &pb.NodeInfo{Id: model.lastNodeID, Address: fmt.Sprint("node", model.lastNodeID)}
	if model.zoneCount > 0 {
		node.Zone = fmt.Sprint("zone", node.Id%uint64(model.zoneCount))
	}
	return node
}

func (model *plannerModel) addNodes(count int) {
	for range count {
		registerNode(model.m, model.createNode())
	}
}

func (model *plannerModel) drainNode(nodeID uint64) (*pb.DrainStatus, error) {
	return applyDrain(model.m, &pb.DrainNodeRequest{Node: fmt.Sprint("node", nodeID)})
}

func (model *plannerModel) buildObservation() *observation {
	observed := &observation{nodes: map[uint64]nodeObservation{}, groups: map[uint32]groupObservation{}}
	for _, node := range model.m.Nodes {
		downDuration, isDown := model.downDurations[node.Id]
		if observed.nodes[node.Id] = (nodeObservation{downDuration: downDuration}); !isDown {
			observed.nodes[node.Id] = nodeObservation{
				isUp: true, isSlow: model.slowNodes[node.Id], isLate: model.slowNodes[node.Id] || model.lateNodes[node.Id], coreCount: model.coreCount, freeBytes: map[bool]uint64{false: model.freeBytes}[model.fullNodes[node.Id]], isDiskFull: model.fullNodes[node.Id],
			}
		}
	}
	for i, placement := range getPlacements(model.m) {
		upCount, id := 0, getGroupID(model.m, i)
		for _, nodeID := range placement.NodeIds {
			if observed.nodes[nodeID].isUp {
				upCount++
			}
		}
		hasLeader := 2*upCount > len(placement.NodeIds)
		group := groupObservation{
			placementVersion: placement.Version, hasLeader: hasLeader, isSettled: hasLeader && (model.hasExchange == nil || !model.hasExchange(id)),
			groupLoad: groupLoad{readLoad: model.readRates[id] * readCostSeconds}, partitionSize: partitionSize{
				textBytes: model.textBytes[id], dataBytes: model.textBytes[id], largestOrgBytes: model.largestOrgBytes[id],
				diskBytes: model.textBytes[id], readerBytes: model.textBytes[id] * 3 / 2, indexBytes: model.textBytes[id] / 2,
			},
			growthBytes: model.growthBytes[id], formerVoters: model.formerVoters[id],
		}
		for _, move := range placement.Moves {
			if hasLeader && !model.isCopyStalled && observed.nodes[move.TargetNodeId].isUp && (model.isCopied == nil || model.isCopied(id, move.TargetNodeId)) {
				group.readyTargets = append(group.readyTargets, move.TargetNodeId)
			}
		}
		for _, nodeID := range slices.Concat(placement.NodeIds, placement.ReaderNodeIds) {
			node := observed.nodes[nodeID]
			node.reservedBytes += group.indexBytes
			observed.nodes[nodeID] = node
		}
		observed.groups[id] = group
	}
	for id, group := range observed.groups {
		group.loadShare, group.hasLoadShare = model.loadShares[id]
		observed.groups[id] = group
	}
	return observed
}

// runRound checks the limits that hold in every map, and reports whether the map changed or a copy is advancing.
func (model *plannerModel) runRound() bool {
	model.t.Helper()
	observed, base := model.buildObservation(), model.m
	model.m = base.CloneVT()
	model.m.Version++
	events := planPlacement(model.m, observed)
	if _, err := clustermap.Decode(model.m); err != nil {
		model.t.Fatal(err)
	}
	if applied, err := clustermap.ApplyDelta(base, clustermap.ComputeDelta(base, model.m)); err != nil || !applied.EqualVT(model.m) {
		model.t.Fatalf("the delta does not reproduce version %d: %v", model.m.Version, err)
	}
	incomingCounts := map[uint64]int{}
	for i, placement := range getPlacements(model.m) {
		before := getPlacement(base, i)
		if len(placement.NodeIds) < min(len(before.NodeIds), int(base.ReplicaCount)) {
			model.t.Fatalf("group %d shrank from %v to %v", i, before, placement)
		}
		for _, move := range placement.Moves {
			if !slices.ContainsFunc(before.Moves, func(other *pb.ReplicaMove) bool { return other.TargetNodeId == move.TargetNodeId }) {
				model.moveCount++
			}
			if observed.groups[getGroupID(base, i)].hasLeader {
				if incomingCounts[move.TargetNodeId]++; incomingCounts[move.TargetNodeId] > DefaultMovesPerNode {
					model.t.Fatalf("node %d receives %d replicas at once", move.TargetNodeId, incomingCounts[move.TargetNodeId])
				}
			}
		}
	}
	return len(events) > 0 || model.isCopied != nil && len(incomingCounts) > 0
}

func getPlacement(m *pb.ClusterMap, groupIndex int) *pb.Placement {
	if groupIndex == 0 {
		return m.Control
	}
	return m.Partitions[groupIndex-1].Placement
}

func getGroupID(m *pb.ClusterMap, groupIndex int) uint32 {
	if groupIndex == 0 {
		return uint32(clustermap.ControlGroupID)
	}
	return m.Partitions[groupIndex-1].Id
}

// runUntilStable returns the number of moves that started.
func (model *plannerModel) runUntilStable() int {
	model.t.Helper()
	model.moveCount = 0
	for round := 0; model.runRound(); round++ {
		if round > 2000 {
			model.t.Fatalf("the planner still changes the map after %d rounds", round)
		}
	}
	return model.moveCount
}

// getSpread returns the least and the greatest sum of getLoad over the replicas of a node.
func (model *plannerModel) getSpread(getLoad func(partition *pb.PartitionInfo, replicaIndex int) int) (least, greatest int) {
	sums := map[uint64]int{}
	for _, partition := range model.m.Partitions {
		for i, nodeID := range partition.Placement.NodeIds {
			sums[nodeID] += getLoad(partition, i)
		}
	}
	var loads []int
	for _, node := range model.m.Nodes {
		loads = append(loads, sums[node.Id])
	}
	return slices.Min(loads), slices.Max(loads)
}

func (model *plannerModel) getByteSpread() (least, greatest int) {
	return model.getSpread(func(partition *pb.PartitionInfo, _ int) int { return int(model.textBytes[partition.Id]) })
}

// getMeanPeerCount returns the mean number of nodes with which a node shares a partition.
func (model *plannerModel) getMeanPeerCount() float64 {
	pairs := map[[2]uint64]bool{}
	for _, partition := range model.m.Partitions {
		for i, nodeID := range partition.Placement.NodeIds {
			for _, peerID := range partition.Placement.NodeIds[:i] {
				pairs[[2]uint64{min(nodeID, peerID), max(nodeID, peerID)}] = true
			}
		}
	}
	return float64(2*len(pairs)) / float64(len(model.m.Nodes))
}

func (model *plannerModel) expectBalance(nodeCount, controlSize int) {
	model.t.Helper()
	if len(model.m.Nodes) != nodeCount || len(model.m.Control.NodeIds) != controlSize {
		model.t.Fatalf("%d nodes and control group %v, expected %d and %d members", len(model.m.Nodes), model.m.Control, nodeCount, controlSize)
	}
	if least, greatest := model.getSpread(func(*pb.PartitionInfo, int) int { return 1 }); greatest-least > 1 {
		model.t.Errorf("nodes hold %d to %d replicas", least, greatest)
	}
	if least, greatest := model.getSpread(func(_ *pb.PartitionInfo, i int) int { return max(0, 1-i) }); greatest-least > 2 {
		model.t.Errorf("nodes lead %d to %d partitions", least, greatest)
	}
}

func (model *plannerModel) expectDistinctZones() {
	model.t.Helper()
	for i, placement := range getPlacements(model.m) {
		zones := map[uint64]bool{}
		for _, nodeID := range placement.NodeIds {
			zones[nodeID%uint64(model.zoneCount)] = true
		}
		if len(zones) != min(len(placement.NodeIds), model.zoneCount) {
			model.t.Errorf("group %d is on the nodes %v, in %d zones", i, placement.NodeIds, len(zones))
		}
	}
}

func TestNewNodesTakeTheirShareWithFewMoves(t *testing.T) {
	model := newPlannerModel(t, 3, 0, Layout{PartitionCount: 48})
	model.addNodes(9)
	// Each new node needs 12 replicas. The control group grows without a move.
	if moveCount := model.runUntilStable(); moveCount > 9*12*102/100 {
		t.Errorf("%d moves, expected at most 2%% over %d", moveCount, 9*12)
	}
	model.expectBalance(12, 5)
}

func TestReplicasOfOneGroupGoToDistinctZones(t *testing.T) {
	for _, zoneCount := range []int{2, 3, 4} {
		model := newPlannerModel(t, 12, zoneCount, Layout{PartitionCount: 60})
		model.expectDistinctZones()
		if moveCount := model.runUntilStable(); moveCount != 0 {
			t.Errorf("%d zones: the first map needs %d moves", zoneCount, moveCount)
		}
		model.addNodes(12)
		model.runUntilStable()
		model.expectDistinctZones()
		model.expectBalance(24, 5)
	}
}

func TestDrainEmptiesAndRetiresNodes(t *testing.T) {
	model := newPlannerModel(t, 7, 0, Layout{})
	for nodeID := uint64(1); nodeID <= 4; nodeID++ {
		if status, err := model.drainNode(nodeID); err != nil || status.IsRetired || status.ReplicaCount == 0 {
			t.Fatalf("node %d: status %v, error %v", nodeID, status, err)
		}
	}
	if _, err := applyDrain(model.m.CloneVT(), &pb.DrainNodeRequest{Node: "node5"}); !apierror.HasCode(err, apierror.InvalidRequest) {
		t.Errorf("draining one of the last 3 nodes: error %v, expected invalid_request", err)
	}
	model.runUntilStable()
	model.expectBalance(3, 3)
	if status, err := model.drainNode(1); err != nil || !status.IsRetired {
		t.Errorf("status %v, error %v, expected a retired node", status, err)
	}
	if _, err := model.drainNode(99); !apierror.HasCode(err, apierror.NotFound) {
		t.Errorf("error %v, expected not_found", err)
	}
}

func TestDeadNodeIsReplacedOnlyAfterTimeout(t *testing.T) {
	model := newPlannerModel(t, 8, 0, Layout{})
	deadID := model.m.Control.NodeIds[0]
	model.downDurations[deadID] = DefaultDeadNodeTimeout - time.Second
	if moveCount := model.runUntilStable(); moveCount != 0 {
		t.Fatalf("%d moves before the timeout", moveCount)
	}
	model.downDurations[deadID] = DefaultDeadNodeTimeout
	model.runUntilStable()
	model.expectBalance(7, 5)
	if !slices.Equal(model.m.RetiredNodeIds, []uint64{deadID}) || len(model.m.DrainedNodes) != 0 {
		t.Errorf("retired nodes are %v and drained nodes %v", model.m.RetiredNodeIds, model.m.DrainedNodes)
	}
}

func TestUnreachableZoneCausesNoMove(t *testing.T) {
	model := newPlannerModel(t, 12, 3, Layout{})
	for nodeID := uint64(3); nodeID <= 12; nodeID += 3 {
		model.downDurations[nodeID] = time.Hour
	}
	if moveCount := model.runUntilStable(); moveCount != 0 || len(model.m.Nodes) != 12 {
		t.Errorf("%d moves and %d nodes, expected 0 and 12", moveCount, len(model.m.Nodes))
	}
}

func TestSourceStaysUntilTargetIsReadyAndLostTargetIsDropped(t *testing.T) {
	model := newPlannerModel(t, 3, 0, Layout{})
	model.addNodes(1)
	model.isCopyStalled = true
	model.runUntilStable()
	countPlacements := func(isCounted func(*pb.Placement) bool) int {
		return len(slices.DeleteFunc(getPlacements(model.m), func(placement *pb.Placement) bool { return !isCounted(placement) }))
	}
	isVoting := func(placement *pb.Placement) bool { return slices.Contains(placement.NodeIds, 4) }
	isMoving := func(placement *pb.Placement) bool { return len(placement.Moves) > 0 }
	if countPlacements(isVoting) != 0 || countPlacements(isMoving) != DefaultMovesPerNode {
		t.Fatalf("placements are %v, expected %d moves and no new voter", getPlacements(model.m), DefaultMovesPerNode)
	}
	model.downDurations[4] = learnerTimeout
	if model.runUntilStable(); countPlacements(isVoting)+countPlacements(isMoving) != 0 {
		t.Fatalf("placements are %v, expected none with node 4", getPlacements(model.m))
	}
}

func TestMoveInProgressReplacesDeadVoterInstead(t *testing.T) {
	model := newPlannerModel(t, 3, 0, Layout{PartitionCount: 2})
	model.addNodes(1)
	model.isCopyStalled = true
	model.runUntilStable()
	index := slices.IndexFunc(getPlacements(model.m), func(placement *pb.Placement) bool { return len(placement.Moves) > 0 })
	deadID := getFirstMove(getPlacement(model.m, index)).SourceNodeId%3 + 1
	model.downDurations[deadID] = DefaultDeadNodeTimeout
	if model.runUntilStable(); getFirstMove(getPlacement(model.m, index)).GetSourceNodeId() != deadID {
		t.Errorf("the placement is %v, expected a move from node %d", getPlacement(model.m, index), deadID)
	}
}

func TestFullDiskReceivesNoReplica(t *testing.T) {
	model := newPlannerModel(t, 3, 0, Layout{})
	model.addNodes(1)
	model.runRound()
	model.fullNodes[4] = true
	model.runUntilStable()
	for _, placement := range getPlacements(model.m) {
		if slices.Contains(clustermap.ListPlacedNodes(placement), 4) {
			t.Errorf("the placement %v names the full node", placement)
		}
	}
}

func TestPartitionsOfOneOrganizationSpreadOut(t *testing.T) {
	model := newPlannerModel(t, 12, 0, Layout{PartitionCount: 48, SplitOrgs: map[string]int{"large": 8}})
	isInOrg := func(partition *pb.PartitionInfo) bool {
		return keyspace.DecodeRange(partition.Range).Overlaps(keyspace.GetOrgRange("large"))
	}
	for _, partition := range model.m.Partitions {
		if isInOrg(partition) {
			partition.Placement.NodeIds = []uint64{1, 2, 3} // Splits leave the children on the parent's nodes.
		}
	}
	model.runUntilStable()
	model.expectBalance(12, 5)
	if least, greatest := model.getSpread(func(partition *pb.PartitionInfo, _ int) int { return map[bool]int{true: 1}[isInOrg(partition)] }); greatest-least > 1 {
		t.Errorf("nodes hold %d to %d partitions of the organization", least, greatest)
	}
}

// Without exchanges, the order of the moves decides whether a node keeps three partitions of the largest organization.
func TestSearchesAndLeadersOfLargeOrganizationsSpreadOut(t *testing.T) {
	for _, orgPrefix := range []string{"org", "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k"} {
		expectSearchesAndLeadersToSpreadOut(t, version.Min, orgPrefix)
		expectSearchesAndLeadersToSpreadOut(t, version.Version3, orgPrefix)
	}
}

func expectSearchesAndLeadersToSpreadOut(t *testing.T, clusterVersion version.Version, orgPrefix string) {
	orgs := map[string]int{}
	for rank := 1; rank <= 24; rank++ {
		orgs[fmt.Sprint(orgPrefix, rank)] = 49 / rank
	}
	model := newPlannerModel(t, 48, 3, Layout{PartitionCount: 565, SplitOrgs: orgs})
	model.m.Configuration.ClusterVersion = uint32(clusterVersion)
	model.addNodes(48)
	model.runUntilStable()
	model.expectBalance(96, 5)
	// Each organization sends queries in proportion to its size, and each query searches all its partitions.
	searchRates, totalRate := map[uint32]int{}, 0
	for org, partitionCount := range orgs {
		for _, partition := range model.m.Partitions {
			if keyspace.DecodeRange(partition.Range).Overlaps(keyspace.GetOrgRange(org)) {
				searchRates[partition.Id], totalRate = searchRates[partition.Id]+partitionCount, totalRate+partitionCount
			}
		}
	}
	_, greatestRate := model.getSpread(func(partition *pb.PartitionInfo, _ int) int { return searchRates[partition.Id] })
	if mean := float64(3*totalRate) / 96; float64(greatestRate) > 1.2*mean {
		t.Errorf("a node has a search rate of %d, and the mean is %.0f", greatestRate, mean)
	}
	if _, greatest := model.getSpread(func(partition *pb.PartitionInfo, i int) int {
		return map[bool]int{true: 1}[i == 0 && keyspace.DecodeRange(partition.Range).Overlaps(keyspace.GetOrgRange(orgPrefix+"1"))]
	}); greatest > 1 {
		t.Errorf("a node leads %d of the 49 partitions of the largest organization", greatest)
	}
}

func TestBytesAreBalanced(t *testing.T) {
	model := newPlannerModel(t, 10, 0, Layout{PartitionCount: 100})
	totalBytes := 0
	for _, partition := range model.m.Partitions {
		if model.textBytes[partition.Id] = 1 << 30; slices.Contains(partition.Placement.NodeIds, 1) {
			model.textBytes[partition.Id] = 8 << 30
		}
		totalBytes += 3 * int(model.textBytes[partition.Id])
	}
	model.runUntilStable()
	_, greatest := model.getByteSpread()
	if mean := float64(totalBytes) / 10; float64(greatest) > 1.05*mean {
		t.Errorf("a node holds %d bytes, and the mean is %.0f", greatest, mean)
	}
}

func TestHotPartitionGetsReadersAndReturnsThem(t *testing.T) {
	model := newPlannerModel(t, 21, 0, Layout{})
	for _, step := range []struct {
		rate        float64
		readerCount int
	}{{2.9, 0}, {4.5, 2}, {2.1, 2}, {1.9, 1}, {100, maxReaderCount}, {0, 0}} {
		model.readRates[1] = step.rate * hotReadsPerCoreSecond
		if model.runUntilStable(); len(getPlacement(model.m, 1).ReaderNodeIds) != step.readerCount {
			t.Errorf("at %.1f times the threshold, the placement is %v, expected %d readers", step.rate, getPlacement(model.m, 1), step.readerCount)
		}
	}
	for _, partition := range model.m.Partitions {
		model.readRates[partition.Id] = 10 * hotReadsPerCoreSecond
	}
	if moveCount := model.runUntilStable(); moveCount != 0 {
		t.Errorf("%d moves in a cluster that is equally busy everywhere", moveCount)
	}
}

func TestRandomChangesEndInStableBalance(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := newPlannerModel(t, 3+random.IntN(10), []int{0, 0, 3, 5}[seed%4],
			Layout{PartitionCount: 10 + random.IntN(60), SplitOrgs: map[string]int{"a": 1 + random.IntN(8)}})
		for _, partition := range model.m.Partitions {
			model.textBytes[partition.Id] = uint64(random.ExpFloat64() * (2 << 30))
		}
		for range 30 {
			nodeID := model.m.Nodes[random.IntN(len(model.m.Nodes))].Id
			switch random.IntN(5) {
			case 0:
				model.addNodes(1 + random.IntN(3))
			case 1:
				if countStayingNodes(model.m) > 3 {
					_, err := model.drainNode(nodeID)
					require.NoError(t, err)
				}
			case 2:
				model.downDurations[nodeID] = time.Duration(random.IntN(10)) * time.Minute
			case 3:
				model.readRates[uint32(1+random.IntN(len(model.m.Partitions)))] = random.Float64() * 6 * hotReadsPerCoreSecond
			default:
				clear(model.downDurations)
			}
			for range random.IntN(4) {
				model.runRound()
			}
		}
		clear(model.downDurations)
		clear(model.readRates)
		model.runUntilStable()
		if countStayingNodes(model.m) != len(model.m.Nodes) && countStayingNodes(model.m) >= 3 {
			t.Errorf("seed %d: nodes are still draining: %v", seed, model.m.Nodes)
		}
		if model.zoneCount == 0 {
			model.expectNoUsefulMove(seed)
		}
	}
}

// expectNoUsefulMove requires that no partition of whole organizations could move from the heaviest node to the lightest, and
// bring them closer by over 6% of the heaviest.
func (model *plannerModel) expectNoUsefulMove(seed uint64) {
	model.t.Helper()
	p := newPlanner(model.m, model.buildObservation(), DefaultMovesPerNode)
	p.measureLoads()
	lightest, heaviest := p.zones[0][0], p.zones[0][len(p.zones[0])-1]
	for _, group := range heaviest.partitions {
		if group.searchWeight == 0 && !group.hasNode(lightest) && heaviest.weight-lightest.weight-group.weight > heaviest.weight*6/100 {
			model.t.Errorf("seed %d: partition %d of %d MiB stays on a node with %d MiB, and another has %d", seed, group.id, group.weight, heaviest.weight, lightest.weight)
		}
	}
}

func TestReplicasLeaveAFullDiskAndReturnWhenItHasSpace(t *testing.T) {
	model := newPlannerModel(t, 5, 0, Layout{PartitionCount: 20})
	model.fullNodes[2] = true
	model.runUntilStable()
	for _, partition := range model.m.Partitions {
		if nodeIDs := partition.Placement.NodeIds; slices.Contains(nodeIDs, 2) || len(nodeIDs) != 3 {
			t.Errorf("partition %d is on the nodes %v, expected three without node 2", partition.Id, nodeIDs)
		}
	}
	model.fullNodes[2] = false
	model.runUntilStable()
	model.expectBalance(5, 3)
}

func TestPartitionsThatFitNowhereAreExchanged(t *testing.T) {
	model := newPlannerModel(t, 6, 3, Layout{PartitionCount: 4})
	for i, gibibytes := range []uint64{6, 5, 4, 3} {
		partition := model.m.Partitions[i]
		model.textBytes[partition.Id], partition.Placement.NodeIds = gibibytes<<30, [][]uint64{{1, 2, 3}, {4, 5, 6}}[i/2]
	}
	require.Equal(t, 6, model.runUntilStable())
	least, greatest := model.getByteSpread()
	require.Equal(t, least, greatest)
	require.InDelta(t, 2, model.getMeanPeerCount(), 1e-9)
}

// Three large partitions cannot be even on two copysets, and edits change which of them is the largest.
func TestEditsMoveNoPartitionBackAndForth(t *testing.T) {
	for _, layout := range []Layout{{PartitionCount: 3}, {PartitionCount: 3, SplitOrgs: map[string]int{"large": 3}}} {
		model, random := newPlannerModel(t, 6, 3, layout), rand.New(rand.NewPCG(1, 0))
		for round := range 20 {
			for _, partition := range model.m.Partitions {
				model.textBytes[partition.Id] = 5e9 + random.Uint64N(25e6)
				model.largestOrgBytes[partition.Id] = model.textBytes[partition.Id] * uint64(len(layout.SplitOrgs))
			}
			if moveCount := model.runUntilStable(); round > 0 {
				require.Zero(t, moveCount, "round %d of layout %+v", round, layout)
			}
		}
	}
}

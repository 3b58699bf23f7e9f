package control

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// Intervals between placement rounds, before scaleInterval. A new map ends the idle one.
const (
	activePlacementInterval = 200 * time.Millisecond
	idlePlacementInterval   = time.Second
)

// runPlacement observes the nodes and commits the planner's next steps. Moves and the timeouts of unreachable
// nodes are part of the map, so a new controller continues them.
func (c *controller) runPlacement(ctx context.Context) {
	if _, err := c.waitForMap(ctx, func(m *pb.ClusterMap) bool { return m.DeliveredConfiguration != nil }); err != nil {
		return
	}
	o := observer{rounds: make(chan clustermap.Descriptions)}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.runProxySelection(ctx, o.rounds) })
	reservation := slotReservation{slot: c.gateSlot}
	for {
		before, mapChanged := c.Watcher.SubscribeToMap()
		observed := c.observeCluster(ctx, &o)
		var events []placementEvent
		hasSlot := reservation.isAcquired.Load()
		_, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
			observed.holdsMoves = !hasSlot && len(c.gateSlot) > 0
			events = planPlacement(next, observed)
			return nil
		})
		if hasSlot {
			reservation.releaseSlot()
		} else if observed.hasHeldMove() {
			reservation.requestSlot(ctx, &tasks)
		}
		if err == nil {
			c.logEvents(before, events)
		}
		if !ctxtime.TrySleep(ctx, scaleInterval(activePlacementInterval, before)) {
			return
		}
		if !hasPlacementWork(before.Encoded, observed) {
			select {
			case <-time.After(scaleInterval(idlePlacementInterval, before)):
			case <-mapChanged:
			case <-ctx.Done():
				return
			}
		}
	}
}

// slotReservation queues for a slot without blocking the placement rounds. Consecutive gates never leave it free.
type slotReservation struct {
	slot        chan struct{}
	isRequested bool
	isAcquired  atomic.Bool
}

func (r *slotReservation) requestSlot(ctx context.Context, tasks *sync.WaitGroup) {
	if r.isRequested {
		return
	}
	r.isRequested = true
	tasks.Go(func() {
		select {
		case r.slot <- struct{}{}:
			r.isAcquired.Store(true)
		case <-ctx.Done():
		}
	})
}

func (r *slotReservation) releaseSlot() {
	r.isRequested = false
	r.isAcquired.Store(false)
	<-r.slot
}

// hasPlacementWork reports whether a step is in progress that another may follow at once.
func hasPlacementWork(m *pb.ClusterMap, observed *observation) bool {
	for _, group := range observed.groups {
		if group.hasLeader && !group.isSettled {
			return true
		}
	}
	return slices.ContainsFunc(getPlacements(m), func(placement *pb.Placement) bool { return len(placement.Moves)+len(placement.QueuedMoves) > 0 }) ||
		slices.ContainsFunc(m.Nodes, (*pb.NodeInfo).GetIsDraining)
}

func (c *controller) logEvents(m *clustermap.Map, events []placementEvent) {
	for _, event := range events {
		attributes := []any{"node", m.GetNodeName(clustermap.NodeID(event.nodeID))}
		if event.group != nil {
			attributes = append(attributes, "group", event.group.id)
		}
		if event.sourceNodeID != 0 {
			attributes = append(attributes, "source", m.GetNodeName(clustermap.NodeID(event.sourceNodeID)))
		}
		c.Logger.Info(event.message, attributes...)
	}
}

// DrainNode returns at once. Repeating it reports the progress, also after the node is retired.
func (s *Service) DrainNode(ctx context.Context, request *pb.DrainNodeRequest) (*pb.DrainStatus, error) {
	apply := func(next *pb.ClusterMap, record *pb.CommandRecord) error {
		status, err := applyDrain(next, request)
		record.NodeId = status.GetNode().GetId()
		return err
	}
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.DrainStatus, error) {
		updated, record, err := c.commitCommand(ctx, command{request.Identity, apply, hasSameTarget})
		if err != nil {
			return nil, err
		}
		status := describeDrain(updated, record.NodeId)
		if !request.Cancel && !status.Node.IsDraining && !status.IsRetired {
			return status, checkCancellationIsNew(updated, record, request.Identity)
		}
		return status, nil
	})
}

// checkCancellationIsNew refuses a request for the canceled drain of record whose sequence follows the cancellation. That is no
// poll, but a new request with a reused ID.
func checkCancellationIsNew(m *pb.ClusterMap, record *pb.CommandRecord, identity *pb.CommandIdentity) error {
	later, err := listLaterCommands(m, identity)
	if err != nil || checkConflicts(record, later, hasSameTarget) != nil {
		return nil
	}
	return apierror.New(apierror.EpochConflict, "the drain with this request's ID was canceled; send a new ID to drain the node again")
}

func describeDrain(m *pb.ClusterMap, nodeID uint64) *pb.DrainStatus {
	status := &pb.DrainStatus{Node: &pb.NodeInfo{Id: nodeID}, IsRetired: slices.Contains(m.RetiredNodeIds, nodeID), Sequence: m.Commands.GetSequence()}
	for _, node := range slices.Concat(m.Nodes, m.ReplacedNodes, m.DrainedNodes) {
		if node.Id == nodeID {
			status.Node = node
		}
	}
	for _, placement := range getPlacements(m) {
		if slices.Contains(clustermap.ListPlacedNodes(placement), nodeID) {
			status.ReplicaCount++
		}
	}
	return status
}

func applyDrain(next *pb.ClusterMap, request *pb.DrainNodeRequest) (*pb.DrainStatus, error) {
	isNamed := func(node *pb.NodeInfo) bool {
		return node.Address == request.Node || clustermap.NodeID(node.Id).String() == request.Node
	}
	named := slices.DeleteFunc(slices.Clone(next.Nodes), func(node *pb.NodeInfo) bool { return !isNamed(node) })
	if len(named) > 1 {
		return nil, apierror.New(apierror.InvalidRequest, "the nodes %s and %s both have the address %.256q: name one by its ID",
			clustermap.NodeID(named[0].Id), clustermap.NodeID(named[1].Id), request.Node)
	}
	named = append(named, next.ReplacedNodes...)
	index := slices.IndexFunc(named, isNamed)
	if index < 0 {
		for _, node := range slices.Backward(next.DrainedNodes) {
			if isNamed(node) && !request.Cancel {
				return describeDrain(next, node.Id), nil
			}
		}
		return nil, apierror.New(apierror.NotFound, "no member of the cluster has the address or ID %.256q", request.Node)
	}
	node := named[index]
	isStarted := !request.Cancel && !node.IsDraining
	node.IsDraining = !request.Cancel
	if remainingCount := countStayingNodes(next); isStarted && remainingCount < int(next.ReplicaCount) {
		return nil, apierror.New(apierror.InvalidRequest, "draining node %s would leave %d nodes for %d replicas of each partition: add a node first",
			node.Address, remainingCount, next.ReplicaCount)
	}
	return describeDrain(next, node.Id), nil
}

func countStayingNodes(m *pb.ClusterMap) (count int) {
	for _, node := range m.Nodes {
		if !node.IsDraining {
			count++
		}
	}
	return count
}

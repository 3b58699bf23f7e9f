package control

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// routeDeliveryTimeout covers a few elections. After it, the reply lists the pending partitions.
const routeDeliveryTimeout = 8 * time.Second

// GetRoute returns the committed route.
func (s *Service) GetRoute(ctx context.Context, _ *pb.GetRouteRequest) (*pb.RouteInfo, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.RouteInfo, error) {
		current, err := c.readMap(ctx)
		if err != nil {
			return nil, err
		}
		return c.describeRoute(current), nil
	})
}

func (c *controller) describeRoute(m *pb.ClusterMap) *pb.RouteInfo {
	route := m.Configuration.Route
	rollbackTarget := findGenerationByID(m.Configuration, route.PreviousGenerationId).GetName()
	// A withdrawn generation keeps its ID in the route after it has been dropped.
	return &pb.RouteInfo{
		Active:            findGenerationByID(m.Configuration, route.ActiveGenerationId).GetName(),
		Previous:          cmp.Or(findGenerationByID(m.Configuration, getLastLeftID(route)).GetName(), rollbackTarget),
		Epoch:             route.Epoch,
		Rollout:           route.Rollout,
		RollbackTarget:    rollbackTarget,
		IsRolledBack:      m.RouteChange.IsRollback,
		PendingPartitions: c.getPendingPartitions(m, m.RouteChange.Revision),
	}
}

// waitForRoute describes the route of m once all partitions have it, or after routeDeliveryTimeout.
func (c *controller) waitForRoute(ctx context.Context, m *pb.ClusterMap) (*pb.RouteInfo, error) {
	var err error
	if !fault.IsPlanted(fault.AcknowledgeRouteEarly) {
		_, err = c.waitForDelivery(ctx, m.RouteChange.Revision, routeDeliveryTimeout)
	}
	info := c.describeRoute(m)
	if err == nil {
		info.PendingPartitions = nil
		return info, nil
	}
	// If the term has ended, the caller asks the next leader, which can still finish in time.
	return info, ctx.Err()
}

// switchRoute gives route the next epoch and installs it.
func switchRoute(next *pb.ClusterMap, route *pb.Route, change *pb.RouteChange) {
	route.Epoch = next.Configuration.Route.Epoch + 1
	next.Configuration.Route, next.RouteChange = route, change
	change.Revision = next.Configuration.Revision + 1
}

// checkEpoch enforces if_epoch. isRepeated says that the last route change had the effect that
// this request asks for. If it also had the same if_epoch, this is its retry, and a conflict would
// wrongly tell the client that the request was not applied.
func checkEpoch(m *pb.ClusterMap, ifEpoch *uint64, isRepeated bool) error {
	epoch, lastIfEpoch := m.Configuration.Route.Epoch, m.RouteChange.IfEpoch
	if ifEpoch == nil || *ifEpoch == epoch || isRepeated && lastIfEpoch != nil && *lastIfEpoch == *ifEpoch {
		return nil
	}
	return apierror.New(apierror.EpochConflict, "if_epoch is %d, but the route is at epoch %d", *ifEpoch, epoch)
}

// Rollback needs no gate, since its target cannot have been paused. It does not wait for a running
// gate, which the new epoch cancels.
func (s *Service) Rollback(ctx context.Context, request *pb.RollbackRequest) (*pb.RouteInfo, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.RouteInfo, error) {
		if fault.IsPlanted(fault.DelayRollback) {
			ctxtime.TrySleep(ctx, 31*time.Second)
		}
		updated, err := c.updateMap(ctx, func(next *pb.ClusterMap) error { return applyRollback(next, request) })
		if err != nil {
			return nil, err
		}
		c.Logger.Info("rolled back", "from", request.From, "epoch", updated.Configuration.Route.Epoch)
		return c.waitForRoute(ctx, updated)
	})
}

func applyRollback(next *pb.ClusterMap, request *pb.RollbackRequest) error {
	from, err := findGeneration(next.Configuration, request.From)
	if err != nil {
		return err
	}
	route := next.Configuration.Route
	isRepeated := next.RouteChange.IsRollback && from.Id == getLastLeftID(route)
	if err := checkEpoch(next, request.IfEpoch, isRepeated); err != nil || isRepeated {
		return err
	}
	planned, err := planRollback(route, from)
	if err != nil {
		return err
	}
	switchRoute(next, planned, &pb.RouteChange{IsRollback: true, IfEpoch: request.IfEpoch})
	return nil
}

// Cutover runs the gate and then switches the route.
func (s *Service) Cutover(ctx context.Context, request *pb.CutoverRequest) (*pb.CutoverResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.CutoverResponse, error) {
		var updated *pb.ClusterMap
		var failedGate *pb.GateResult
		err := c.runInGateSlot(ctx, request.Name, func(g *gate) (err error) {
			updated, failedGate, err = c.attemptCutover(ctx, g, request)
			return err
		})
		if err != nil || failedGate != nil {
			return &pb.CutoverResponse{FailedGate: failedGate}, err
		}
		route, err := c.waitForRoute(ctx, updated)
		return &pb.CutoverResponse{Route: route}, err
	})
}

// attemptCutover returns either a map in which the cutover has taken effect, or the gate that refused.
func (c *controller) attemptCutover(ctx context.Context, g *gate, request *pb.CutoverRequest) (*pb.ClusterMap, *pb.GateResult, error) {
	planned, planErr := planCutover(g.route, g.candidate, request.Stage)
	isRepeated := planned == nil && planErr == nil && !g.startMap.RouteChange.IsRollback
	if err := cmp.Or(checkEpoch(g.startMap, request.IfEpoch, isRepeated), planErr); err != nil || planned == nil {
		return g.startMap, nil, err
	}
	isSkipped := fault.IsPlanted(fault.SkipGate)
	var gateErr error
	if !isSkipped {
		gateErr = g.runChecks(ctx)
	}
	updated, err := c.updateMap(ctx, func(next *pb.ClusterMap) error {
		// Running the gate again could undo the rollback that interrupted it.
		if epoch := next.Configuration.Route.Epoch; epoch != g.route.Epoch {
			return apierror.New(apierror.EpochConflict, "the route moved from epoch %d to %d while the gate ran", g.route.Epoch, epoch)
		}
		if gateErr != nil {
			return gateErr
		}
		if g.isVoid(next) {
			return errGateInvalidated
		}
		if !isSkipped && !g.buildResult().Passed {
			return errGateFailed
		}
		candidate := findGenerationByID(next.Configuration, g.candidate.Id)
		candidate.Ready = true
		candidate.RequiredTimestamp = max(candidate.RequiredTimestamp, g.passedTimestamp)
		// The plan is made again because a drop clears the rollback target without a new epoch.
		planned, err := planCutover(next.Configuration.Route, candidate, request.Stage)
		if err != nil {
			return err
		}
		switchRoute(next, planned, &pb.RouteChange{IfEpoch: request.IfEpoch})
		return nil
	})
	if errors.Is(err, errGateFailed) {
		return nil, g.buildResult(), nil
	}
	if err == nil {
		c.Logger.Info("cut over", "generation", g.candidate.Name, "is_staged", request.Stage != nil, "epoch", updated.Configuration.Route.Epoch)
	}
	return updated, nil, err
}

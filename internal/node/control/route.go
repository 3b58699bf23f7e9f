package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// routeDeliveryTimeout covers a few elections. After it, the reply lists the pending partitions.
const routeDeliveryTimeout = 8 * time.Second

// rollbackRetryTimeout is how long new cutovers wait, so that they do not overtake a rollback's next attempt too.
const rollbackRetryTimeout = time.Second

// GetRoute returns the committed route.
func (s *Service) GetRoute(ctx context.Context, request *pb.GetRouteRequest) (*pb.RouteInfo, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.RouteInfo, error) {
		current, err := c.readMap(ctx)
		if err != nil {
			return nil, err
		}
		info := c.describeRoute(current)
		if request.GetIncludesSequence() {
			info.Sequence, info.CanceledGenerations = current.Commands.GetSequence(), listCanceledGenerations(current)
		}
		return info, nil
	})
}

// listCanceledGenerations returns the generations to which a cutover from the start of this epoch would be refused. Conflicting
// commands can succeed without a new epoch, such as a drop, or a rollback that only cancels a cutover.
func listCanceledGenerations(m *pb.ClusterMap) (names []string) {
	var later []*pb.CommandRecord
	// A full history may have discarded the start of the epoch.
	isComplete := len(m.Commands.GetRecords()) < maxCommandCount
	for _, record := range slices.Backward(m.Commands.GetRecords()) {
		if record.HasChangedEpoch {
			isComplete = true
			break
		} else if !record.IsRetry {
			later = append(later, record)
		}
	}
	for _, generation := range m.Configuration.Generations {
		if !isComplete || checkConflicts(&pb.CommandRecord{GenerationName: generation.Name, IsCutover: true}, later, conflictsWithCutover) != nil {
			names = append(names, generation.Name)
		}
	}
	return names
}

func (c *controller) describeRoute(m *pb.ClusterMap) *pb.RouteInfo {
	route := m.Configuration.Route
	rollbackTarget := findGenerationByID(m.Configuration, route.PreviousGenerationId).GetName()
	// A withdrawn generation keeps its ID in the route after it has been dropped.
	lastLeft := findGenerationByID(m.Configuration, getLastLeftID(route)).GetName()
	return &pb.RouteInfo{
		Active:            findGenerationByID(m.Configuration, route.ActiveGenerationId).GetName(),
		Previous:          cmp.Or(lastLeft, rollbackTarget),
		Epoch:             route.Epoch,
		Rollout:           route.Rollout,
		Pins:              route.Pins,
		RollbackTarget:    rollbackTarget,
		IsRolledBack:      m.RouteChange.IsRollback && lastLeft != "",
		IsTargetRejected:  isTargetRejected(m),
		PendingPartitions: c.getPendingPartitions(m, m.RouteChange.Revision),
	}
}

// isTargetRejected reports whether the rollback target was left by a rollback, and not by a cutover.
func isTargetRejected(m *pb.ClusterMap) bool {
	route := m.Configuration.Route
	return route.PreviousGenerationId != 0 && (m.RouteChange.KeepsRejectedTarget || m.RouteChange.IsRollback && getLastLeftID(route) == route.PreviousGenerationId)
}

// waitForRoute describes the route of m once all partitions have it, or after routeDeliveryTimeout.
func (c *controller) waitForRoute(ctx context.Context, m *pb.ClusterMap) (*pb.RouteInfo, error) {
	var err error
	if !fault.IsInjected(fault.AcknowledgeRouteEarly) {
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
	change.KeepsRejectedTarget = isTargetRejected(next) && route.PreviousGenerationId == next.Configuration.Route.PreviousGenerationId
	next.Configuration.Route, next.RouteChange = route, change
	change.Revision = next.Configuration.Revision + 1
}

func hasOtherEpoch(m *pb.ClusterMap, ifEpoch *uint64) bool {
	return ifEpoch != nil && *ifEpoch != m.Configuration.Route.Epoch
}

// checkEpoch enforces if_epoch. isRepeated says that the last route change had the effect that
// this request asks for. If it also had the same if_epoch, this is its retry, and a conflict would
// wrongly tell the client that the request was not applied.
func checkEpoch(m *pb.ClusterMap, ifEpoch *uint64, isRepeated bool) error {
	epoch, lastIfEpoch := m.Configuration.Route.Epoch, m.RouteChange.IfEpoch
	if !hasOtherEpoch(m, ifEpoch) || isRepeated && lastIfEpoch != nil && *lastIfEpoch == *ifEpoch {
		return nil
	}
	return apierror.New(apierror.EpochConflict, "if_epoch is %d, but the route is at epoch %d", *ifEpoch, epoch)
}

// Rollback needs no gate, since its target cannot have been paused. It does not wait for the cutovers
// that it conflicts with, which its record cancels.
func (s *Service) Rollback(ctx context.Context, request *pb.RollbackRequest) (*pb.RouteInfo, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.RouteInfo, error) {
		if fault.IsInjected(fault.DelayRollback) {
			ctxtime.TrySleep(ctx, 31*time.Second)
		}
		s.waitForAnnouncement(ctx, c, request.From)
		var activatedID uint64
		apply := func(next *pb.ClusterMap, record *pb.CommandRecord) error {
			if err := checkRollbackAttempt(next, request); err != nil {
				c.cutoverResumeTime.Store(new(time.Now().Add(rollbackRetryTimeout)))
				return err
			}
			formerID := next.Configuration.Route.ActiveGenerationId
			err := applyRollback(next, record, request, s.isCuttingOver(request.From))
			if activatedID = next.Configuration.Route.ActiveGenerationId; activatedID == formerID {
				activatedID = 0
			}
			return err
		}
		conflicts := func(record, later *pb.CommandRecord) bool { return conflictsWithRollback(record, later, activatedID) }
		updated, _, err := c.commitCommand(ctx, command{request.Identity, apply, conflicts})
		if err != nil {
			return nil, err
		}
		c.Logger.Info("rolled back", "from", request.From, "org_count", len(request.Orgs), "epoch", updated.Configuration.Route.Epoch)
		return c.waitForRoute(ctx, updated)
	})
}

// waitForAnnouncement delays a rollback from a generation that serves nothing, while a client may not have repeated
// an announcement that the previous controller held. The commit that follows reports any error.
func (s *Service) waitForAnnouncement(ctx context.Context, c *controller, name string) {
	const pollInterval = 100 * time.Millisecond
	for time.Since(c.startTime) < announcementLifetime && !s.isCuttingOver(name) {
		current, err := c.readMap(ctx)
		if err != nil {
			return
		}
		isRefused := func(isCuttingOver bool) bool {
			return applyRollback(current.CloneVT(), &pb.CommandRecord{}, &pb.RollbackRequest{From: name}, isCuttingOver) != nil
		}
		if isRefused(false) == isRefused(true) || !ctxtime.TrySleep(ctx, pollInterval) {
			return
		}
	}
}

// checkRollbackAttempt refuses an attempt that a command for the route or its generation has overtaken. A router that
// still awaits the outcome sends another, so the rollback wins that race unless it has already ended with 503.
func checkRollbackAttempt(m *pb.ClusterMap, request *pb.RollbackRequest) error {
	if request.AttemptSequence == nil {
		return nil
	}
	later, err := listLaterCommands(m, &pb.CommandIdentity{Sequence: *request.AttemptSequence})
	hasOvertaken := func(record, later *pb.CommandRecord) bool {
		return later.HasChangedEpoch || hasSameTarget(record, later)
	}
	if err := cmp.Or(err, checkConflicts(&pb.CommandRecord{GenerationName: request.From}, later, hasOvertaken)); err != nil {
		return &apierror.Error{Code: apierror.ReplicaNotReady, Detail: apierror.Convert(err).Detail}
	}
	return nil
}

// withdrawalError refuses a rollback from a generation that serves nothing. It still cancels the earlier cutovers to that
// generation, since the controller cannot know of a client that has missed its announcements.
type withdrawalError struct {
	error
	generationName string
}

func (e *withdrawalError) Unwrap() error { return e.error }

// applyRollback succeeds without a change if it is repeated, or if it only cancels a cutover that has not switched yet.
func applyRollback(next *pb.ClusterMap, record *pb.CommandRecord, request *pb.RollbackRequest, isCuttingOver bool) error {
	from, err := findTarget(next.Configuration, request.From, record)
	if err != nil {
		return err
	}
	if record.IsWithdrawal = true; len(request.Orgs) > 0 {
		return applyPartialRollback(next, record, from, request)
	}
	route := next.Configuration.Route
	isRepeated := next.RouteChange.IsRollback && from.Id == getLastLeftID(route)
	record.IsRetry = hasOtherEpoch(next, request.IfEpoch)
	if err := checkEpoch(next, request.IfEpoch, isRepeated); err != nil || isRepeated {
		return err
	}
	isServing := from.Id == route.ActiveGenerationId || from.Id == route.Rollout.GetGenerationId()
	planned, err := planRollback(next.Configuration, from)
	switch {
	case !isServing && isCuttingOver:
		return nil
	case !isServing:
		err = apierror.New(apierror.NoRollbackTarget, "%s; any pending cutover to it is canceled", apierror.Convert(err).Detail)
		return &withdrawalError{err, from.Name}
	case err != nil:
		return err
	}
	switchRoute(next, planned, &pb.RouteChange{IsRollback: true, IfEpoch: request.IfEpoch})
	return nil
}

// applyPartialRollback is applyRollback for request.Orgs. Its record also cancels the pending cutovers to from, which may name them.
func applyPartialRollback(next *pb.ClusterMap, record *pb.CommandRecord, from *pb.Generation, request *pb.RollbackRequest) error {
	record.IsPartial, record.IsRetry = true, hasOtherEpoch(next, request.IfEpoch)
	planned, planErr := planPartialRollback(next.Configuration, from, request.Orgs)
	if err := cmp.Or(checkEpoch(next, request.IfEpoch, planned == nil && planErr == nil), planErr); err != nil || planned == nil {
		return err
	}
	switchRoute(next, planned, &pb.RouteChange{IfEpoch: request.IfEpoch})
	return nil
}

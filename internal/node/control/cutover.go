package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// announcementLifetime exceeds the interval between the polls of a client that waits for a build.
const announcementLifetime = 5 * time.Second

var errCutoverRecorded = errors.New("another attempt of the cutover has ended")

// cutover is one attempt of a cutover request.
type cutover struct {
	*controller
	request *pb.CutoverRequest
	// identity has the last sequence up to which no command conflicts. A gate can outlast maxCommandCount commands.
	identity atomic.Pointer[pb.CommandIdentity]
}

// gateError is a refusal with the code GateFailed.
type gateError struct {
	error
	result *pb.GateResult
}

func (e *gateError) Unwrap() error { return e.error }

// Cutover runs the gate and then switches the route.
func (s *Service) Cutover(ctx context.Context, request *pb.CutoverRequest) (*pb.CutoverResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.CutoverResponse, error) {
		attempt := &cutover{controller: c, request: request}
		s.cutovers.Store(attempt, request.Name)
		if resumeTime := c.cutoverResumeTime.Load(); resumeTime != nil {
			ctxtime.TrySleep(ctx, time.Until(*resumeTime))
		}
		updated, record, err := attempt.runToCommit(ctx)
		s.cutovers.Delete(attempt)
		if record.GetFailedGate() != nil && apierror.HasCode(err, apierror.GateFailed) {
			return &pb.CutoverResponse{FailedGate: record.FailedGate}, nil
		} else if err != nil {
			return nil, err
		}
		route, err := c.waitForRoute(ctx, updated)
		return &pb.CutoverResponse{Route: route}, err
	})
}

// announceCutover lets a rollback succeed that only cancels a client's future cutover to the named generation.
// It returns the sequence with which that cutover continues, or its refusal.
func (s *Service) announceCutover(current *pb.ClusterMap, name string, sequence uint64) (uint64, error) {
	if err := checkCutoverConflicts(current, name, &pb.CommandIdentity{Sequence: sequence}); err != nil {
		return 0, &apierror.Error{Code: apierror.EpochConflict, Detail: apierror.Convert(err).Detail}
	}
	key := new(name)
	s.cutovers.Store(key, name)
	time.AfterFunc(announcementLifetime, func() { s.cutovers.Delete(key) })
	return current.Commands.GetSequence(), nil
}

func checkCutoverConflicts(m *pb.ClusterMap, name string, identity *pb.CommandIdentity) error {
	later, err := listLaterCommands(m, identity)
	return cmp.Or(err, checkConflicts(&pb.CommandRecord{GenerationName: name, IsCutover: true}, later, conflictsWithCutover))
}

// isCuttingOver reports whether a cutover or verification of the named generation is in its gate, waits for it, or is announced.
func (s *Service) isCuttingOver(name string) bool {
	for _, candidateName := range s.cutovers.Range {
		if candidateName == name {
			return true
		}
	}
	return false
}

// runToCommit returns a map in which the cutover has taken effect.
func (c *cutover) runToCommit(ctx context.Context) (updated *pb.ClusterMap, record *pb.CommandRecord, err error) {
	current, err := c.readMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	c.identity.Store(cmp.Or(c.request.Identity, &pb.CommandIdentity{RequestId: []byte(rand.Text()), Sequence: current.Commands.GetSequence()}))
	gateContext, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() { cancel(c.waitUntilObsolete(gateContext, current)) })

	hasReachedCommit := false
	err = c.runInGateSlot(gateContext, c.request.Name, func(g *gate) (err error) {
		planned, gateErr := c.planRoute(g.startMap, g.candidate)
		if planned != nil && !fault.IsInjected(fault.SkipGate) {
			gateErr = g.runChecks(gateContext)
		}
		updated, record, err = c.commitSwitch(ctx, func(next *pb.ClusterMap) error {
			if gateErr != nil {
				return gateErr
			}
			return c.applyGate(next, g)
		})
		hasReachedCommit = !errors.Is(err, errGateInvalidated)
		return err
	})
	if hasReachedCommit {
		return updated, record, err
	}
	return c.commitSwitch(ctx, func(*pb.ClusterMap) error { return cmp.Or(context.Cause(gateContext), err) })
}

// waitUntilObsolete follows the maps from current on, and returns the reason why the gate need not continue.
func (c *cutover) waitUntilObsolete(ctx context.Context, current *pb.ClusterMap) error {
	for {
		identity := c.identity.Load()
		if findCommand(current, identity) != nil {
			return errCutoverRecorded
		}
		if err := checkCutoverConflicts(current, c.request.Name, identity); err != nil {
			return err
		}
		c.identity.Store(&pb.CommandIdentity{RequestId: identity.RequestId, Sequence: current.Commands.GetSequence()})
		newer, err := c.Watcher.WaitForMap(ctx, current.Version)
		if err != nil {
			return err
		}
		current = newer.Encoded
	}
}

// planRoute checks the request's preconditions, and returns the result of planCutover.
func (c *cutover) planRoute(m *pb.ClusterMap, candidate *pb.Generation) (*pb.Route, error) {
	route := m.Configuration.Route
	planned, planErr := planCutover(route, candidate, c.request.Stage)
	isRepeated := planned == nil && planErr == nil && !m.RouteChange.IsRollback && candidate.Id == cmp.Or(route.Rollout.GetGenerationId(), route.ActiveGenerationId)
	if err := cmp.Or(checkID(candidate, c.request.IfId), checkEpoch(m, c.request.IfEpoch, isRepeated), planErr); err != nil {
		return nil, err
	}
	return planned, nil
}

// commitSwitch commits the cutover or its refusal. It calls applyGate only if the route needs a change.
func (c *cutover) commitSwitch(ctx context.Context, applyGate func(next *pb.ClusterMap) error) (*pb.ClusterMap, *pb.CommandRecord, error) {
	apply := func(next *pb.ClusterMap, record *pb.CommandRecord) error {
		record.IsCutover, record.IsRetry = true, hasOtherEpoch(next, c.request.IfEpoch)
		candidate, err := findTarget(next.Configuration, c.request.Name, record)
		if err != nil {
			return err
		}
		// The plan is made again because a drop clears the rollback target without a new epoch.
		planned, err := c.planRoute(next, candidate)
		if planned == nil {
			return err
		}
		// A canceled cutover reports that, even if its gate has failed before waitUntilObsolete could stop it.
		if err := checkCutoverConflicts(next, c.request.Name, c.identity.Load()); err != nil {
			return err
		}
		if err := applyGate(next); err != nil {
			return err
		}
		switchRoute(next, planned, &pb.RouteChange{IfEpoch: c.request.IfEpoch})
		return nil
	}
	updated, record, err := c.commitCommand(ctx, command{c.identity.Load(), apply, conflictsWithCutover})
	if err == nil && record.HasChangedEpoch {
		c.Logger.Info("cut over", "generation", c.request.Name, "is_staged", c.request.Stage != nil, "epoch", updated.Configuration.Route.Epoch)
	}
	return updated, record, err
}

// applyGate records the position of g in next, or returns why g does not permit a switch.
func (c *cutover) applyGate(next *pb.ClusterMap, g *gate) error {
	if g.isVoid(next) {
		return errGateInvalidated
	}
	if result := g.buildResult(); !result.Passed && !fault.IsInjected(fault.SkipGate) {
		return &gateError{apierror.New(apierror.GateFailed, "generation %q did not pass the gate", g.candidate.Name), result}
	}
	candidate := findGenerationByID(next.Configuration, g.candidate.Id)
	candidate.Ready, candidate.RequiredTimestamp = true, max(candidate.RequiredTimestamp, g.passedTimestamp)
	if version.GetVersion(next.Configuration) >= version.Version3 {
		candidate.AuditTimestamp = max(candidate.AuditTimestamp, g.auditTimestamp)
	}
	return nil
}

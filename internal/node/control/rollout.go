package control

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
)

// planCutover returns the route that follows a cutover to candidate, or nil if route already has
// the cutover's effect. A nil stage moves all organizations.
func planCutover(route *pb.Route, candidate *pb.Generation, stage *pb.Stage) (*pb.Route, error) {
	switch current := route.Rollout; {
	case candidate.Id == route.ActiveGenerationId && isAnsweredByActive(route, stage):
		return nil, nil
	case current != nil && current.GenerationId != candidate.Id:
		return nil, apierror.New(apierror.GenerationInUse, "generation %q is being rolled out: complete that rollout or roll it back first", current.GenerationName)
	case stage == nil:
		return &pb.Route{ActiveGenerationId: candidate.Id, PreviousGenerationId: route.ActiveGenerationId}, nil
	}
	next := route.CloneVT()
	next.Rollout = rollout.AddStage(route.Rollout, candidate, stage)
	if orgCount := len(next.Rollout.Orgs); orgCount > rollout.MaxOrgCount {
		return nil, apierror.New(apierror.InvalidRequest, "orgs: the rollout would name %d organizations, the limit is %d", orgCount, rollout.MaxOrgCount)
	}
	if next.EqualVT(route) {
		return nil, nil
	}
	next.WithdrawnGenerationId = 0
	return next, nil
}

// isAnsweredByActive reports whether the active generation certainly answers all organizations of stage.
func isAnsweredByActive(route *pb.Route, stage *pb.Stage) bool {
	isMoved := func(org string) bool { return rollout.GetGenerationID(route, org) != route.ActiveGenerationId }
	return route.Rollout == nil || stage != nil && stage.Percent == 0 && !slices.ContainsFunc(stage.Orgs, isMoved)
}

// getLastLeftID returns the generation that the last full cutover or rollback moved organizations away from.
func getLastLeftID(route *pb.Route) uint64 {
	return cmp.Or(route.WithdrawnGenerationId, route.PreviousGenerationId)
}

// planRollback returns the route under which from answers no organization.
func planRollback(route *pb.Route, from *pb.Generation) (*pb.Route, error) {
	switch {
	case from.Id == route.Rollout.GetGenerationId():
		// The active generation keeps its own rollback target.
		return &pb.Route{ActiveGenerationId: route.ActiveGenerationId, PreviousGenerationId: route.PreviousGenerationId, WithdrawnGenerationId: from.Id}, nil
	case from.Id != route.ActiveGenerationId:
		return nil, apierror.New(apierror.NoRollbackTarget, "generation %q is neither active nor being rolled out", from.Name)
	case route.PreviousGenerationId == 0:
		return nil, apierror.New(apierror.NoRollbackTarget, "no generation that was active before %q exists", from.Name)
	}
	next := &pb.Route{ActiveGenerationId: route.PreviousGenerationId, PreviousGenerationId: from.Id}
	if route.Rollout.GetGenerationId() != next.ActiveGenerationId {
		next.Rollout = route.Rollout
	}
	return next, nil
}

package control

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
)

// planCutover returns the route that follows a cutover to candidate, or nil if route already has
// the cutover's effect. A nil stage moves all organizations that are not pinned. A stage unpins those that it names.
func planCutover(route *pb.Route, candidate *pb.Generation, stage *pb.Stage) (*pb.Route, error) {
	next := route.CloneVT()
	next.Pins = rollout.RemovePins(route.Pins, stage.GetOrgs())
	switch current := route.Rollout; {
	case candidate.Id == route.ActiveGenerationId && isAnsweredByActive(next, stage):
		if next.EqualVT(route) {
			return nil, nil
		}
		return next, nil
	case current != nil && current.GenerationId != candidate.Id:
		return nil, apierror.New(apierror.GenerationInUse, "generation %q is being rolled out: complete that rollout or roll it back first", current.GenerationName)
	case stage == nil:
		return removeRedundantPins(&pb.Route{ActiveGenerationId: candidate.Id, PreviousGenerationId: route.ActiveGenerationId, Pins: next.Pins}), nil
	}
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

// removeRedundantPins modifies route, so that no organization stays pinned to a generation that answers all others too.
func removeRedundantPins(route *pb.Route) *pb.Route {
	route.Pins = slices.DeleteFunc(slices.Clone(route.Pins), func(pin *pb.Pin) bool { return route.Rollout == nil && pin.GenerationId == route.ActiveGenerationId })
	return route
}

// isAnsweredByActive reports whether the active generation certainly answers all organizations of stage that are not pinned.
func isAnsweredByActive(route *pb.Route, stage *pb.Stage) bool {
	isMoved := func(org string) bool { return rollout.GetGenerationID(route, org) != route.ActiveGenerationId }
	return route.Rollout == nil || stage != nil && stage.Percent == 0 && !slices.ContainsFunc(stage.Orgs, isMoved)
}

// getLastLeftID returns the generation that the last full cutover or rollback moved organizations away from.
func getLastLeftID(route *pb.Route) uint64 {
	return cmp.Or(route.WithdrawnGenerationId, route.PreviousGenerationId)
}

// findRollbackTarget returns the generation to which the organizations of from return.
func findRollbackTarget(route *pb.Route, from *pb.Generation) (id uint64, _ error) {
	switch {
	case from.Id == route.Rollout.GetGenerationId():
		return route.ActiveGenerationId, nil
	case from.Id != route.ActiveGenerationId:
		return 0, apierror.New(apierror.NoRollbackTarget, "generation %q is neither active nor being rolled out", from.Name)
	case route.PreviousGenerationId == 0:
		return 0, apierror.New(apierror.NoRollbackTarget, "no generation that was active before %q exists", from.Name)
	}
	return route.PreviousGenerationId, nil
}

// planRollback returns the route under which from answers no organization.
func planRollback(configuration *pb.Configuration, from *pb.Generation) (*pb.Route, error) {
	route := configuration.Route
	targetID, err := findRollbackTarget(route, from)
	if err != nil {
		return nil, err
	}
	next := &pb.Route{ActiveGenerationId: targetID, PreviousGenerationId: from.Id, Pins: route.Pins}
	if from.Id == route.Rollout.GetGenerationId() {
		// The active generation keeps its own rollback target.
		next.PreviousGenerationId, next.WithdrawnGenerationId = route.PreviousGenerationId, from.Id
	} else if route.Rollout.GetGenerationId() != targetID {
		next.Rollout = route.Rollout
	}
	for _, pin := range route.Pins {
		if pin.GenerationId == from.Id {
			next.Pins = rollout.AddPins(next.Pins, findGenerationByID(configuration, targetID), pin.Orgs)
		}
	}
	return removeRedundantPins(next), nil
}

// planPartialRollback returns the route under which from answers none of orgs, nor will after a stage that does not name them.
// It returns nil if the route of configuration is that already.
func planPartialRollback(configuration *pb.Configuration, from *pb.Generation, orgs []string) (*pb.Route, error) {
	route := configuration.Route
	targetID, err := findRollbackTarget(route, from)
	if err != nil {
		return nil, err
	}
	// An organization that is on a third generation stays there.
	orgs = slices.DeleteFunc(slices.Clone(orgs), func(org string) bool {
		id := rollout.GetGenerationID(route, org)
		return id != from.Id && id != targetID
	})
	next, orgCount := route.CloneVT(), 0
	next.Pins = rollout.AddPins(route.Pins, findGenerationByID(configuration, targetID), orgs)
	for _, pin := range next.Pins {
		orgCount += len(pin.Orgs)
	}
	if orgCount > rollout.MaxOrgCount {
		return nil, apierror.New(apierror.InvalidRequest, "orgs: the route would pin %d organizations, the limit is %d", orgCount, rollout.MaxOrgCount)
	}
	if next.Rollout != nil {
		next.Rollout.Orgs = slices.DeleteFunc(next.Rollout.Orgs, func(org string) bool { return rollout.FindPin(next, org) != nil })
	}
	if next.EqualVT(route) {
		return nil, nil
	}
	return next, nil
}

package history

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/genswitch/genswitch/client"
)

const rollbackLimit = 30 * time.Second

// checkGeneration checks that the generation which answered was allowed to.
func (c *checker) checkGeneration(s subject, search *Search) {
	name := search.Generation
	if c.timeline.isUnusable(name, &search.Call) {
		s.checkRule(RuleGate, false, func() string { return "that generation was paused or did not exist" })
		return
	}
	if search.RequestedGeneration != "" {
		// Only comparisons with the reference count as checks of this rule, so that a history without
		// any reports it as unexercised.
		if name != search.RequestedGeneration {
			s.checkRule(RuleOneGeneration, false, func() string { return "the request named " + search.RequestedGeneration })
		}
		return
	}
	route, completed := c.timeline.findCompletedSwitch(search.Start)
	org := c.header.Orgs[search.Org].Name
	isAllowed := name == route.getGeneration(org) || c.timeline.maySwitchTo(name, org, route.Epoch, search.End)
	wasRouted := name == c.header.Route.getGeneration(org) || c.timeline.maySwitchTo(name, org, c.header.Route.Epoch, search.End)
	switch {
	case !wasRouted:
		s.checkRule(RuleGate, false, func() string {
			return "every cutover of the organization to that generation was refused or not yet sent"
		})
	case completed != nil:
		s.checkRule(RuleNoEarlierRoute, isAllowed, func() string {
			return fmt.Sprintf("the %s that routed the organization to %s in epoch %d was acknowledged at %s",
				completed.Op, route.getGeneration(org), route.Epoch, formatTime(completed.End))
		})
	}
}

func (c *checker) checkAdmins(counts tally) {
	newSubject := func(call *Admin) subject {
		return subject{&call.Call, counts, func() string { return fmt.Sprintf("%s %s", call.Op, call.Generation) }}
	}
	lastRollbackAttempts := map[Time]*Admin{}
	for _, call := range c.admins {
		if call.Route != nil {
			c.checkEpoch(newSubject(call), call)
		}
		if call.Route != nil && (call.Op == AdminCutover || call.Op == AdminRollback) {
			c.checkSwitchEffect(newSubject(call), call)
		}
		if call.Op == AdminCutover && call.Outcome != OutcomeUnknown {
			c.checkCutover(newSubject(call), call)
		}
		if call.FirstStart != 0 {
			lastRollbackAttempts[call.FirstStart] = call
		}
	}
	for firstStart, call := range lastRollbackAttempts {
		elapsed := c.timeline.faults.getLongestGap(firstStart, call.End)
		if call.Op == AdminRollback && call.isComplete() || elapsed > rollbackLimit {
			newSubject(call).checkRule(RuleRollbackTime, elapsed <= rollbackLimit, func() string {
				return fmt.Sprintf("the rollback that began at %s was incomplete for %v without any fault", formatTime(firstStart), elapsed)
			})
		}
	}
}

// checkEpoch checks that the routes in administrative replies are linearizable.
func (c *checker) checkEpoch(s subject, call *Admin) {
	known := c.header.Route
	for _, earlier := range c.admins {
		if earlier.Route != nil && earlier.End < call.Start && earlier.Route.Epoch > known.Epoch {
			known = *earlier.Route
		}
	}
	holds := call.Route.Epoch > known.Epoch ||
		call.Route.Epoch == known.Epoch && call.Route.Active == known.Active && reflect.DeepEqual(call.Route.Rollout, known.Rollout) && maps.Equal(call.Route.Pins, known.Pins)
	s.checkRule(RuleNoEarlierRoute, holds, func() string {
		return fmt.Sprintf("it returned the route %+v after another call had returned %+v", *call.Route, known)
	})
}

// checkCutover checks that a cutover was refused if its generation could not pass the gate.
func (c *checker) checkCutover(s subject, call *Admin) {
	isAccepted := call.Outcome == OutcomeOK
	isUnusable := c.timeline.isUnusable(call.Generation, &call.Call)
	// Only a pause or a drop can take a generation that was built back to the state "building".
	isUnbuilt := slices.ContainsFunc(c.admins, func(later *Admin) bool {
		return later.Generation == call.Generation && later.State == client.StateBuilding && later.Start > call.End &&
			!slices.ContainsFunc(c.admins, func(reset *Admin) bool {
				return reset.Generation == call.Generation && (reset.Op == AdminPause || reset.Op == AdminDrop) &&
					reset.mayTakeEffect() && reset.Start <= later.End && (reset.Outcome == OutcomeUnknown || reset.End >= call.Start)
			})
	})
	if isAccepted || isUnusable || isUnbuilt {
		s.checkRule(RuleGate, !isAccepted || !isUnusable && !isUnbuilt, func() string {
			if isUnusable {
				return "it was acknowledged while the generation was paused or did not exist"
			}
			return "it was acknowledged, and the generation was still building afterwards"
		})
	}
}

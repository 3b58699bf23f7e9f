package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/rollout"
)

// selectsOrg reports whether a switch to or from generation with this stage moves org, unless that is pinned. A nil stage moves all.
func (s *Stage) selectsOrg(generation, org string) bool {
	return s == nil || slices.Contains(s.Orgs, org) || rollout.IsInPercent(org, generation, s.Percent)
}

// getGeneration returns the generation that answers org by default.
func (r *Route) getGeneration(org string) string {
	if pinned, isPinned := r.Pins[org]; isPinned {
		return pinned
	}
	if r.Rollout != nil && r.Rollout.selectsOrg(r.Rollout.Generation, org) {
		return r.Rollout.Generation
	}
	return r.Active
}

// movesOrg reports whether a is a cutover that asks for org to be answered by generation.
func (a *Admin) movesOrg(generation, org string) bool {
	return a.Op == AdminCutover && a.Generation == generation && a.Stage.selectsOrg(generation, org)
}

// checkSwitchEffect checks the route in the reply to a switch against its request. The other rules
// take that route as given.
func (c *checker) checkSwitchEffect(s subject, call *Admin) {
	var before *Route
	for _, other := range c.admins {
		if other.Route != nil && call.IfEpoch != nil && other.Route.Epoch == *call.IfEpoch {
			before = other.Route
		}
	}
	for _, org := range c.header.Orgs {
		actual := call.Route.getGeneration(org.Name)
		isUnchanged := before == nil || actual == before.getGeneration(org.Name)
		isNamed := call.Stage != nil && slices.Contains(call.Stage.Orgs, org.Name)
		var holds bool
		switch {
		case call.Op == AdminRollback && call.Stage == nil:
			holds = actual != call.Generation
		case call.Op == AdminRollback && isNamed:
			holds = actual != call.Generation && call.Route.Pins[org.Name] != ""
		case call.Op == AdminRollback, !isNamed && cmp.Or(before, call.Route).Pins[org.Name] != "":
			holds = isUnchanged
		case call.Route.Active == call.Generation:
			// A cutover to the active generation leaves the rollout of another one as it is.
			holds = call.Stage == nil || before == nil || before.Active == call.Generation
		case call.movesOrg(call.Generation, org.Name):
			holds = actual == call.Generation && call.Stage != nil
		default:
			holds = isUnchanged
		}
		if !holds {
			s.checkRule(RuleNoEarlierRoute, false, func() string {
				return fmt.Sprintf("with the stage %+v, it returned a route that assigns %s to %s", call.Stage, org.Name, actual)
			})
			return
		}
	}
}

package history

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// recoveryTime is how long after its end a fault still excuses slow and stale answers.
	recoveryTime = 10 * time.Second
	// gateLagLimit is the gate's lag limit of 5 s plus the 5 s for which its result stays valid.
	gateLagLimit = 10 * time.Second
)

type interval struct{ from, to Time }

// intervalSet is a sorted list of disjoint closed intervals.
type intervalSet []interval

func mergeIntervals(intervals []interval) intervalSet {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	var set intervalSet
	for _, next := range intervals {
		if last := len(set) - 1; last >= 0 && next.from <= set[last].to {
			set[last].to = max(set[last].to, next.to)
		} else {
			set = append(set, next)
		}
	}
	return set
}

// findGap returns the number of intervals that end before from, and whether [from, to] lies wholly
// in the gap after them.
func (s intervalSet) findGap(from, to Time) (gapIndex int, isInside bool) {
	gapIndex, _ = slices.BinarySearchFunc(s, from, func(i interval, t Time) int { return cmp.Compare(i.to, t) })
	return gapIndex, gapIndex == len(s) || to < s[gapIndex].from
}

// getLongestGap returns the length of the longest part of [from, to] outside all intervals.
func (s intervalSet) getLongestGap(from, to Time) time.Duration {
	var longest time.Duration
	for _, i := range s {
		longest = max(longest, min(i.from, to)-from)
		from = max(from, i.to)
	}
	return max(longest, to-from)
}

// declaration says that a generation name may stand for a scheme from a time on.
type declaration struct {
	from   Time
	scheme *analysis.Scheme
}

// timeline is what the administrative calls and faults say about generations and routes over time.
type timeline struct {
	initialRoute Route
	// switches are the cutovers and rollbacks that were not refused.
	switches     []*Admin
	declarations map[string][]declaration
	// pauses holds, for each generation, the periods in which it was certainly paused.
	pauses map[string][]interval
	faults intervalSet
}

func newTimeline(m *model) (*timeline, error) {
	t := &timeline{
		initialRoute: m.header.Route,
		declarations: map[string][]declaration{},
		pauses:       map[string][]interval{},
	}
	for name, scheme := range m.header.Schemes {
		if err := t.addDeclaration(name, scheme, 0); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(m.admins, func(a, b *Admin) int { return cmp.Compare(a.Start, b.Start) })
	for _, call := range m.admins {
		if !call.mayTakeEffect() {
			continue
		}
		if call.Op == AdminCutover || call.Op == AdminRollback {
			t.switches = append(t.switches, call)
		}
		if call.Op == AdminCreate {
			if err := t.addDeclaration(call.Generation, call.Scheme, call.Start); err != nil {
				return nil, err
			}
		}
		if call.Outcome == OutcomeOK && (call.Op == AdminPause || call.Op == AdminCreate && call.Paused) {
			t.addPause(call, m.admins)
		}
	}
	var faults []interval
	for _, fault := range m.faults {
		faults = append(faults, interval{fault.Start, fault.End + recoveryTime})
	}
	t.faults = mergeIntervals(faults)
	return t, nil
}

func (t *timeline) addDeclaration(name string, schemeJSON []byte, from Time) error {
	scheme, err := analysis.ParseScheme(schemeJSON)
	if err != nil {
		return fmt.Errorf("scheme of generation %q: %w", name, err)
	}
	earlier := t.declarations[name]
	if len(earlier) == 0 || !bytes.Equal(earlier[len(earlier)-1].scheme.EncodeJSON(), scheme.EncodeJSON()) {
		t.declarations[name] = append(earlier, declaration{from, scheme})
	}
	return nil
}

// addPause adds the period from the acknowledgement of pause until a call may have undone it.
func (t *timeline) addPause(pause *Admin, calls []*Admin) {
	end := never
	for _, call := range calls {
		mayUndo := call.Generation == pause.Generation && (call.Op == AdminResume || call.Op == AdminDrop)
		// Repeating a create is acknowledged without pausing again, so no earlier resume is overridden.
		isOverridden := call.Outcome == OutcomeOK && call.End < pause.Start && (pause.Op == AdminPause || call.Op == AdminDrop)
		if mayUndo && call.mayTakeEffect() && !isOverridden {
			end = min(end, call.Start)
		}
	}
	t.pauses[pause.Generation] = append(t.pauses[pause.Generation], interval{pause.End, end})
}

// findScheme returns the scheme that name was last created with by time at, or nil.
func (t *timeline) findScheme(name string, at Time) *analysis.Scheme {
	var scheme *analysis.Scheme
	for _, declaration := range t.declarations[name] {
		if declaration.from <= at {
			scheme = declaration.scheme
		}
	}
	return scheme
}

// isUnusable reports whether name was certainly absent or paused during all of call.
func (t *timeline) isUnusable(name string, call *Call) bool {
	return t.findScheme(name, call.End) == nil ||
		slices.ContainsFunc(t.pauses[name], func(pause interval) bool { return pause.from < call.Start && call.End < pause.to })
}

func (t *timeline) overlapsFault(from, to Time) bool {
	_, isInside := t.faults.findGap(from, to)
	return !isInside
}

// isComplete reports whether a switch was acknowledged with status 200.
func (a *Admin) isComplete() bool { return a.Route != nil && !a.Route.Pending }

// findCompletedSwitch returns the newest route that a switch had completed before time at. The
// switch is nil for the initial route.
func (t *timeline) findCompletedSwitch(at Time) (Route, *Admin) {
	route, completed := t.initialRoute, (*Admin)(nil)
	for _, call := range t.switches {
		if call.isComplete() && call.End < at && call.Route.Epoch > route.Epoch {
			route, completed = *call.Route, call
		}
	}
	return route, completed
}

// maySwitchTo reports whether a switch that started by time at can have routed org to name after
// epoch. A switch with an unknown outcome stays possible forever, unless its if_epoch has passed.
func (t *timeline) maySwitchTo(name, org string, epoch uint64, at Time) bool {
	return slices.ContainsFunc(t.switches, func(call *Admin) bool {
		isTarget := call.movesOrg(name, org) || call.Op == AdminRollback && call.Generation != name && call.Stage.selectsOrg(call.Generation, org)
		switch {
		case call.Start > at:
			return false
		case call.Route != nil:
			return call.Route.Epoch > epoch && (call.Route.getGeneration(org) == name || call.Op == AdminCutover && isTarget)
		default:
			return isTarget && (call.IfEpoch == nil || *call.IfEpoch >= epoch)
		}
	})
}

// findGateHorizon returns the time before which the gate guarantees that the generation of search
// has every write, if a completed cutover had routed org to that generation.
func (t *timeline) findGateHorizon(search *Search, org string) (Time, bool) {
	route, completed := t.findCompletedSwitch(search.Start)
	if completed == nil || completed.Op != AdminCutover || completed.Generation != search.Generation || route.getGeneration(org) != search.Generation {
		return 0, false
	}
	first := slices.IndexFunc(t.switches, func(call *Admin) bool {
		return call.Op == AdminCutover && call.Generation == search.Generation && (call.Route == nil || call.Route.Epoch == route.Epoch)
	})
	if first < 0 || len(t.declarations[search.Generation]) == 0 {
		return 0, false
	}
	// The check "built" covers the writes before the snapshot, and the check "lag" most later ones.
	return max(t.declarations[search.Generation][0].from, t.switches[first].Start-gateLagLimit), true
}

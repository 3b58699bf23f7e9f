package model

import (
	"slices"
	"strings"
	"testing"
)

// searchResult describes a breadth-first search, so a counterexample is a shortest one.
type searchResult struct {
	stateCount, transitionCount int
	// finalStateCount counts the states without a successor, and stuckStateCount those of them in
	// which the controller or a query has not finished.
	finalStateCount, stuckStateCount int
	violation                        property
	trace                            []string
}

// searchStates visits every reachable state, or stops at the first transition for which
// isViolation holds.
func searchStates(p protocol, isViolation func(property) bool) searchResult {
	var result searchResult
	states, parents, isVisited := []state{{}}, []int32{0}, map[state]bool{{}: true}
	for index := 0; index < len(states) && result.violation == ""; index++ {
		current, earlierTransitionCount := states[index], result.transitionCount
		(&stepper{p, current, func(t transition) {
			result.transitionCount++
			if t.violation != "" && isViolation(t.violation) {
				result.violation, result.trace = t.violation, append(buildTrace(p, states, parents, index), t.describe())
			}
			if !isVisited[t.next] {
				isVisited[t.next] = true
				states, parents = append(states, t.next), append(parents, int32(index))
			}
		}}).enumerateTransitions()
		if result.transitionCount == earlierTransitionCount {
			result.finalStateCount++
			if current.controller != finished || current.queries != [2]query{{step: answered}, {step: answered}} {
				result.stuckStateCount++
			}
		}
	}
	result.stateCount = len(states)
	return result
}

// buildTrace describes the steps from the initial state to states[index].
func buildTrace(p protocol, states []state, parents []int32, index int) []string {
	var trace []string
	for ; index != 0; index = int(parents[index]) {
		var description string
		(&stepper{p, states[parents[index]], func(t transition) {
			if t.next == states[index] {
				description = t.describe()
			}
		}}).enumerateTransitions()
		trace = append(trace, description)
	}
	slices.Reverse(trace)
	return trace
}

func TestDesignKeepsEveryProperty(t *testing.T) {
	t.Parallel()
	result := searchStates(protocol{}, func(property) bool { return true })
	t.Logf("%d states, %d transitions, %d final states", result.stateCount, result.transitionCount, result.finalStateCount)
	if result.violation != "" {
		t.Errorf("violated: %s\n%s", result.violation, strings.Join(result.trace, "\n"))
	}
	if result.finalStateCount == 0 || result.stuckStateCount != 0 {
		t.Errorf("finalStateCount=%d, stuckStateCount=%d, expected every execution to finish", result.finalStateCount, result.stuckStateCount)
	}
}

func TestRemovingAMechanismViolatesAProperty(t *testing.T) {
	for _, test := range []struct {
		name     string
		protocol protocol
		expected property
	}{
		{"no barrier, leak", protocol{omitsBarrier: true}, noLeak},
		{"no barrier, route", protocol{omitsBarrier: true}, noEarlierRoute},
		{"no quorum check", protocol{omitsQuorumCheck: true}, noLeak},
		{"no second membership check", protocol{omitsMembershipRecheck: true}, noLeak},
		{"no gate", protocol{omitsGate: true}, majorityCanAnswer},
		{"no gate position", protocol{omitsGatePosition: true}, staleIsRecent},
		{"no wait for the route", protocol{omitsRouteWait: true}, noEarlierRoute},
		{"a route in each partition", protocol{letsEachPartitionRoute: true}, oneGeneration},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := searchStates(test.protocol, func(p property) bool { return p == test.expected })
			t.Logf("%d states, %d steps:\n%s", result.stateCount, len(result.trace), strings.Join(result.trace, "\n"))
			if result.violation != test.expected {
				t.Errorf("found no violation of %q", test.expected)
			}
		})
	}
}

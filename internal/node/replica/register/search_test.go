package register_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
)

const (
	applied         = pb.Outcome_OUTCOME_APPLIED
	duplicate       = pb.Outcome_OUTCOME_DUPLICATE
	superseded      = pb.Outcome_OUTCOME_SUPERSEDED
	versionConflict = pb.Outcome_OUTCOME_VERSION_CONFLICT
	epochConflict   = pb.Outcome_OUTCOME_EPOCH_CONFLICT
	fenced          = pb.Outcome_OUTCOME_FENCED
	omitted         = pb.Outcome_OUTCOME_OMITTED
	withheld        = pb.Outcome_OUTCOME_WITHHELD
	contentRequired = pb.Outcome_OUTCOME_CONTENT_REQUIRED
)

// mergeOperation applies an operation with a field of record version 4 by that version's rules.
func mergeOperation(state register.State, operation *pb.Operation, timestamp uint64) (register.State, *pb.WriteResult) {
	merge := register.Merge
	if operation.IsInvalid || operation.PrecedesGrant {
		merge = register.MergeVersion4
	}
	state, result, err := merge(state, operation, timestamp)
	if err != nil {
		panic(err)
	}
	return state, result
}

func isAcknowledged(outcome pb.Outcome) bool {
	return outcome == applied || outcome == duplicate || outcome == superseded
}

// isReadable reports whether the users that the ACL allows can read the document.
func isReadable(state register.State) bool {
	return state.Content.IsPresent && !state.Content.IsClosed() && !state.ACL.IsClosed() &&
		state.Bounds.ContainsVersions(state.Content.Version, max(state.Content.Version, state.Attributes.Version))
}

// model is a finite transition system.
type model[State any, Key comparable] interface {
	getKey(State) Key
	visitSuccessors(state State, visit func(step string, next State))
	// findViolation returns "" for a safe state.
	findViolation(State) string
}

// searchStates visits the reachable states breadth first, and returns the first violation with its steps, or "".
func searchStates[State any, Key comparable](m model[State, Key], queue ...State) (stateCount int, counterexample string) {
	type edge struct {
		previous *edge
		step     string
	}
	edges := map[Key]*edge{}
	for _, state := range queue {
		edges[m.getKey(state)] = &edge{step: fmt.Sprint(m.getKey(state))}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		last := edges[m.getKey(queue[0])]
		if violation := m.findViolation(queue[0]); violation != "" {
			var steps []string
			for ; last != nil; last = last.previous {
				steps = slices.Insert(steps, 0, last.step)
			}
			return len(edges), violation + ": " + strings.Join(steps, ", ")
		}
		m.visitSuccessors(queue[0], func(step string, next State) {
			if key := m.getKey(next); edges[key] == nil {
				edges[key], queue = &edge{last, step}, append(queue, next)
			}
		})
	}
	return len(edges), ""
}

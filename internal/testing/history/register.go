package history

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
)

const never = Time(math.MaxInt64)

// rank orders the states of a register: by version, and at equal versions the tombstone wins.
// Rank 0 is the state before any write.
type rank uint64

func makeRank(version int64, isTombstone bool) rank {
	if isTombstone {
		return rank(version)<<1 | 1
	}
	return rank(version) << 1
}

func (r rank) getVersion() int64 { return int64(r >> 1) }
func (r rank) isTombstone() bool { return r&1 == 1 }
func (r rank) hasValue() bool    { return r != 0 && !r.isTombstone() }

func (r rank) String() string {
	switch {
	case r == 0:
		return "nothing"
	case r == erasedRank:
		return "the organization's erasure"
	case r.isTombstone():
		return fmt.Sprintf("the deletion at version %d", r.getVersion())
	default:
		return fmt.Sprintf("version %d", r.getVersion())
	}
}

// state is one value of a register, with the bounds on when the register can have held it.
type state[V any] struct {
	rank rank
	// sent is the earliest start of a write of this state that was not refused, or never.
	sent Time
	// settled is the earliest time at which a client knew that the register held at least this
	// rank, or never.
	settled Time
	// sentAtOrAbove is the minimum of sent over this state and all higher ones.
	sentAtOrAbove Time
	value         V
}

// register holds every known state of a highest-version-wins register, in rank order. Because the
// rank never falls, a state is possible at time t exactly if it was sent by t and no higher state
// was settled before t; no search over linearizations is needed.
type register[V any] []state[V]

func (r register[V]) findIndex(target rank) (int, bool) {
	return slices.BinarySearchFunc(r, target, func(s state[V], target rank) int { return cmp.Compare(s.rank, target) })
}

// ensureState returns the state of target, valid until the next call.
func (r *register[V]) ensureState(target rank) *state[V] {
	index, found := r.findIndex(target)
	if !found {
		*r = slices.Insert(*r, index, state[V]{rank: target, sent: never, settled: never})
	}
	return &(*r)[index]
}

// addWrite notes that call sent the state of target, and returns it unless call had no effect.
func (r *register[V]) addWrite(target rank, call *Call) *state[V] {
	if !call.mayTakeEffect() {
		return nil
	}
	s := r.ensureState(target)
	s.sent = min(s.sent, call.Start)
	if call.Outcome == OutcomeOK {
		s.settled = min(s.settled, call.End)
	}
	return s
}

// addObservation notes that an answer which arrived at end showed version.
func (r *register[V]) addObservation(version int64, end Time) {
	if version > 0 {
		s := r.ensureState(makeRank(version, false))
		s.settled = min(s.settled, end)
	}
}

// computeBounds must be called after the last addition and before any lookup.
func (r register[V]) computeBounds() {
	above := state[V]{sent: never, settled: never, sentAtOrAbove: never}
	for i := len(r) - 1; i >= 0; i-- {
		s := &r[i]
		// A version that nobody had sent is one violation. It must not make correct answers look old.
		if s.settled < s.sent && (above.rank.getVersion() != s.rank.getVersion() || s.settled < above.sent) {
			s.settled = never
		}
		s.settled = min(s.settled, above.settled)
		s.sentAtOrAbove = min(s.sent, above.sentAtOrAbove)
		above = *s
	}
}

// countSettled returns the number of states that were settled before t.
func (r register[V]) countSettled(t Time) int {
	count, _ := slices.BinarySearchFunc(r, t, func(s state[V], t Time) int { return cmp.Compare(s.settled, t) })
	return count
}

// getFloor returns the highest state that was settled before t.
func (r register[V]) getFloor(t Time) state[V] {
	if count := r.countSettled(t); count > 0 {
		return r[count-1]
	}
	return state[V]{}
}

// findSent returns the state of target if a write of it had started by t.
func (r register[V]) findSent(target rank, t Time) (state[V], bool) {
	if target == 0 {
		return state[V]{}, true
	}
	if index, found := r.findIndex(target); found && r[index].sent <= t {
		return r[index], true
	}
	return state[V]{}, false
}

// getExpiry returns the last instant at which the register can have held target.
func (r register[V]) getExpiry(target rank) Time {
	if index, _ := r.findIndex(target + 1); index < len(r) {
		return r[index].settled
	}
	return never
}

// listPossible yields the states that the register can have held at some instant of [from, to].
func (r register[V]) listPossible(from, to Time) iter.Seq[state[V]] {
	return func(yield func(state[V]) bool) {
		count := r.countSettled(from)
		if count == 0 && !yield(state[V]{}) {
			return
		}
		for i := max(count-1, 0); i < len(r) && r[i].sentAtOrAbove <= to; i++ {
			if r[i].sent <= to && !yield(r[i]) {
				return
			}
		}
	}
}

// classifyStates reports whether some, and whether all, states possible in [from, to] are accepted.
func (r register[V]) classifyStates(from, to Time, accept func(state[V]) bool) (some, all bool) {
	all = true
	for s := range r.listPossible(from, to) {
		if accept(s) {
			some = true
		} else {
			all = false
		}
	}
	return some, some && all
}

func hasValue[V any](s state[V]) bool { return s.rank.hasValue() }

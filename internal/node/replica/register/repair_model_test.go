package register_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const maxSourceVersion, maxEpoch = 4, 2

// Version 6 is a removal, as is the source's version 3.
var mistakenVersions = [...]int64{6, 8}

// repairModel is one register whose source issues versions in order. Two mistakes and two repairs can occur, and
// every request can be delayed and repeated without limit. variant is "" for the design, and otherwise weakens one rule.
type repairModel struct {
	storetest.Register
	variant string
	writes  [9]*pb.Operation // by version
}

// repairHistory is what the clients know. Each set has a bit for each version.
type repairHistory struct {
	sourceVersion, acknowledgedVersion int64
	discardedVersions                  uint16
	// completions has, for each epoch, the versions that were read from the source to complete it.
	completions [maxEpoch + 1]uint16
}

type repairState struct {
	repairHistory
	registers register.State
}

type repairKey struct {
	repairHistory
	version, refusedVersion int64
	epoch                   uint64
	isRepairing             bool
}

func (m *repairModel) getRegister(state *repairState) *register.Register {
	return [...]*register.Register{&state.registers.Content, &state.registers.ACL, &state.registers.Membership}[m.Kind]
}

func (m *repairModel) getKey(state repairState) repairKey {
	r := m.getRegister(&state)
	return repairKey{state.repairHistory, r.Version, r.Repair.GetRefusedVersion(), r.Repair.GetEpoch(), r.Repair.GetIsRepairing()}
}

// sendWrite completes the repair of epoch, unless that is 0. Each epoch is its own token.
func (m *repairModel) sendWrite(state repairState, version int64, epoch uint64) repairState {
	operation := m.writes[version]
	if current := m.getRegister(&state); epoch != 0 {
		if m.variant == "completion ignores the epoch" {
			epoch = current.Repair.GetEpoch()
		} else if m.variant == "completion overwrites" && epoch == current.Repair.GetEpoch() && current.IsClosed() {
			current.Value = register.Value{}
		}
		operation = storetest.NewCompletion(operation, epoch)
	}
	var result *pb.WriteResult
	if state.registers, result = mergeOperation(state.registers, operation, 1); isAcknowledged(result.Outcome) && version <= maxSourceVersion {
		state.acknowledgedVersion = max(state.acknowledgedVersion, version)
	}
	return state
}

func (m *repairModel) visitSuccessors(state repairState, visit func(string, repairState)) {
	version, epoch := m.getRegister(&state).Version, m.getRegister(&state).Repair.GetEpoch()
	if next := state; state.sourceVersion < maxSourceVersion {
		next.sourceVersion++
		visit("source changes", next)
	}
	for written := int64(1); written <= state.sourceVersion; written++ {
		visit("write", m.sendWrite(state, written, 0))
		for completedEpoch, versions := range state.completions {
			if versions>>written&1 != 0 {
				visit("complete", m.sendWrite(state, written, uint64(completedEpoch)))
			}
		}
	}
	for _, mistaken := range mistakenVersions {
		visit("mistake", m.sendWrite(state, mistaken, 0))
	}
	if next := state; version > maxSourceVersion && epoch < maxEpoch {
		begin := m.NewBegin(epoch, version)
		if m.variant != "fence without a range" {
			begin.MinStuckVersion = maxSourceVersion + 1
		}
		next.registers, _ = mergeOperation(state.registers, begin, epoch+1)
		if next.discardedVersions |= 1 << version; m.variant == "no fence" {
			m.getRegister(&next).Repair.Fences = nil
		}
		visit("begin", next)
	}
	if m.variant == "source is read before begin" {
		epoch++
	}
	if 1 <= epoch && epoch <= maxEpoch {
		state.completions[epoch] |= 1 << state.sourceVersion
		visit("read source", state)
	}
}

func (m *repairModel) findViolation(state repairState) string {
	switch r := m.getRegister(&state); {
	case state.discardedVersions>>r.Repair.GetRefusedVersion()&1 != 0:
		return "the repetition of a discarded write has closed the register"
	case r.IsClosed() && (m.variant != "visible during the repair" || r.Version == 0):
		return ""
	case r.Version < state.acknowledgedVersion:
		return fmt.Sprintf("version %d is visible after %d was acknowledged", r.Version, state.acknowledgedVersion)
	case r.Version > maxSourceVersion && state.discardedVersions>>r.Version != 0:
		return fmt.Sprintf("the mistake %d is visible after the repair of that or a higher one", r.Version)
	default:
		return ""
	}
}

func TestRepairsAreSafeAndNoWeakerVariantIs(t *testing.T) {
	for kind := range 3 {
		for _, variant := range []string{"", "source is read before begin", "visible during the repair", "completion overwrites", "completion ignores the epoch", "no fence", "fence without a range"} {
			m := &repairModel{Register: storetest.Register{Kind: kind}, variant: variant}
			for version := range m.writes {
				m.writes[version] = m.NewWrite(int64(version))
			}
			stateCount, counterexample := searchStates(m, repairState{repairHistory: repairHistory{sourceVersion: 1}})
			t.Logf("kind=%d variant=%q: %d states %s", kind, variant, stateCount, counterexample)
			require.Equal(t, variant == "", counterexample == "")
		}
	}
}

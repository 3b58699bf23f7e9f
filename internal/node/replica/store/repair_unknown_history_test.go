package store_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// newRepairedStandbys returns registers that got stuckVersion from a backup or under an earlier release, and were
// repaired to version 7 as the refusal suggests. It adds a restored copy of each.
func newRepairedStandbys(t *testing.T, newCopy func() registerCopy, stuckVersion int64) (standbys []registerCopy) {
	for recordVersion := range uint32(store.RecordFormatVersion + 1) {
		standby, restored := newCopy(), newCopy()
		if recordVersion >= intervalRecordVersion {
			standby.applyOperations(newCopy().writeVersions(stuckVersion).exportLines()...)
		} else {
			standby.runWithRecordVersion(recordVersion, func() { standby.writeVersions(stuckVersion) })
		}
		require.Equal(t, stuckVersion, standby.sendRepair(7, 0, stuckVersion).MinStuckVersion)
		require.Equal(t, outcomeApplied, standby.sendRepair(7, stuckVersion, stuckVersion).Outcome)
		restored.applyOperations(standby.exportLines()...)
		standbys = append(standbys, standby, restored)
	}
	return standbys
}

func TestRepairOfUnknownHistoryAdmitsLaterWritesOfThePrimary(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, stuckVersion := range []int64{20, hugeVersion} {
			for _, standby := range newRepairedStandbys(t, newCopy, stuckVersion) {
				primary := newCopy()
				for _, signedVersion := range []int64{-9, 12, -15, 17, -19} {
					require.Zero(t, standby.applyOperations(primary.writeVersions(signedVersion).exportLines()...).LostVersion)
					standby.requireValue(signedVersion)
				}
			}
		}
	})
}

func TestRepairOfUnknownHistoryReportsUndecidableWrites(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, test := range []struct {
			signedVersion, stuckVersion int64
			followsRepair, isApplied    bool
		}{
			{-9, hugeVersion, false, true}, {9, hugeVersion, false, false}, {-9, 1000, false, true},
			{-995, 1000, false, false}, {995, 1000, false, false}, {-995, 1000, true, true}, {995, 1000, true, false},
		} {
			lines := newCopy().writeVersions(test.signedVersion).exportLines()
			for _, standby := range newRepairedStandbys(t, newCopy, test.stuckVersion) {
				if test.followsRepair {
					lines = newCopy().writeVersions(test.signedVersion).exportLines()
				}
				if lostVersion := standby.applyOperations(lines...).LostVersion; test.isApplied && standby.kind != memberKind {
					require.EqualValues(t, 7, lostVersion, test)
					standby.requireValue(test.signedVersion)
				} else {
					require.Equal(t, getVersion(lines[0]), lostVersion, test)
					standby.requireValue(7)
				}
			}
		}
	})
}

func TestRestoreDiscardsAnEarlierMistakeThatTheRepairDidNotKnow(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, stuckVersion := range []int64{1000, hugeVersion} {
			source, repaired, restored := newCopy(), newCopy(), newCopy()
			earlier, stuck := source.writeVersions(stuckVersion-5).exportLines(), source.writeVersions(stuckVersion).exportLines()
			repaired.applyOperations(stuck...)
			repaired.sendRepair(7, stuckVersion, stuckVersion)
			require.Zero(t, restored.applyOperations(slices.Concat(earlier, stuck, repaired.exportLines())...).LostVersion)
			restored.requireValue(7)
			// The line that carries the repair can be another mistake.
			restored = newCopy()
			restored.applyOperations(slices.Concat(earlier, stuck, repaired.writeVersions(stuckVersion-6).exportLines())...)
			restored.requireValue(stuckVersion - 6)
		}
	})
}

func TestUpgradedStandbyReportsAnEarlierMistakeThatTheRepairDidNotKnow(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		primary, standby := newCopy(), newCopy()
		primary.runWithRecordVersion(0, func() {
			standby.applyOperations(removePositions(primary.writeVersions(995).exportLines())...)
			primary.writeVersions(1000)
		})
		require.Equal(t, outcomeApplied, primary.sendRepair(7, 1000, 1000).Outcome)
		require.EqualValues(t, 7, standby.applyOperations(primary.exportLines()...).LostVersion)
	})
}

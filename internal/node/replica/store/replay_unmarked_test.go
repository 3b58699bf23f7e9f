package store_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// runWithRecordVersion runs applyRecords as under an earlier release.
func (c registerCopy) runWithRecordVersion(recordVersion uint32, applyRecords func()) {
	c.writer.RecordVersion = recordVersion
	applyRecords()
	c.writer.RecordVersion = store.RecordFormatVersion
}

// exportUnmarkedRepair is exportAroundRepair under release 0.1.0.
func (c registerCopy) exportUnmarkedRepair(signedStuckVersion int64) (stuck, repaired []*pb.Operation) {
	c.hasUnmarkedFeed = true
	c.runWithRecordVersion(0, func() { stuck, repaired = c.exportAroundRepair(signedStuckVersion) })
	return stuck, repaired
}

func removePositions(lines []*pb.Operation) (direct []*pb.Operation) {
	for _, line := range lines {
		line = line.CloneVT()
		line.FeedTimestamp, direct = 0, append(direct, line)
	}
	return direct
}

func TestLegacyRepairKeepsAPlausibleWriteFromBeforeTheUpgrade(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for recordVersion := range uint32(intervalRecordVersion) {
			source, target := newCopy(), newCopy()
			source.runWithRecordVersion(recordVersion, func() {
				source.writeVersions(hugeVersion+8).sendRepair(hugeVersion+1, 0, hugeVersion+8)
				target.writeVersions(hugeVersion + 720)
			})
			require.EqualValues(t, hugeVersion+1, target.applyOperations(source.exportLines()...).LostVersion)
			target.requireValue(hugeVersion + 720)
		}
	})
}

func TestRepairReachesAnEarlierMistakeOfAnUpgradedStandby(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		primary, standby := newCopy(), newCopy()
		primary.runWithRecordVersion(0, func() { standby.applyOperations(primary.writeVersions(hugeVersion).exportLines()...) })
		primary.writeVersions(hugeVersion+1000).sendRepair(8, 8, hugeVersion+1000)
		standby.applyOperations(primary.writeVersions(-9).exportLines()...)
		standby.requireValue(-9)
	})
}

func TestBackupOfAnOutdatedCopyKeepsAnUnmarkedRepair(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, stuckVersion := range []int64{100, hugeVersion} {
			for recordVersion := range uint32(store.RecordFormatVersion + 1) {
				live, outdated := newCopy(), newCopy()
				stuck, _ := live.exportUnmarkedRepair(stuckVersion)
				live.runWithRecordVersion(recordVersion, func() { live.writeVersions(-9) })
				outdated.applyOperations(stuck...)
				require.Equal(t, stuckVersion, live.applyOperations(outdated.exportLines()...).LostVersion)
				live.requireValue(-9)
			}
		}
	})
}

func TestUpgradedStandbyFollowsUnmarkedIncrements(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, signedVersion := range []int64{-9, 9, -20} {
			primary, standby := newCopy(), newCopy()
			stuck, repaired := primary.exportUnmarkedRepair(hugeVersion)
			increment := primary.writeVersions(signedVersion).readHighestValue()
			increment.Repair = nil
			standby.runWithRecordVersion(0, func() { standby.applyOperations(removePositions(slices.Concat(stuck, repaired))...) })
			if lostVersion := standby.applyOperations(increment).LostVersion; signedVersion == -9 && standby.kind != memberKind {
				require.Zero(t, lostVersion)
			} else {
				require.Equal(t, getVersion(increment), lostVersion)
				require.Zero(t, standby.applyOperations(append(repaired, increment)...).LostVersion)
			}
			standby.applyOperations(stuck...)
			standby.requireValue(signedVersion)
		}
	})
}

func TestUnmarkedBackupRestoresThePutBelowANewerAttributeUpdate(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	source, target := newCopy(), newCopy()
	_, repaired := source.exportUnmarkedRepair(hugeVersion)
	source.applyOperations(newAttributeUpdate("", "d", 9))
	require.EqualValues(t, 8, target.applyOperations(source.readHighestValue(), repaired[1]).LostVersion)
	require.Zero(t, target.applyOperations(repaired...).LostVersion)
	require.Equal(t, formatValues(source.readValues()...), formatValues(target.readValues()...))
}

func TestUnmarkedResetKeepsAMemberUntilItsValueArrives(t *testing.T) {
	newCopy := newCopyFactory(t, memberKind)
	stuck, repaired := newCopy().exportUnmarkedRepair(100)
	target := newCopy()
	require.NotZero(t, target.applyOperations(stuck[0], repaired[0]).LostVersion)
	target.requireValue(100)
	require.Zero(t, target.applyOperations(repaired[1]).LostVersion)
	target.applyOperations(stuck...)
	target.requireValue(8)
}

func TestUnmarkedResetDiscardsOnlyAnImplausibleWriteFromBeforeTheUpgrade(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		_, repaired := newCopy().exportUnmarkedRepair(hugeVersion)
		for signedVersion, expectedVersion := range map[int64]int64{20: 20, -20: -20, hugeVersion: 8} {
			target := newCopy()
			target.runWithRecordVersion(1, func() { target.writeVersions(signedVersion) })
			require.NotZero(t, target.applyOperations(repaired...).LostVersion)
			target.requireValue(expectedVersion)
		}
	})
}

func TestMistakeBelowTheIntervalOfALegacyRepairIsReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source := newCopy()
		var stuck []*pb.Operation
		source.runWithRecordVersion(0, func() {
			stuck = source.writeVersions(1000).exportLines()
			source.writeVersions(hugeVersion)
		})
		source.runWithRecordVersion(1, func() { source.sendRepair(-8, 0, hugeVersion) })
		require.EqualValues(t, 1000, source.applyOperations(stuck...).LostVersion)
		source.requireValue(-8)
		require.NotZero(t, newCopy().applyOperations(slices.Concat(stuck, source.exportLines())...).LostVersion)
	})
}

package store_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func (c registerCopy) restoreCopy() registerCopy {
	restored := newRegisterCopy(c.t, c.writer, c.kind)
	restored.applyOperations(c.exportLines()...)
	return restored
}

func TestRepairOfARestoredRegisterNamesTheEarlierMistakesOfItsSource(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, mistakenVersion := range []int64{20, 1000} {
			source, outdated := newCopy(), newCopy()
			olderBackup := source.writeVersions(mistakenVersion).exportLines()
			restored := source.writeVersions(hugeVersion).restoreCopy().restoreCopy()
			require.Equal(t, mistakenVersion, restored.sendRepair(-7, hugeVersion, hugeVersion).MinStuckVersion)
			require.Equal(t, outcomeApplied, restored.sendRepair(-7, mistakenVersion, hugeVersion).Outcome)
			outdated.applyOperations(olderBackup...)
			restored.applyOperations(outdated.exportLines()...)
			restored.requireValue(-7)
		}
	})
}

func TestRepairOfARestoredRegisterKeepsASupersededAttributeUpdate(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	for _, stuck := range []*pb.Operation{newCopy().newSignedWrite(hugeVersion), newAttributeUpdate("", "d", hugeVersion)} {
		source := newCopy().writeVersions(7)
		source.applyOperations(stuck, newAttributeUpdate("", "d", 9))
		require.Equal(t, []int64{9, hugeVersion}, source.restoreCopy().sendRepair(8, hugeVersion, hugeVersion).KnownVersions)
	}
}

func TestPutCarriesThePastWritesOfItsACL(t *testing.T) {
	source := newCopyFactory(t, aclKind)().writeVersions(9)
	source.applyOperations(storetest.NewPut("", "d", 1, "text", source.newSignedWrite(hugeVersion).Acl))
	require.Len(t, source.exportLines(), 1)
	require.Equal(t, []int64{9, hugeVersion}, source.restoreCopy().sendRepair(8, hugeVersion, hugeVersion).KnownVersions)
}

// Earlier releases refuse a line with past writes.
func TestVersionsOfOneUnitHaveNoPastWrites(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		require.Empty(t, newCopy().writeVersions(1, -2, 5000).readHighestValue().PastWrites)
		require.Empty(t, newCopy().writeVersions(hugeVersion, 2*hugeVersion).readHighestValue().PastWrites)
	})
}

func TestBackupOfRecordVersion2SuppliesItsRemoval(t *testing.T) {
	for _, kind := range []int{contentKind, aclKind} {
		restored := newCopyFactory(t, kind)()
		line := restored.newSignedWrite(hugeVersion)
		line.FeedTimestamp, line.DeletedVersion, line.EmptyAclVersion = 1, 9, 9
		restored.applyOperations(line)
		restored.sendRepair(8, 0, hugeVersion)
		restored.requireValue(-9)
	}
}

func TestOutdatedRepairAppliesARemovalWithoutMinStuckVersion(t *testing.T) {
	const stuckVersion = hugeVersion * 1e6
	for _, kind := range []int{contentKind, aclKind} {
		source := newCopyFactory(t, kind)().writeVersions(7, hugeVersion/1000, hugeVersion, hugeVersion*1000, stuckVersion, -9)
		for _, target := range []registerCopy{source.restoreCopy(), source} {
			result := target.sendRepair(8, 0, stuckVersion)
			require.Equal(t, outcomeSuperseded, result.Outcome)
			require.EqualValues(t, hugeVersion*1000, result.LostVersion)
			require.Equal(t, outcomeSuperseded, target.sendRepair(8, 0, stuckVersion).Outcome)
			target.requireValue(-9)
			target.writeVersions(10).requireValue(10)
		}
	}
}

func TestRemovalBelowAPlausibleWriteNeedsMinStuckVersion(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source := newCopy().writeVersions(7, -9, 10, hugeVersion/1000, hugeVersion, hugeVersion*1000, hugeVersion*1e6)
		for _, target := range []registerCopy{source.restoreCopy(), source} {
			require.Contains(t, target.sendRepair(8, 0, hugeVersion*1e6).KnownVersions, int64(10))
		}
	})
}

func TestMistakeThatACopyNeverHeldStaysRepairedWithoutItsPosition(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, signedVersion := range []int64{1000, -1000, hugeVersion} {
			source := newCopy()
			mistakes := slices.Concat(source.writeVersions(100).exportLines(), source.writeVersions(signedVersion).exportLines())
			source.sendRepair(8, 100, getVersion(mistakes[1]))
			restored := source.writeVersions(-9).restoreCopy().restoreCopy()
			for _, mistake := range removePositions(mistakes) {
				require.Equal(t, getVersion(mistake), restored.applyOperations(mistake).LostVersion)
			}
			if restored.requireValue(-9); restored.kind != memberKind {
				require.Equal(t, outcomeApplied, restored.applyOperations(restored.newValue(getVersion(mistakes[1]), "user:other")).Outcome)
			}
		}
	})
}

func TestCopySpreadsNoMistakeThatHasSurvivedARepair(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, recordVersion := range []uint32{1, store.RecordFormatVersion} {
			live, copied := newCopy(), newCopy()
			copied.applyOperations(live.repairForgottenWrite(100, recordVersion)...)
			require.EqualValues(t, 8, copied.applyOperations(live.exportLines()...).LostVersion)
			for _, exporter := range []registerCopy{copied, copied.restoreCopy()} {
				exporter.requireValue(100)
				require.EqualValues(t, 100, live.applyOperations(exporter.exportLines()...).LostVersion)
				live.requireValue(8)
				require.Zero(t, exporter.applyOperations(exporter.exportLines()...).LostVersion)
			}
		}
	})
}

func TestRestoreKeepsASurvivorNearTheStuckVersion(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, signedVersion := range []int64{4000, -4000} {
			source := newCopy().writeVersions(signedVersion)
			standby := source.restoreCopy()
			primary := source.writeVersions(5000).restoreCopy()
			primary.sendRepair(7, 5000, 5000)
			standby.applyOperations(primary.exportLines()...)
			standby.restoreCopy().requireValue(signedVersion)
		}
	})
}

func TestRemovalThatAnUnconfirmedRepairAppliesKeepsTheUnknownHistory(t *testing.T) {
	for _, kind := range []int{contentKind, aclKind} {
		target := newCopyFactory(t, kind)()
		target.runWithRecordVersion(0, func() { target.writeVersions(hugeVersion+2, -9) })
		target.writeVersions(-hugeVersion)
		require.Equal(t, outcomeSuperseded, target.sendRepair(8, 0, hugeVersion+2).Outcome)
		require.Equal(t, outcomeOutdated, target.sendRepair(8, 0, hugeVersion).Outcome)
		require.Equal(t, outcomeApplied, target.sendRepair(10, hugeVersion, hugeVersion).Outcome)
	}
}

func TestPastWriteThatSurvivesARepairDoesNotSilentlyUndoIt(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source := newCopy().writeVersions(7, hugeVersion)
		primary := source.restoreCopy()
		primary.sendRepair(8, hugeVersion, hugeVersion)
		standby := source.writeVersions(1000).restoreCopy()
		require.NotZero(t, standby.applyOperations(primary.exportLines()...).LostVersion)
		require.NotZero(t, primary.applyOperations(standby.restoreCopy().exportLines()...).LostVersion)
		primary.requireValue(8)
	})
}

package store_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// exportAroundRepair returns the feed while the register is stuck, and after its repair to version 8.
func (c registerCopy) exportAroundRepair(signedStuckVersion int64) (stuck, repaired []*pb.Operation) {
	stuck = c.writeVersions(signedStuckVersion).exportLines()
	require.Equal(c.t, outcomeApplied, c.sendRepair(8, 0, max(signedStuckVersion, -signedStuckVersion)).Outcome)
	return stuck, c.exportLines()
}

func TestReplayedRepairKeepsNewerDirectWrites(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for recordVersion := range uint32(store.RecordFormatVersion + 1) {
			source := newCopy()
			source.writer.RecordVersion = recordVersion
			_, repaired := source.exportAroundRepair(100)
			source.writer.RecordVersion = store.RecordFormatVersion
			for _, version := range []int64{9, -9, 99, 101, -101} {
				target := newCopy().writeVersions(version)
				// A legacy repair does not name its stuck version.
				mayBeStuck := version > repaired[1].Repair.MaxVersion && recordVersion < intervalRecordVersion || version == -101 && recordVersion == 1
				require.Equal(t, mayBeStuck, target.applyOperations(repaired...).LostVersion == 8)
				target.requireValue(version)
			}
		}
	})
}

// Release 0.1.0 did not mark replayed writes.
func TestRepairReachesAMistakeThatWasImportedBeforeTheUpgrade(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for recordVersion := range uint32(store.RecordFormatVersion + 1) {
			source, standby, newer := newCopy(), newCopy(), newCopy()
			source.writer.RecordVersion = recordVersion
			stuck, repaired := source.exportAroundRepair(hugeVersion)
			source.writer.RecordVersion = 0
			standby.applyOperations(stuck...)
			newer.writeVersions(-9)
			source.writer.RecordVersion = store.RecordFormatVersion
			// A legacy repair does not name its stuck version.
			require.Equal(t, recordVersion < intervalRecordVersion, standby.writeVersions(7).applyOperations(repaired...).LostVersion != 0)
			require.Zero(t, standby.applyOperations(repaired...).LostVersion)
			standby.requireValue(8)
			newer.applyOperations(repaired...)
			newer.requireValue(-9)
		}
	})
}

func TestHistoriesWithDifferentRepairsMergeByVersion(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		standby := newCopy()
		stuck, repaired := standby.exportAroundRepair(hugeVersion)
		removal := newCopy().writeVersions(-9).exportLines()
		for _, lines := range [][]*pb.Operation{slices.Concat(removal, repaired), slices.Concat(repaired, removal), slices.Concat(removal, stuck, repaired)} {
			target := newCopy()
			target.applyOperations(lines...)
			target.requireValue(-9)
		}
		standby.applyOperations(removal...)
		standby.requireValue(-9)
	})
}

func TestStandbyWithAWideRepairFollowsItsPrimary(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		primary, standby := newCopy(), newCopy()
		stuck, _ := primary.exportAroundRepair(hugeVersion)
		standby.applyOperations(stuck...)
		standby.sendRepair(8, 8, hugeVersion)
		// A history without any repair cannot be told from the mistake.
		require.EqualValues(t, 10, standby.applyOperations(newCopy().writeVersions(-10).exportLines()...).LostVersion)
		standby.applyOperations(primary.writeVersions(-9).exportLines()...)
		standby.requireValue(-9)
	})
}

func TestLaterWriteOfAnotherHistoryInsideAnIntervalIsReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source := newCopy().writeVersions(10, hugeVersion)
		source.sendRepair(8, 10, hugeVersion)
		repaired, removal := source.exportLines(), newCopy().writeVersions(-11).exportLines()
		for _, lines := range [][]*pb.Operation{slices.Concat(removal, repaired), slices.Concat(repaired, removal)} {
			require.EqualValues(t, 11, newCopy().applyOperations(lines...).LostVersion)
		}
	})
}

func TestReplayedRepairRestoresTheDirectWriteBehindTheMistake(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		stuck, repaired := newCopy().exportAroundRepair(hugeVersion)
		direct := []*pb.Operation{newCopy().newSignedWrite(9)}
		if direct[0].Content != nil {
			direct = append(direct, newAttributeUpdate("", "d", 10))
		}
		for _, operations := range [][]*pb.Operation{slices.Concat(direct, stuck), slices.Concat(stuck, direct)} {
			separate, batched := newCopy(), newCopy()
			separate.applyOperations(operations...)
			require.NoError(t, separate.writer.SweepTexts(time.Now().Add(time.Hour)))
			require.Zero(t, separate.applyOperations(repaired...).LostVersion)
			batched.applyRecord(0, slices.Concat(operations, repaired)...)
			require.Equal(t, formatValues(direct...), formatValues(separate.readValues()...))
			require.Equal(t, formatValues(direct...), formatValues(batched.readValues()...))
		}
	})
}

func TestSupersededDirectTextLeavesTheStore(t *testing.T) {
	for name, removeText := range map[string]func(target, source registerCopy){
		"direct put":      func(target, _ registerCopy) { target.writeVersions(11) },
		"replayed delete": func(target, source registerCopy) { target.applyOperations(source.writeVersions(-11).exportLines()...) },
		"erasure":         func(target, _ registerCopy) { target.applyOperations(newErasure(target.org)) },
	} {
		newCopy := newCopyFactory(t, contentKind)
		source, target := newCopy().writeVersions(10), newCopy().writeVersions(9)
		hasText := func() bool {
			require.NoError(t, target.writer.PurgeErasures(t.Context()))
			require.NoError(t, target.writer.SweepTexts(time.Now().Add(time.Hour)))
			return bytes.Contains(writeSnapshot(t, target.writer).Bytes(), []byte("text9"))
		}
		target.applyOperations(source.exportLines()...)
		require.True(t, hasText(), name)
		removeText(target, source)
		require.False(t, hasText(), name)
	}
}

func TestReplayedRepairRestoresTheTextBehindAnImplausibleDelete(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	stuck, repaired := newCopy().exportAroundRepair(-hugeVersion)
	target := newCopy()
	direct := []*pb.Operation{target.newSignedWrite(9), newAttributeUpdate("", "d", 10)}
	target.applyOperations(slices.Concat(direct, stuck)...)
	target.requireValue(-hugeVersion)
	require.NoError(t, target.writer.SweepTexts(time.Now().Add(time.Hour)))
	require.Zero(t, target.applyOperations(repaired...).LostVersion)
	require.Equal(t, formatValues(direct...), formatValues(target.readValues()...))
}

func TestReplayedRepairReportsALostValue(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	stuck, repaired := newCopy().exportAroundRepair(-100)
	target := newCopy().writeVersions(9)
	for range 2 {
		require.EqualValues(t, 9, target.applyOperations(slices.Concat(stuck, repaired)...).LostVersion)
		target.requireValue(-8)
	}
	target.writeVersions(9).requireValue(9)
	require.Zero(t, target.applyOperations(repaired...).LostVersion)
}

func TestReplayedRepairOfADirectMistakeIsRefused(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		_, repaired := newCopy().exportAroundRepair(hugeVersion)
		target := newCopy().writeVersions(hugeVersion)
		require.Equal(t, pb.Outcome_OUTCOME_REPAIR_REQUIRED, target.applyOperations(repaired...).Outcome)
		target.requireValue(hugeVersion)
		// Through a relay that drops positions, a replayed mistake is a direct write.
		for _, line := range repaired {
			line.FeedTimestamp = 0
		}
		target.applyOperations(repaired...)
		target.requireValue(8)
	})
}

func TestReplayedResetLeavesTheRepairToTheValue(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for recordVersion := range uint32(store.RecordFormatVersion + 1) {
			source, target := newCopy(), newCopy()
			source.writer.RecordVersion = recordVersion
			stuck, repaired := source.exportAroundRepair(hugeVersion)
			source.writer.RecordVersion = store.RecordFormatVersion
			target.applyOperations(stuck[0], repaired[0])
			target.requireValue(hugeVersion)
			repaired[1].Org = target.org
			_, updates := target.writer.ApplyOperation(repaired[1])
			require.Len(t, updates, 1)
			target.requireValue(8)
		}
	})
}

func TestRefusedReplayAppliesNoRepair(t *testing.T) {
	for _, repairedKind := range []int{contentKind, aclKind} {
		newCopy := newCopyFactory(t, repairedKind)
		source, target := newCopy(), newCopy()
		stuck, _ := source.exportAroundRepair(hugeVersion)
		source.applyOperations(storetest.NewPut("", "d", 9, "source", &pb.ACL{Version: 9, Allow: []string{"source"}}))
		target.applyOperations(stuck[0], testRegister{kind: contentKind + aclKind - repairedKind, id: "d"}.newValue(9, "target"))
		previous := fmt.Sprint(target.exportLines())
		require.Equal(t, outcomeConflict, target.applyOperations(source.exportLines()...).Outcome)
		require.Equal(t, previous, fmt.Sprint(target.exportLines()))
	}
}

// The tombstone and the ACL both move in the feed, and only a put can share a position.
func TestReplayedPutBelowATombstoneKeepsItsACLInTheFeed(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	source, target := newCopy(), newCopy().writeVersions(-10)
	source.exportAroundRepair(hugeVersion)
	acl := testRegister{kind: aclKind}.newSignedWrite(1)
	source.applyOperations(storetest.NewPut("", "d", 9, "text", acl.Acl))
	target.applyOperations(source.exportLines()...)
	require.Equal(t, formatValues(acl, target.newSignedWrite(-10)), formatValues(target.readValues()...))
}

// The feed of release 0.1.0 has resets, but no repair counts.
func TestBackupsWithoutRepairCountsImportInAnyOrder(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source := newCopy()
		stuck, repaired := source.exportAroundRepair(hugeVersion)
		backups := [][]*pb.Operation{stuck, repaired, source.writeVersions(-9).readValues()}
		for _, line := range slices.Concat(backups...) {
			line.Repair = nil
		}
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			target := newCopy()
			target.applyOperations(slices.Concat(backups[order[0]], backups[order[1]], backups[order[2]])...)
			target.requireValue(-9)
		}
	})
}

func TestRepairsOfARegisterAreBounded(t *testing.T) {
	newCopy := newCopyFactory(t, memberKind)
	source, target := newCopy(), newCopy()
	var stuckLines []*pb.Operation
	for index := range int64(2 * document.MaxRepairIntervals) {
		stuck, repaired := source.exportAroundRepair(1000 + index*index%1009)
		if stuckLines = append(stuckLines, stuck...); index%7 == 0 {
			target.applyOperations(repaired...)
		}
	}
	require.Len(t, source.readHighestValue().Repair.Intervals, document.MaxRepairIntervals)
	target.applyOperations(slices.Concat(source.exportLines(), stuckLines)...)
	target.requireValue(8)
	for version := int64(1000); version < 2009; version++ {
		require.Equal(t, outcomeApplied, target.applyOperations(source.writeVersions(version).readValues()...).Outcome)
	}
}

package store_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// repairForgottenWrite writes signedVersion and hugeVersion under release 0.1.0, and repairs the register to version 8
// under recordVersion. It returns the feed after the first write.
func (c registerCopy) repairForgottenWrite(signedVersion int64, recordVersion uint32) (forgotten []*pb.Operation) {
	c.runWithRecordVersion(0, func() {
		forgotten = c.writeVersions(signedVersion).exportLines()
		c.writeVersions(hugeVersion)
	})
	c.runWithRecordVersion(recordVersion, func() { require.Equal(c.t, outcomeApplied, c.sendRepair(8, hugeVersion, hugeVersion).Outcome) })
	return forgotten
}

func TestCopySpreadsNoMistakeThatARepairOmits(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, recordVersion := range []uint32{1, store.RecordFormatVersion} {
			for _, version := range []int64{59, 1000, 5e8} {
				live, outdated := newCopy(), newCopy()
				outdated.applyOperations(live.repairForgottenWrite(version, recordVersion)...)
				require.Equal(t, version, live.applyOperations(outdated.exportLines()...).LostVersion)
				live.requireValue(8)
				require.NotZero(t, newCopy().applyOperations(slices.Concat(outdated.exportLines(), live.exportLines())...).LostVersion)
			}
		}
	})
}

func TestCopyDiscardsAMistakeThatARepairOmits(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, recordVersion := range []uint32{1, store.RecordFormatVersion} {
			live, copied := newCopy(), newCopy()
			copied.applyOperations(live.repairForgottenWrite(100, recordVersion)...)
			require.EqualValues(t, 100, copied.applyOperations(live.exportLines()...).LostVersion)
			copied.requireValue(8)

			// A write of another cluster that follows the repair stays.
			copied = newCopy()
			copied.applyOperations(slices.Concat(newCopy().writeVersions(100).exportLines(), live.exportLines())...)
			copied.requireValue(100)
		}
	})
}

func TestRemovalAtTheVersionThatARepairReusedIsReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, recordVersion := range []uint32{1, store.RecordFormatVersion} {
			source := newCopy()
			removal, repaired := source.repairForgottenWrite(-8, recordVersion), source.exportLines()
			for _, lines := range [][]*pb.Operation{slices.Concat(removal, repaired), slices.Concat(repaired, removal)} {
				target := newCopy()
				if require.EqualValues(t, 8, target.applyOperations(lines...).LostVersion); target.kind != memberKind {
					target.requireValue(-8)
				}
			}
		}
	})
}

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

func TestStandbyRepairDiscardsNoLaterWriteOfThePrimary(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, version := range []int64{69, 1000, 5e8} {
			primary, standby, restored := newCopy(), newCopy(), newCopy()
			standby.repairForgottenWrite(7, store.RecordFormatVersion)
			older := primary.writeVersions(9).exportLines()
			newer := primary.writeVersions(version).exportLines()
			restored.applyOperations(newer...)
			standby.applyOperations(older...)
			restored.applyOperations(standby.exportLines()...)
			restored.requireValue(version)
			require.Zero(t, standby.applyOperations(newer...).LostVersion)
			standby.requireValue(version)
		}
	})
}

func TestWriteThatIsReportedAsLostCanBeSentAgain(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source, target := newCopy().writeVersions(50, 1000), newCopy()
		require.Equal(t, outcomeApplied, source.sendRepair(8, 9, 1000).Outcome)
		target.applyOperations(newCopy().writeVersions(69).exportLines()...)
		require.EqualValues(t, 69, target.applyOperations(source.exportLines()...).LostVersion)
		target.writeVersions(69).requireValue(69)
	})
}

func TestLostPutIsReportedBelowAnAttributeUpdate(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	source, target := newCopy().writeVersions(50, 1000), newCopy()
	require.Equal(t, outcomeApplied, source.sendRepair(8, 9, 1000).Outcome)
	target.applyOperations(append(newCopy().writeVersions(69).exportLines(), newAttributeUpdate("", "d", 70))...)
	require.EqualValues(t, 69, target.applyOperations(source.exportLines()...).LostVersion)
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

package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// loggedRegister keeps the records of release 0.1.0 that it has applied.
type loggedRegister struct {
	registerCopy
	records []*pb.Record
}

func (l *loggedRegister) applyLogged(operations ...*pb.Operation) {
	for _, operation := range operations {
		operation.Org = l.org
		l.records = append(l.records, &pb.Record{Timestamp: l.writer.State.Clock + 1, Operations: []*pb.Operation{operation}})
		l.runWithRecordVersion(0, func() { l.applyOperations(operation) })
	}
}

func (l *loggedRegister) writeLogged(signedVersions ...int64) {
	for _, version := range signedVersions {
		l.applyLogged(l.newSignedWrite(version))
	}
}

// repairFromLog repairs hugeVersion to version 8.
func (l *loggedRegister) repairFromLog(minStuckVersion int64) pb.Outcome {
	repair := l.newSignedWrite(8)
	repair.MinStuckVersion, repair.StuckVersion = minStuckVersion, hugeVersion
	require.NoError(l.t, l.writer.AddLoggedWrites(repair, func(yield func([]byte, error) bool) {
		for _, record := range l.records {
			if !yield(record.MarshalVT()) {
				return
			}
		}
	}))
	return l.applyOperations(repair).Outcome
}

func TestRepairAppliesARemovalThatOnlyTheLogHas(t *testing.T) {
	for _, kind := range []int{contentKind, aclKind} {
		newCopy := newCopyFactory(t, kind)
		for _, test := range []struct {
			versions                         []int64
			minStuckVersion, expectedVersion int64
		}{
			{[]int64{7, hugeVersion, -9}, 0, -9},
			// An empty ACL before the stuck one may have been refused.
			{[]int64{7, -9, hugeVersion}, hugeVersion, map[int]int64{contentKind: -9, aclKind: hugeVersion}[kind]},
			{[]int64{7, -9, hugeVersion}, 8, -9},
			{[]int64{7, -9, -9, hugeVersion}, 9, -9},
			{[]int64{9, -9, hugeVersion}, 9, map[int]int64{contentKind: -9, aclKind: 8}[kind]},
			{[]int64{hugeVersion, -9, 10}, 0, hugeVersion},
			{[]int64{hugeVersion, -7}, 0, hugeVersion},
			{[]int64{hugeVersion, -7}, hugeVersion, 8},
		} {
			target := loggedRegister{registerCopy: newCopy()}
			target.applyLogged(testRegister{kind, "", "other"}.newSignedWrite(-20), testRegister{1 - kind, "", "d"}.newSignedWrite(-20))
			target.firstTimestamp = target.writer.State.Clock + 1
			target.writeLogged(test.versions...)
			target.repairFromLog(test.minStuckVersion)
			require.Equal(t, getRank(target.newSignedWrite(test.expectedVersion)), getRank(target.readHighestValue()), test)
		}
	}
}

func TestRepairIgnoresALoggedRemovalThatAnEarlierRepairDiscarded(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		target := loggedRegister{registerCopy: newCopy()}
		target.writeLogged(-100)
		target.applyLogged(target.newRepair(7, 100))
		target.writeLogged(hugeVersion)
		require.Equal(t, outcomeApplied, target.repairFromLog(hugeVersion))
	})
}

func TestLoggedRemovalDoesNotUndoALoggedAttributeUpdate(t *testing.T) {
	target := loggedRegister{registerCopy: newCopyFactory(t, contentKind)()}
	target.writeLogged(hugeVersion, -9)
	target.applyLogged(newAttributeUpdate("", "d", 10))
	require.Equal(t, outcomeOutdated, target.repairFromLog(0))
}

func TestRepairUndoesNoLoggedWrite(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		register := newCopy().testRegister
		otherWrites := map[int]*pb.Operation{
			contentKind: newAttributeUpdate("", "d", 9), aclKind: storetest.NewPut("", "d", 1, "text", &pb.ACL{Version: 9}), memberKind: register.newSignedWrite(-9),
		}
		for _, superseded := range []*pb.Operation{register.newSignedWrite(9), otherWrites[register.kind]} {
			target := loggedRegister{registerCopy: newCopy()}
			target.applyLogged(target.newSignedWrite(hugeVersion), superseded)
			require.Equal(t, outcomeOutdated, target.repairFromLog(hugeVersion), superseded)
			require.Equal(t, outcomeApplied, target.repairFromLog(9), superseded)
			require.EqualValues(t, 8, getVersion(target.readHighestValue()))
		}
	})
}

func TestRepairAppliesNoRefusedEmptyACL(t *testing.T) {
	newCopy := newCopyFactory(t, aclKind)
	for refusedVersion, expectedVersion := range map[int64]int64{8: 8, 9: hugeVersion} {
		target := loggedRegister{registerCopy: newCopy()}
		target.writeLogged(refusedVersion, -refusedVersion, hugeVersion)
		// The log has dropped the ACL with which the empty one conflicted.
		target.records = target.records[1:]
		target.repairFromLog(hugeVersion)
		target.requireValue(expectedVersion)
	}
}

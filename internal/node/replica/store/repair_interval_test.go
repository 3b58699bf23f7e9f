package store_test

import (
	"cmp"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// intervalRecordVersion is the first record version whose repairs name their intervals.
const intervalRecordVersion = 2

const (
	hugeVersion       = 1767225600000
	outcomeApplied    = pb.Outcome_OUTCOME_APPLIED
	outcomeDuplicate  = pb.Outcome_OUTCOME_DUPLICATE
	outcomeSuperseded = pb.Outcome_OUTCOME_SUPERSEDED
	outcomeConflict   = pb.Outcome_OUTCOME_VERSION_CONFLICT
	outcomeOutdated   = pb.Outcome_OUTCOME_REPAIR_OUTDATED
	outcomeFenced     = pb.Outcome_OUTCOME_FENCED
)

// runKinds passes a function that creates an unwritten register, once for each kind.
func runKinds(t *testing.T, run func(t *testing.T, newCopy func() registerCopy)) {
	for kind, name := range []string{contentKind: "content", aclKind: "acl", memberKind: "membership"} {
		t.Run(name, func(t *testing.T) { run(t, newCopyFactory(t, kind)) })
	}
}

func newCopyFactory(t *testing.T, kind int) func() registerCopy {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	return func() registerCopy { return newRegisterCopy(t, writer, kind) }
}

// newSignedWrite returns a removal if version is negative.
func (r testRegister) newSignedWrite(version int64) *pb.Operation {
	if version < 0 {
		return r.newValue(-version, "")
	}
	return r.newValue(version, fmt.Sprint("text", version))
}

func (c registerCopy) writeVersions(signedVersions ...int64) registerCopy {
	for _, version := range signedVersions {
		c.applyOperations(c.newSignedWrite(version))
	}
	return c
}

func (c registerCopy) sendRepair(signedVersion, minStuckVersion, stuckVersion int64) *pb.WriteResult {
	repair := c.newSignedWrite(signedVersion)
	repair.MinStuckVersion, repair.StuckVersion = minStuckVersion, stuckVersion
	return c.applyOperations(repair)
}

func (c registerCopy) requireValue(signedVersion int64) {
	c.t.Helper()
	require.Equal(c.t, formatValues(c.newSignedWrite(signedVersion)), formatValues(c.readValues()...))
}

// applyRecord applies operations in one batch.
func (c registerCopy) applyRecord(fenceTimestamp uint64, operations ...*pb.Operation) (outcomes []pb.Outcome) {
	batch := c.writer.NewBatch(storetest.Partition)
	batch.FenceTimestamp = fenceTimestamp
	for _, operation := range operations {
		operation = operation.CloneVT()
		operation.Org = c.org
		c.writer.State.Clock += uint64(batch.CountPositions(operation))
		result, err := batch.ApplyOperation(operation, keyspace.Timestamp(c.writer.State.Clock))
		require.NoError(c.t, err)
		outcomes = append(outcomes, result.Outcome)
	}
	require.NoError(c.t, cmp.Or(batch.Commit(c.writer.State), batch.Close()))
	return outcomes
}

func TestRepairDiscardsOnlyTheNamedVersions(t *testing.T) {
	for name, test := range map[string]struct {
		versions                         []int64
		minStuckVersion, expectedMinimum int64
	}{
		"several mistakes":          {[]int64{1, 2, 3, 7, hugeVersion - 900, hugeVersion - 800, hugeVersion - 700, hugeVersion - 1, hugeVersion}, 0, hugeVersion - 900},
		"write above the midpoint":  {[]int64{hugeVersion, hugeVersion - 60}, 0, hugeVersion - 60},
		"write below the interval":  {[]int64{7, hugeVersion - 1, hugeVersion, 9}, hugeVersion - 1, 9},
		"write merged into a range": {[]int64{7, 1e3, 1e6, 1e9, hugeVersion, 9}, 1e3, 8},
	} {
		t.Run(name, func(t *testing.T) {
			runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
				target := newCopy().writeVersions(test.versions...)
				previous := target.exportLines()
				refusal := target.sendRepair(8, test.minStuckVersion, hugeVersion)
				require.Equal(t, outcomeOutdated, refusal.Outcome)
				require.Equal(t, test.expectedMinimum, refusal.MinStuckVersion)
				require.Equal(t, fmt.Sprint(previous), fmt.Sprint(target.exportLines()))
				require.Equal(t, outcomeApplied, target.sendRepair(8, test.expectedMinimum, hugeVersion).Outcome)
				require.Equal(t, outcomeDuplicate, target.sendRepair(8, test.expectedMinimum, hugeVersion).Outcome)
				target.requireValue(8)
			})
		})
	}
}

func TestRepairAppliesARemovalBelowManyMistakes(t *testing.T) {
	for _, kind := range []int{contentKind, aclKind} {
		target := newCopyFactory(t, kind)().writeVersions(7, 1e3, -9, 1e6, 1e9, 1e11, hugeVersion)
		require.Equal(t, outcomeSuperseded, target.sendRepair(8, 8, hugeVersion).Outcome)
		target.requireValue(-9)
	}
}

func TestRepairOfTwoWritesAtTheStuckVersionNeedsMinStuckVersion(t *testing.T) {
	for _, kind := range []int{contentKind, memberKind} {
		target := newCopyFactory(t, kind)().writeVersions(hugeVersion, -hugeVersion, 1, 2, 3, 4)
		require.Equal(t, outcomeOutdated, target.sendRepair(8, 0, hugeVersion).Outcome)
		require.Equal(t, outcomeApplied, target.sendRepair(8, hugeVersion, hugeVersion).Outcome)
	}
}

func TestRepairOfUnknownHistoryNeedsMinStuckVersion(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		targets := []registerCopy{newCopy()}
		targets[0].applyOperations(newCopy().writeVersions(hugeVersion, 9).exportLines()...)
		for recordVersion := range uint32(intervalRecordVersion) {
			targets[0].writer.RecordVersion = recordVersion
			targets = append(targets, newCopy().writeVersions(hugeVersion))
		}
		targets[0].writer.RecordVersion = store.RecordFormatVersion
		for _, target := range targets {
			require.Equal(t, outcomeOutdated, target.sendRepair(8, 0, hugeVersion).Outcome)
			require.Equal(t, outcomeApplied, target.sendRepair(8, 8, hugeVersion).Outcome)
		}
		known := newCopy().writeVersions(1, 2, 3, 4, 5, 6, 7, hugeVersion)
		known.applyOperations(known.exportLines()...)
		require.Equal(t, outcomeApplied, known.sendRepair(8, 0, hugeVersion).Outcome)
	})
}

// The group may be a denied one.
func TestRepairNeverSubstitutesTheRemovalOfAMember(t *testing.T) {
	target := newCopyFactory(t, memberKind)().writeVersions(-(hugeVersion - 1), hugeVersion)
	require.Equal(t, outcomeOutdated, target.sendRepair(8, 0, hugeVersion).Outcome)
	target.sendRepair(8, hugeVersion-1, hugeVersion)
	target.requireValue(8)
}

func TestRepairThatEndsInADeleteKeepsALaterAttributeUpdate(t *testing.T) {
	target := newCopyFactory(t, contentKind)().writeVersions(hugeVersion, -8)
	target.applyOperations(newAttributeUpdate("", "d", 10))
	for _, signedVersion := range []int64{-8, 7} {
		require.Equal(t, []int64{8, 10, hugeVersion}, target.sendRepair(signedVersion, 0, hugeVersion).KnownVersions)
	}
	require.Equal(t, outcomeApplied, target.sendRepair(10, 0, hugeVersion).Outcome)
}

func TestPutConflictsWithAttributeUpdateOfItsVersion(t *testing.T) {
	target := newCopyFactory(t, contentKind)().writeVersions(1)
	put := storetest.NewPut("", "d", 2, "text", &pb.ACL{Version: 1, Allow: []string{"everyone"}})
	target.applyOperations(newAttributeUpdate("", "d", 2))
	previous := formatValues(target.readValues()...)
	require.Equal(t, outcomeConflict, target.applyOperations(put).Outcome)
	require.Equal(t, previous, formatValues(target.readValues()...))
	target.writeVersions(2).requireValue(2)
}

func TestRecordSentBeforeARepairIsFencedAtADiscardedVersion(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		const stuckVersion = math.MaxInt64
		target := newCopy().writeVersions(hugeVersion, stuckVersion)
		previousClock := target.writer.State.Clock
		target.sendRepair(8, hugeVersion, stuckVersion)
		require.Equal(t, []pb.Outcome{outcomeApplied, outcomeFenced, outcomeFenced},
			target.applyRecord(previousClock, target.newSignedWrite(9), target.newSignedWrite(hugeVersion), target.newSignedWrite(10)))
		target.requireValue(9)
		require.Equal(t, []pb.Outcome{outcomeApplied}, target.applyRecord(target.writer.State.Clock, target.newSignedWrite(stuckVersion)))
		require.Equal(t, []pb.Outcome{outcomeFenced}, target.applyRecord(previousClock, target.newIntervalRepair(8, 8, stuckVersion)))
	})
}

func TestSuggestedIntervalOfARestoredRegisterKeepsALaterWrite(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source, restored := newCopy(), newCopy()
		olderBackup := source.writeVersions(hugeVersion - 5).exportLines()
		restored.applyOperations(source.writeVersions(hugeVersion).exportLines()...)
		minStuckVersion := restored.sendRepair(8, 0, hugeVersion).MinStuckVersion
		require.Equal(t, outcomeOutdated, restored.writeVersions(9).sendRepair(8, minStuckVersion, hugeVersion).Outcome)
		require.Equal(t, outcomeApplied, restored.sendRepair(9, minStuckVersion, hugeVersion).Outcome)
		restored.applyOperations(olderBackup...)
		restored.requireValue(9)
	})
}

func TestSupersededWriteReportsTheAttributeUpdate(t *testing.T) {
	target := newCopyFactory(t, contentKind)().writeVersions(5)
	update := target.applyOperations(newAttributeUpdate("", "d", 9))
	for _, signedVersion := range []int64{4, -3} {
		result := target.applyOperations(target.newSignedWrite(signedVersion))
		require.Equal(t, []any{outcomeSuperseded, update.Version, update.Timestamp}, []any{result.Outcome, result.Version, result.Timestamp})
	}
}

func TestRepairOfARestoredRegisterAppliesTheRemovalOfItsSource(t *testing.T) {
	for _, kind := range []int{contentKind, aclKind} {
		newCopy := newCopyFactory(t, kind)
		restored := newCopy()
		restored.applyOperations(newCopy().writeVersions(7, hugeVersion, -9).exportLines()...)
		require.Equal(t, outcomeSuperseded, restored.sendRepair(8, 8, hugeVersion).Outcome)
		restored.requireValue(-9)
	}
}

package store_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestImportedMistakeStaysRepairedWithoutItsPosition(t *testing.T) {
	const conflict = pb.Outcome_OUTCOME_VERSION_CONFLICT
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for signedVersion, expectedOutcome := range map[int64]pb.Outcome{hugeVersion: outcomeSuperseded, -hugeVersion: conflict, 100: conflict, 10: conflict, -10: conflict} {
			for _, exportRepair := range []func(int64) (_, _ []*pb.Operation){newCopy().exportUnmarkedRepair, newCopy().exportAroundRepair} {
				stuck, repaired := exportRepair(signedVersion)
				target := newCopy()
				result := target.applyOperations(slices.Concat(stuck, repaired, removePositions(stuck))...)
				require.Equal(t, expectedOutcome, result.Outcome, signedVersion)
				require.Equal(t, getVersion(stuck[0]), result.LostVersion)
				target.requireValue(8)
			}
		}
	})
}

func TestRelayWithoutPositionsRepeatsNoneOfSeveralMistakes(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		source, target := newCopy(), newCopy()
		mistakes := slices.Concat(source.writeVersions(100).exportLines(), source.writeVersions(200).exportLines())
		source.sendRepair(8, 100, 200)
		target.applyOperations(removePositions(slices.Concat(mistakes, source.writeVersions(-9).exportLines(), mistakes))...)
		target.requireValue(-9)
	})
}

func TestSourceCanReachADiscardedVersion(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		stuck, repaired := newCopy().exportAroundRepair(100)
		counted, edited := newCopy(), newCopy()
		counted.applyOperations(slices.Concat(stuck, repaired)...)
		counted.writeVersions(99, 100).requireValue(100)
		edited.applyOperations(slices.Concat(stuck, repaired)...)
		if edited.kind != memberKind {
			require.Equal(t, outcomeApplied, edited.applyOperations(edited.newValue(100, "user:other")).Outcome)
		} else {
			edited.writeVersions(-100).requireValue(-100)
		}
	})
}

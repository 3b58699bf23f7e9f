package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// exportWideRepair repairs the mistakes 4 to 1,000 to version 2.
func (c registerCopy) exportWideRepair() []*pb.Operation {
	require.Equal(c.t, outcomeApplied, c.writeVersions(1, 4, 1000).sendRepair(2, 4, 1000).Outcome)
	return c.exportLines()
}

func TestRetryRepeatsLostVersionUntilTheWriteIsReplaced(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, signedVersion := range []int64{5, -5} {
			for name, replaceWrite := range map[string]func(target, primary registerCopy){
				"same write":     func(target, _ registerCopy) { target.writeVersions(signedVersion) },
				"replayed write": func(target, primary registerCopy) { target.applyOperations(primary.writeVersions(6).exportLines()...) },
				"direct repair":  func(target, _ registerCopy) { require.Equal(t, outcomeApplied, target.sendRepair(2, 2, 3).Outcome) },
			} {
				primary, target := newCopy(), newCopy()
				repaired := primary.exportWideRepair()
				target.applyOperations(newCopy().writeVersions(signedVersion).exportLines()...)
				for range 3 {
					require.EqualValues(t, 5, target.applyOperations(repaired...).LostVersion)
				}
				// The primary's later lines have the repair too, but are no retry.
				require.Zero(t, target.applyOperations(primary.writeVersions(3).exportLines()...).LostVersion)
				require.EqualValues(t, 5, target.applyOperations(repaired...).LostVersion)
				replaceWrite(target, primary)
				require.Zero(t, target.applyOperations(repaired...).LostVersion, name)
			}
		}
	})
}

func TestAttributeUpdateReplacesOnlyALostUpdate(t *testing.T) {
	newCopy := newCopyFactory(t, contentKind)
	repaired := newCopy().exportWideRepair()
	for _, test := range []struct {
		lost                               *pb.Operation
		updateVersion, expectedLostVersion int64
	}{{newAttributeUpdate("", "d", 5), 5, 0}, {newCopy().newSignedWrite(5), 6, 5}} {
		standby, target := newCopy().writeVersions(1), newCopy()
		standby.applyOperations(test.lost)
		target.applyOperations(standby.exportLines()...)
		for range 2 {
			require.EqualValues(t, 5, target.applyOperations(repaired...).LostVersion)
		}
		target.applyOperations(newAttributeUpdate("", "d", test.updateVersion))
		require.Equal(t, test.expectedLostVersion, target.applyOperations(repaired...).LostVersion)
	}
}

package generation

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveTargetCoversASecondGenerationWithinTheUnusedMemory(t *testing.T) {
	f := newReplicaSet(t, 1, 20).replicas[0]
	buildOnReplicas(false, f)
	settings := f.index.GetSettings()
	settings.IsActive = false
	f.index.SetSettings(settings)
	require.LessOrEqual(t, f.indexer.computeReserveTarget(math.MaxInt32), int64(0), "no generation is active")

	settings.IsActive = true
	f.index.SetSettings(settings)
	f.waitUntil("the target is between one and two generations", func() bool {
		activeBytes, targetBytes := f.index.files.getTotalBytes(), f.indexer.computeReserveTarget(math.MaxInt32)
		return activeBytes < targetBytes && targetBytes < 2*activeBytes
	})
	require.EqualValues(t, 100, f.indexer.computeReserveTarget(100))
	require.Zero(t, f.indexer.computeReserveTarget(-100))
}

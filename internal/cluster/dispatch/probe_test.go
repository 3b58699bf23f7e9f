package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesOfASilentNodeBackOffAndOpenNoConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		nodeID, err := f.callRead()
		require.NoError(t, err)
		node, dialCount := f.nodes[nodeID], f.dialCount.Load()
		node.silent.Store(true)
		f.suspectNode(f.getMap().Nodes[nodeID-1])
		time.Sleep(time.Minute)
		require.InDelta(t, int64(time.Minute/(maxProbeInterval+probeTimeout)), node.describeCount.Load(), 2)
		require.Equal(t, dialCount, f.dialCount.Load())
	})
}

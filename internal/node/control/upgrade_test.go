package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRecoveredMapAdoptsTheVersionOfAPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.waitForState("g1", stateActive)
		f.changeWorld(func(world *fakeWorld) { world.partitions[1].configuration.ClusterVersion = 2 })
		_, err := f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{RecoveryNumber: 1})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return f.getConfiguration(2).ClusterVersion == 2 }, time.Minute, time.Second)
		require.EqualValues(t, 2, f.log.state.getMap().Configuration.ClusterVersion)
	})
}

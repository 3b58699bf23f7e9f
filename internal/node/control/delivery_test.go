package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestGenerationBecomesReadyWhenAFollowerAppliesThatFirst(t *testing.T) {
	// The acknowledgement of a second partition would wake the recorder again.
	f := startFixtureWithPartitions(t, 1)
	f.log.mutex.Lock()
	f.log.beforeApply = func(data []byte) {
		var command pb.ControlCommand
		require.NoError(t, command.UnmarshalVT(data))
		next, err := clustermap.ApplyDelta(f.log.state.getMap(), command.Delta)
		require.NoError(t, err)
		if findGenerationByID(next.Configuration, 2).GetReady() {
			require.NoError(t, f.log.state.publish(next))
			// The partitions acknowledge the configuration meanwhile.
			ctxtime.TrySleep(t.Context(), 300*time.Millisecond)
		}
	}
	f.log.mutex.Unlock()
	f.changeWorld(func(world *fakeWorld) { world.unbuiltNodes[1] = true })
	f.expectCode("")(f.createGeneration("g2", false))
	f.changeWorld(func(world *fakeWorld) { world.unbuiltNodes[1] = false })
	f.waitForState("g2", stateReady)
}

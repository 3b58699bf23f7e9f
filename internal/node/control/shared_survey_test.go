package control

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestConcurrentPollsShareALaterSurvey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for round := range 3 {
			f.changeWorld(func(world *fakeWorld) { world.lagSeconds, world.statusCallCount = float64(round), 0 })
			var polls sync.WaitGroup
			for range 300 {
				polls.Go(func() {
					info, err := f.GetGeneration(t.Context(), &pb.GetGenerationRequest{Name: "g1"})
					assert.NoError(t, err)
					assert.EqualValues(t, round, info.GetLagSeconds())
				})
			}
			polls.Wait()
			f.changeWorld(func(world *fakeWorld) {
				assert.LessOrEqual(t, world.statusCallCount, 9, "expected at most three surveys of three nodes")
			})
		}
	})
}

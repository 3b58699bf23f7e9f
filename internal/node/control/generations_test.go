package control

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestCreateIsIdempotentAndClosesTheSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const futureClock = math.MaxInt64
		f.changeWorld(func(world *fakeWorld) { world.partitions[1].clock = futureClock })
		first, err := f.createGeneration("g2", true)
		require.NoError(t, err)
		second, err := f.createGeneration("g2", true)
		require.NoError(t, err)
		if !first.Created || second.Created || !second.Generation.Paused || first.Generation.SnapshotPosition != second.Generation.SnapshotPosition {
			t.Fatalf("responses are %v and %v", first, second)
		}
		f.changeWorld(func(world *fakeWorld) {
			if clock := world.partitions[2].clock; clock < futureClock {
				t.Errorf("partition 2 is at %d, before the snapshot at %d", clock, futureClock)
			}
		})
		f.expectCode(apierror.GenerationExists)(f.CreateGeneration(t.Context(), &pb.CreateGenerationRequest{Name: "g2", Scheme: []byte(analysis.InitialSchemeJSON)}))
		f.expectCode(apierror.InvalidRequest)(f.CreateGeneration(t.Context(), &pb.CreateGenerationRequest{Name: "g3", Scheme: []byte("[")}))
		f.expectCode(apierror.InvalidRequest)(f.createGeneration("", false))
		f.changeWorld(func(world *fakeWorld) { world.diskBuildBytes-- })
		f.expectCode(apierror.InsufficientDisk)(f.createGeneration("g3", false))
		f.expectCode("")(f.createGeneration("g2", true))
	})
}

func TestReadinessFollowsBuildLagAndPause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.changeWorld(func(world *fakeWorld) { world.unbuiltNodes[3], world.lagSeconds = true, 60 })
		f.expectCode("")(f.createGeneration("g2", false))
		f.expectSteadyState("g2", stateBuilding)
		f.changeWorld(func(world *fakeWorld) { clear(world.unbuiltNodes) })
		f.expectSteadyState("g2", stateCatchingUp)
		f.changeWorld(func(world *fakeWorld) { world.lagSeconds = 0 })
		f.waitForState("g2", stateReady)
		if !findGenerationByID(f.getConfiguration(2), f.getGenerationID("g2")).Ready {
			t.Fatal("the generation was reported ready before partition 2 knew")
		}

		f.changeWorld(func(world *fakeWorld) { world.lagSeconds = 60 })
		f.expectSteadyState("g2", stateReady)
		f.expectCode("")(f.setPaused("g2", true))
		if generation := findGenerationByID(f.getConfiguration(2), f.getGenerationID("g2")); generation.Ready || !generation.Paused {
			t.Fatalf("after the pause, partition 2 has %v", generation)
		}
		f.changeWorld(func(world *fakeWorld) { world.lagSeconds = 0 })
		f.expectSteadyState("g2", stateCatchingUp)
		f.expectCode("")(f.setPaused("g2", false))
		f.waitForState("g2", stateReady)
	})
}

func TestReadinessNeedsMajorityButNotUnreachableReplicas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.changeWorld(func(world *fakeWorld) { world.silentNodes[2], world.silentNodes[3] = true, true })
		f.expectCode("")(f.createGeneration("g2", false))
		for range 2 {
			f.expectSteadyState("g2", stateCatchingUp)
		}
		f.changeWorld(func(world *fakeWorld) { world.silentNodes[2] = false })
		f.waitForState("g2", stateReady)
	})
}

func TestPauseAndDropProtectTheRoute(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		f.expectCode(apierror.GenerationInUse)(f.setPaused("g2", true))
		f.expectCode(apierror.GenerationInUse)(f.setPaused("g1", true))
		f.expectCode(apierror.GenerationInUse)(f.dropGeneration("g2", true))
		f.expectCode(apierror.GenerationInUse)(f.dropGeneration("g1", false))
		f.expectCode("")(f.dropGeneration("g1", true))
		f.expectCode(apierror.NotFound)(f.dropGeneration("g1", true))
		f.expectCode(apierror.NoRollbackTarget)(f.rollBack("g2", nil))
		if created, err := f.createGeneration("g1", true); err != nil || created.Generation.Id <= f.getGenerationID("g2") {
			t.Fatalf("response is %v (error %v), expected an ID above that of g2", created, err)
		}
	})
}

func TestDropIsNotAcknowledgedBeforeEveryPartitionHasIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) { world.partitions[2].lacksMajority = true })
		for range 2 {
			f.expectCode(apierror.Unavailable)(f.dropGeneration("g2", false))
		}
	})
}

func TestRestoredConfigurationRepeatsTheIDButNotTheUUID(t *testing.T) {
	// The fake clock gives both creations the same time.
	fakeclock.RunTest(t, func(t *testing.T) {
		lost, repeated := &pb.Generation{Name: "g2", Scheme: []byte(analysis.InitialSchemeJSON)}, &pb.Generation{Name: "g2", Scheme: []byte(analysis.InitialSchemeJSON)}
		for _, generation := range []*pb.Generation{lost, repeated} {
			_, err := addGeneration(&pb.Configuration{}, generation, false, &survey{Survey: clustermap.NewSurvey(nil)})
			require.NoError(t, err)
		}
		require.Equal(t, lost.Id, repeated.Id)
		require.NotEqual(t, lost.Uuid, repeated.Uuid)
	})
}

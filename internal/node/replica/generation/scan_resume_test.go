package generation

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// restartBuild leaves the replica paused, with the directory of an unfinished build.
func (f *fixture) restartBuild() {
	f.index.bulk.isBuild.Store(true)
	f.index.bulk.setBuildMarker(true)
	f.reopenGeneration(true)
}

func TestRestartOfAllReplicasRepeatsNoUnitThatOneHasFinished(t *testing.T) {
	set := newReplicaSet(t, 2, 400)
	ahead, behind := set.replicas[0], set.replicas[1]
	buildOnReplicas(false, ahead)
	require.NoError(t, os.Remove(ahead.listFiles()[0]))
	for _, f := range set.replicas {
		f.restartBuild()
	}
	buildOnReplicas(false, ahead)
	// Without a free worker, a slow copy starts no build.
	behind.indexer.units.BuildCount.Add(1000)
	buildOnReplicas(false, behind)
	for i, expected := range []int{1, 0} {
		builtCount, unitCount := countBuiltUnits(set.replicas[i])
		require.Greater(t, unitCount, 3)
		require.Equal(t, expected, builtCount, "replica %d", i)
	}
}

func TestRestartedFollowerCopiesThePlanAndTheUnitsOfAFinishedLeader(t *testing.T) {
	set := newReplicaSet(t, 2, 400)
	leader, follower := set.replicas[0], set.replicas[1]
	buildOnReplicas(false, leader)
	expected := leader.index.GetScan().ListUnits().Units
	for document := range 60 {
		follower.applyOperation(storetest.NewDelete(org, fmt.Sprint(document), 2))
	}
	for _, f := range set.replicas {
		f.restartBuild()
	}
	building := newSettings(false)
	building.Ready = false
	follower.indexer.units.BuildCount.Add(1000)
	follower.index.SetSettings(building)
	leader.waitUntil("the follower has asked for units", leader.index.bulk.IsInUse.Load)
	buildOnReplicas(false, set.replicas...)
	builtCount, unitCount := countBuiltUnits(follower)
	require.Zero(t, builtCount)
	require.Positive(t, unitCount)
	require.Subset(t, expected, follower.index.GetScan().ListUnits().Units)
}

package generation

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// startStarvedBuild returns two replicas whose workers are all taken, and a node without a replica.
func startStarvedBuild(t *testing.T, configure func(*replicaSet)) (replicas []*fixture, remote *fixture, set *replicaSet) {
	set = newReplicaSet(t, 3, 200)
	set.nonReplicaCount = 1
	configure(set)
	for _, f := range set.replicas[:2] {
		f.indexer.units.BuildCount.Add(1000)
	}
	return set.replicas[:2], set.replicas[2], set
}

func waitUntilRemoteFilesAreDeleted(remote *fixture) {
	remote.waitUntil("the remote files are deleted", func() bool {
		files, err := os.ReadDir(remote.indexer.getRemoteDirectory())
		return err == nil && len(files) == 0 && remote.indexer.units.BuildCount.Load() == 0
	})
}

func TestNodeWithoutAReplicaBuildsTheUnitsOfStarvedReplicas(t *testing.T) {
	replicas, remote, set := startStarvedBuild(t, func(*replicaSet) {})
	buildOnReplicas(false, replicas...)
	for _, f := range replicas {
		builtCount, obtainedCount, unitCount := f.index.bulk.CountUnits()
		require.Equal(t, []int{0, unitCount}, []int{builtCount, obtainedCount})
		require.GreaterOrEqual(t, set.sentFileCounts[2].Load(), int64(max(unitCount, 2)))
	}
	waitUntilRemoteFilesAreDeleted(remote)
}

func TestReplicasBuildADelegatedUnitWhoseTextsOrFileAreLost(t *testing.T) {
	for name, configure := range map[string]func(*replicaSet){
		"texts without their end": func(set *replicaSet) { set.lostTextBytes = 4 },
		"lost node":               func(set *replicaSet) { set.lostNode = 3 },
	} {
		t.Run(name, func(t *testing.T) {
			replicas, _, set := startStarvedBuild(t, configure)
			buildOnReplicas(false, replicas...)
			firstCount, unitCount := countBuiltUnits(replicas[0])
			secondCount, _ := countBuiltUnits(replicas[1])
			require.GreaterOrEqual(t, firstCount+secondCount, unitCount)
			require.Zero(t, set.sentFileCounts[2].Load())
		})
	}
}

func TestWorkerIsReservedOnlyForASlowerNodeAndWithinTheLimit(t *testing.T) {
	f := newFixture(t)
	f.reopenGeneration(false)
	workerLimit := f.indexer.Pressure.GetIdleWorkerLimit()
	reserveWorker := func(unit int, remainingSeconds float64, workerCount int) bool {
		return f.indexer.ReserveWorker(&pb.ReserveWorkerRequest{
			Texts: &pb.CopySegmentsRequest{Unit: &pb.UnitID{LastTimestamp: uint64(unit)}}, RemainingSeconds: remainingSeconds, WorkerCount: uint32(workerCount),
		}, nil)
	}
	require.False(t, reserveWorker(0, 0.5, 1), "the caller is nearly done")
	require.False(t, reserveWorker(0, 60, 2*workerLimit+1), "the caller has far more free cores")
	start, reservedCount := time.Now(), 0
	for reservedCount <= workerLimit && reserveWorker(reservedCount, 60, 1) {
		reservedCount++
	}
	if time.Since(start) < time.Second {
		require.Equal(t, workerLimit, reservedCount)
	}
	f.waitUntil("an unused reservation has expired", func() bool { return reserveWorker(0, 60, 1) })
}

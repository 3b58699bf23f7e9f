package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

func TestFailingStandbyPrefersALeaderThatReadsItsRepository(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	f.addStandby()
	f.updateMap(func(next *pb.ClusterMap) {
		next.Configuration.Restores[0].Source.Failure, next.Nodes[1].IsDraining = "the repository is absent", true
	})
	require.Contains(t, f.listWorkers(f.Restores.Watcher.GetMap().Encoded), "standby leader\n")
	requireVoters := func(expected ...uint64) {
		t.Helper()
		require.NoError(t, f.preferLeaderWithRepository(t.Context(), f.url))
		require.Equal(t, expected, f.Restores.Watcher.GetMap().Encoded.Control.NodeIds)
	}
	f.nodes[0].Opener = repository.NewOpener(nil)
	requireVoters(1, 2, 3)
	f.Opener = f.nodes[0].Opener
	requireVoters(3, 2, 1)
	requireVoters(3, 2, 1)
	f.nodes[2].Opener = f.Opener
	requireVoters(3, 2, 1)
}

package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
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
		f.preferLeaderWithRepository(t.Context(), f.url, 1)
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

func TestControllerWithoutARepositoryPassesItsLeadershipOnlyIfNoOtherIsLost(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	other, err := repository.ParseLocation("file://" + t.TempDir())
	require.NoError(t, err)
	openerWithMount := f.Opener
	f.Opener = repository.NewOpener([]repository.Location{other})
	_, err = f.Opener.CreateRepository(t.Context(), other.String(), 1)
	require.NoError(t, err)
	requireOutcome := func(expectedCode apierror.Code, expectedLeader uint64) {
		t.Helper()
		_, err := f.openScheduledJob(t.Context(), f.url)
		require.True(t, apierror.HasCode(err, expectedCode), "%v", err)
		require.Equal(t, expectedLeader, f.Restores.Watcher.GetMap().Encoded.Control.NodeIds[0])
	}
	f.nodes[0].Opener, f.nodes[2].Opener = f.Opener, f.Opener
	requireOutcome(apierror.Forbidden, 1)
	f.nodes[2].Opener = openerWithMount
	f.updateMap(func(next *pb.ClusterMap) { next.BackupSchedules = []*pb.BackupSchedule{{Url: other.String()}} })
	requireOutcome(apierror.Forbidden, 1)
	f.updateMap(func(next *pb.ClusterMap) { next.BackupSchedules = nil })
	requireOutcome(apierror.Unavailable, 2)
}

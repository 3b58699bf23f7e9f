package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

func TestMapOfVersion1IsFinalizedByItsFirstController(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.waitForState("g1", stateActive)
		require.EqualValues(t, version.Min, f.log.state.getMap().Configuration.ClusterVersion)
		require.EqualValues(t, version.Min, f.getConfiguration(1).ClusterVersion)
	})
}

func TestRecoveredMapAdoptsTheVersionOfAPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.waitForState("g1", stateActive)
		f.changeWorld(func(world *fakeWorld) { world.partitions[1].configuration.ClusterVersion = 3 })
		_, err := f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{RecoveryNumber: 1})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return f.getConfiguration(2).ClusterVersion == 3 }, time.Minute, time.Second)
		require.EqualValues(t, 3, f.log.state.getMap().Configuration.ClusterVersion)
	})
}

func TestNewFiltersNeedVersion3(t *testing.T) {
	for _, scheme := range []string{
		`{"analyzer": {"tokenizer": "words", "filters": ["strip_ansi"]}}`,
		`{"analyzer": {"tokenizer": "words"}, "fields": {"requester": {}}}`,
		`{"analyzer": {"tokenizer": "words"}, "overrides": [{"orgs": ["a"], "fields": {"requester": {}}}]}`,
		`{"analyzer": {"tokenizer": "words"}, "overrides": [{"orgs": ["a"], "analyzer": {"tokenizer": "words", "filters": ["join_lines"]}}]}`,
	} {
		for clusterVersion, isRefused := range map[uint32]bool{2: true, 3: false} {
			configuration := &pb.Configuration{ClusterVersion: clusterVersion, Route: &pb.Route{}}
			_, err := addGeneration(configuration, &pb.Generation{Name: "g2", Scheme: []byte(scheme)}, false, &survey{Survey: clustermap.NewSurvey(nil)})
			require.Equal(t, []bool{isRefused, isRefused}, []bool{err != nil, apierror.HasCode(err, apierror.UpgradeBlocked)}, "%v", err)
		}
	}
}

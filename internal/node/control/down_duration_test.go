package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestDownDurationSurvivesChangesOfController(t *testing.T) {
	next := newPlannerModel(t, 3, 0, Layout{}).m
	runTerm := func(descriptions clustermap.Descriptions) (downDuration time.Duration) {
		var o observer
		for _, elapsed := range []time.Duration{0, time.Minute} {
			m, err := clustermap.Decode(next)
			require.NoError(t, err)
			observed := o.buildObservation(m, &survey{Survey: clustermap.NewSurvey(nil)}, descriptions, time.Unix(1, 0).Add(elapsed))
			planPlacement(next, observed)
			downDuration = observed.nodes[3].downDuration
		}
		return downDuration
	}
	withoutThird := clustermap.Descriptions{1: {}, 2: {}}
	require.Equal(t, time.Minute, runTerm(withoutThird))
	require.Equal(t, 2*time.Minute, runTerm(withoutThird))
	require.Zero(t, runTerm(clustermap.Descriptions{1: {}, 2: {}, 3: {}}))
	require.Equal(t, time.Minute, runTerm(withoutThird))
}

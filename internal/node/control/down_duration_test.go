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

func TestDownDurationRestartsAfterTimeWithoutController(t *testing.T) {
	next := newPlannerModel(t, 3, 0, Layout{}).m
	observeAt := func(o *observer, seconds int64) time.Duration {
		m, err := clustermap.Decode(next)
		require.NoError(t, err)
		observed := o.buildObservation(m, &survey{Survey: clustermap.NewSurvey(nil)}, clustermap.Descriptions{1: {}, 2: {}}, time.Unix(seconds, 0))
		planPlacement(next, observed)
		return observed.nodes[3].downDuration
	}
	var first observer
	for seconds := int64(1000); seconds <= 2000; seconds += 100 {
		observeAt(&first, seconds)
	}
	require.Equal(t, 1000*time.Second, observeAt(&observer{}, 2010))
	require.Zero(t, observeAt(&observer{}, 2030))
}

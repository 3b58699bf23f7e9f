package chaos

import (
	"flag"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

var sharingSeeds = flag.String("sharing-seeds", "", "space-separated seeds of runs whose generations share indexes, about a minute each")

func TestSharedIndexesBreakNoPromise(t *testing.T) {
	if *sharingSeeds == "" {
		t.Skip("needs the flag -sharing-seeds")
	}
	t.Parallel()
	for text := range strings.FieldsSeq(*sharingSeeds) {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(t, err)
		t.Run(text, func(t *testing.T) { requirePassingRun(t, drawSharingSchedule(seed)) })
	}
}

func drawSharingSchedule(seed uint64) Schedule {
	schedule := DrawSchedule(seed, allKinds[:43])
	schedule.SharingJobCount = 3
	return schedule
}

func TestSharedIndexesSurviveASplitACrashAndAnErasure(t *testing.T) {
	testcluster.MarkLongTest(t)
	schedule := DrawSchedule(4, allKinds[:seededKindCount])
	clear(schedule.Phases)
	for phase, name := range map[workload.Phase]string{workload.PhaseBuild: "split", workload.PhaseServe: "kill"} {
		kinds, err := FindKinds(name)
		require.NoError(t, err)
		schedule.Phases[phase] = PhaseSchedule{Steps: []Step{{Kind: kinds[0], Duration: minFaultDuration}}}
	}
	schedule.Erasure, schedule.StagePercents = &Erasure{Org: 1, Phase: workload.PhaseBuild}, nil
	schedule.SharingJobCount, schedule.ServeDuration, schedule.WarmUpDuration, schedule.CoolDownDuration = 2, time.Second/2, 0, time.Second
	requirePassingRun(t, schedule)
}

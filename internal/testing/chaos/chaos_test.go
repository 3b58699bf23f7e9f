package chaos

import (
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

func requirePassingRun(t *testing.T, schedule Schedule) {
	testcluster.RunExclusively(t)
	result := RunSchedule(t.Context(), Config{Binary: testcluster.GetBinary(t)}, schedule)
	if !result.IsPassed() {
		t.Fatal(result.FormatText())
	}
	t.Log(result.FormatText())
}

func TestSeededFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 4} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requirePassingRun(t, DrawSchedule(seed, allKinds[:33])) })
	}
	t.Run("later_kinds", func(t *testing.T) { requirePassingRun(t, DrawSchedule(5, allKinds[33:])) })
}

func TestScheduleDependsOnSeedAlone(t *testing.T) {
	if !reflect.DeepEqual(DrawSchedule(7, allKinds), DrawSchedule(7, allKinds)) {
		t.Error("two schedules of seed 7 differ")
	}
	if reflect.DeepEqual(DrawSchedule(7, allKinds).Phases, DrawSchedule(8, allKinds).Phases) {
		t.Error("seeds 7 and 8 have the same steps")
	}
}

func TestTwoHundredSeedsPutEveryFaultInEveryPhase(t *testing.T) {
	covered := map[string]bool{}
	for seed := range uint64(200) {
		for phase, scheduled := range DrawSchedule(seed+1, allKinds).Phases {
			for _, step := range scheduled.Steps {
				covered[step.Kind.Name+"/"+string(phase)] = true
			}
		}
	}
	if expected := len(allKinds) * (len(phaseWindows) + len(rolloutWindows)); len(covered) != expected {
		t.Errorf("%d pairs of fault and phase are covered, expected %d", len(covered), expected)
	}
}

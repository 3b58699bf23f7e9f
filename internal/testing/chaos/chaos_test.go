package chaos

import (
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// seededKindCount fixes the schedules of TestSeededFaultsBreakNoPromise as allKinds grows.
const seededKindCount = 33

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

func requirePassingRun(t *testing.T, schedule Schedule) { requirePassingRunWithTables(t, schedule, 0) }

func requirePassingRunWithTables(t *testing.T, schedule Schedule, tableDocumentCount int) {
	testcluster.RunExclusively(t)
	result := RunSchedule(t.Context(), Config{Binary: testcluster.GetBinary(t), TableDocumentCount: tableDocumentCount}, schedule)
	if !result.IsPassed() {
		t.Fatal(result.FormatText())
	}
	t.Log(result.FormatText())
}

func TestSeededFaultsBreakNoPromise(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 4} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed != 1 {
				testcluster.MarkLongTest(t)
			}
			requirePassingRun(t, DrawSchedule(seed, allKinds[:seededKindCount]))
		})
	}
}

func TestSeededFaultsBreakNoPromiseWithTablesOfStatistics(t *testing.T) {
	testcluster.MarkLongTest(t)
	requirePassingRunWithTables(t, DrawSchedule(3, allKinds[:seededKindCount]), 20)
}

func TestEachLaterKindOfFaultBreaksNoPromise(t *testing.T) {
	testcluster.MarkLongTest(t)
	schedule := DrawSchedule(4, allKinds)
	clear(schedule.Phases)
	for index, kind := range allKinds[seededKindCount:] {
		phase := phaseWindows[index%len(phaseWindows)].phase
		step := Step{Kind: kind, Duration: time.Second, Seed: uint64(index)}
		schedule.Phases[phase] = PhaseSchedule{Steps: append(schedule.Phases[phase].Steps, step)}
	}
	requirePassingRun(t, schedule)
}

func TestScheduleDependsOnSeedAlone(t *testing.T) {
	if !reflect.DeepEqual(DrawSchedule(7, allKinds), DrawSchedule(7, allKinds)) {
		t.Error("two schedules of seed 7 differ")
	}
	if reflect.DeepEqual(DrawSchedule(7, allKinds).Phases, DrawSchedule(8, allKinds).Phases) {
		t.Error("seeds 7 and 8 have the same steps")
	}
}

func TestFewHundredSeedsPutEveryFaultInEveryPhase(t *testing.T) {
	for seedCount, kinds := range map[uint64][]*Kind{200: allKinds[:seededKindCount], 500: allKinds} {
		covered := map[string]bool{}
		for seed := range seedCount {
			for phase, scheduled := range DrawSchedule(seed+1, kinds).Phases {
				for _, step := range scheduled.Steps {
					covered[step.Kind.Name+"/"+string(phase)] = true
				}
			}
		}
		if expected := len(kinds) * (len(phaseWindows) + len(rolloutWindows)); len(covered) != expected {
			t.Errorf("%d pairs of fault and phase are covered, expected %d", len(covered), expected)
		}
	}
}

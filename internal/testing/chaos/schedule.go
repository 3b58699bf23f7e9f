// Package chaos runs the main job on real processes under traffic and a seeded schedule of faults,
// requires that the cluster recovers, and checks the recorded history against every promise.
//
// A seed determines the cluster's shape, the corpus, the traffic and the schedule. It does not
// determine thread and network timing, so a failing seed may need several runs to fail again.
package chaos

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	minFaultDuration = 300 * time.Millisecond
	// maxFaultDuration spans two election timeouts.
	maxFaultDuration = 3500 * time.Millisecond
	// maxLeadTime is how long before its phase a fault may start.
	maxLeadTime = 1500 * time.Millisecond

	helpdeskQueriesPerSecond = 20
)

// Schedule is everything that a seed determines.
type Schedule struct {
	Seed           uint64
	NodeCount      int
	PartitionCount int
	// LargestOrgPartitionCount is the number of partitions that the largest organization spans.
	LargestOrgPartitionCount int
	DocumentCount            int
	// LosesUnsyncedWrites makes every SIGKILL of a node a power loss.
	LosesUnsyncedWrites bool
	// NetworkDelay applies to all links for the whole run. It widens the windows of races.
	NetworkDelay time.Duration
	// DeadNodeTimeout can be shorter than a fault, and HotReadsPerSecond below the traffic, so that
	// replicas move without a step that asks for it.
	DeadNodeTimeout   time.Duration
	HotReadsPerSecond int
	// WarmUpDuration precedes the job. It and ServeDuration, after each switch, run traffic.
	WarmUpDuration, ServeDuration time.Duration
	// CoolDownDuration is the time for which traffic goes on after the recovery.
	CoolDownDuration time.Duration
	// StagePercents are those of a rollout, if the job has one. Its first stage names the largest organization.
	StagePercents []float64
	Phases        map[workload.Phase]PhaseSchedule
	// HelpdeskQueriesPerSecond is the rate of queries with a prefix, a sort or a total.
	HelpdeskQueriesPerSecond float64
	// Erasure is nil if the run erases no organization.
	Erasure *Erasure
	// RepairedOrgs maps the organizations of workload.Repairs to their numbers of partitions.
	RepairedOrgs map[string]int
	// SharingJobCount is the number of further main jobs, whose schemes have overrides and share indexes.
	SharingJobCount int
	// TrafficDivisor, if it is above 1, lowers all rates.
	TrafficDivisor float64
	// Bugs are injected in every process for the whole run.
	Bugs []fault.Bug
	// HasWordlessFiller makes the large writes, which truncate logs, cheap to index.
	HasWordlessFiller bool
}

// Erasure is the erasure of an organization at Offset from the start of Phase.
type Erasure struct {
	Org    history.OrgIndex
	Phase  workload.Phase
	Offset time.Duration
}

// hasKind reports whether a step of any phase has the kind with the given name.
func (s Schedule) hasKind(name string) bool {
	for _, phase := range s.Phases {
		if slices.ContainsFunc(phase.Steps, func(step Step) bool { return step.Kind.Name == name }) {
			return true
		}
	}
	return false
}

// PhaseSchedule holds the faults that start with one phase of the job.
type PhaseSchedule struct {
	// OverlapsEarlierSteps starts the phase without waiting for the steps of earlier phases to end.
	OverlapsEarlierSteps bool
	Steps                []Step
}

// Step is one fault.
type Step struct {
	Kind *Kind
	// Offset is the start relative to the start of the phase. A negative one postpones the phase.
	Offset   time.Duration
	Duration time.Duration
	// Seed determines the step's own choices, such as its targets.
	Seed uint64
}

// phaseWindow says about how long a phase takes without a fault, and whether it is a call that a
// fault should race with.
type phaseWindow struct {
	phase    workload.Phase
	duration time.Duration
	isCall   bool
}

var rolloutWindows = []phaseWindow{
	{workload.PhaseRollout, time.Second, true},
	{workload.PhaseRolloutRollback, 30 * time.Millisecond, true},
}

var phaseWindows = []phaseWindow{
	{workload.PhaseBuild, time.Second, true},
	{workload.PhaseCutover, 200 * time.Millisecond, true},
	{workload.PhaseServe, time.Second, false},
	{workload.PhaseRollback, 30 * time.Millisecond, true},
	{workload.PhaseServePrevious, time.Second, false},
	{workload.PhaseSecondCutover, 200 * time.Millisecond, true},
	{workload.PhaseServeAgain, time.Second, false},
}

// DrawSchedule returns the schedule of seed, with faults drawn from kinds by weight.
func DrawSchedule(seed uint64, kinds []*Kind) Schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	schedule := Schedule{
		Seed:                     seed,
		NodeCount:                drawElement(random, []int{3, 3, 4, 5}),
		PartitionCount:           2 + random.IntN(4),
		LargestOrgPartitionCount: 2 + random.IntN(2),
		DocumentCount:            1500 + random.IntN(2500),
		LosesUnsyncedWrites:      random.IntN(4) > 0,
		NetworkDelay:             drawElement(random, []time.Duration{0, 0, time.Millisecond, 4 * time.Millisecond}),
		WarmUpDuration:           2 * time.Second,
		ServeDuration:            time.Second,
		// The checker excuses stale answers for 15 s after a fault, so only the long cool-down checks
		// the visibility limit after the recovery.
		CoolDownDuration: drawElement(random, []time.Duration{time.Second, time.Second, time.Second, time.Second, 17 * time.Second}),
		Phases:           map[workload.Phase]PhaseSchedule{},
	}
	for _, window := range phaseWindows {
		schedule.Phases[window.phase] = drawPhase(random, window, kinds)
	}
	schedule.DeadNodeTimeout = drawElement(random, []time.Duration{2 * time.Second, time.Hour})
	schedule.HotReadsPerSecond = drawElement(random, []int{5, 1000})
	if random.IntN(2) == 0 {
		schedule.StagePercents = []float64{float64(1 + random.IntN(49)), float64(50 + random.IntN(50))}
		for _, window := range rolloutWindows {
			schedule.Phases[window.phase] = drawPhase(random, window, kinds)
		}
	}
	schedule.HelpdeskQueriesPerSecond = helpdeskQueriesPerSecond
	if random.IntN(2) == 0 {
		window := drawElement(random, phaseWindows)
		schedule.Erasure = &Erasure{Phase: window.phase, Offset: drawDuration(random, 0, window.duration)}
		// The rest of a run needs the largest organization for queries over several partitions.
		if random.IntN(3) > 0 {
			schedule.Erasure.Org = history.OrgIndex(1 + random.IntN(orgCount-1))
		}
	}
	schedule.RepairedOrgs = map[string]int{"repaired-0": 2, "repaired-1": 1 + random.IntN(3)}
	return schedule
}

func drawPhase(random *rand.Rand, window phaseWindow, kinds []*Kind) PhaseSchedule {
	phase := PhaseSchedule{OverlapsEarlierSteps: !window.isCall || random.IntN(4) == 0}
	for range drawElement(random, []int{1, 1, 2, 2, 3}) {
		step := Step{
			Kind:     drawKind(random, kinds),
			Offset:   drawDuration(random, 0, window.duration),
			Duration: drawDuration(random, minFaultDuration, maxFaultDuration),
			Seed:     random.Uint64(),
		}
		if window.isCall && random.IntN(2) == 0 {
			step.Offset = drawLogUniform(random, time.Millisecond, window.duration)
		} else if window.isCall && random.IntN(3) > 0 {
			step.Offset = -drawLogUniform(random, 10*time.Millisecond, min(maxLeadTime, step.Duration))
		}
		phase.Steps = append(phase.Steps, step)
	}
	return phase
}

func drawKind(random *rand.Rand, kinds []*Kind) *Kind {
	var chosen *Kind
	totalWeight := 0
	for _, kind := range kinds {
		if totalWeight += kind.Weight; random.IntN(totalWeight) < kind.Weight {
			chosen = kind
		}
	}
	return chosen
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Float64()*float64(high-low))
}

// drawLogUniform gives each order of magnitude between low and high the same probability.
func drawLogUniform(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

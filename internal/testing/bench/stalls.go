package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// A machine of an uneven profile is the node and the router with one index, and the node's worker processes.
const (
	slowMachineCount = 2
	// slowMachineRunShare is the share of the time in which a slow machine runs.
	slowMachineRunShare = 1.0 / 3
	minStallDuration    = 20 * time.Millisecond
	maxStallDuration    = 100 * time.Millisecond
	// slowMachinePeriod is the time after which another machine becomes the second slow one.
	slowMachinePeriod = 20 * time.Second
)

// SlowPeriod is a period in which one machine was stalled repeatedly.
type SlowPeriod struct {
	// Machine is 1 for node1 and router1.
	Machine int `json:"machine"`
	// Start counts from the start of the workload.
	Start    time.Duration `json:"start_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Stalled is the measured part of Duration in which the machine did not run.
	Stalled time.Duration `json:"stalled_ns"`
}

// stallInjector keeps one machine slow, and each of the others in turn.
type stallInjector struct {
	setPaused func(machineIndex int, isPaused bool) error
	// onSlowPeriod is called at the start of each SlowPeriod, its result at the end, and onError when setPaused fails.
	onSlowPeriod func(machineIndex int, isConstant bool) (onEnd func())
	onError      func(error)
}

// startStalls requires machineCount > slowMachineCount. stop is idempotent, and leaves every machine running.
func (s stallInjector) startStalls(machineCount int, seed uint64) (stop func() []SlowPeriod) {
	ctx, cancel := context.WithCancel(context.Background())
	start, order := time.Now(), rand.New(rand.NewPCG(seed, 0)).Perm(machineCount)
	var constantPeriod SlowPeriod
	var changingPeriods []SlowPeriod
	var tasks sync.WaitGroup
	tasks.Go(func() {
		defer s.onSlowPeriod(order[0], true)()
		constantPeriod = s.stallMachine(ctx, order[0], start, rand.New(rand.NewPCG(seed, 1)))
	})
	tasks.Go(func() {
		random, others := rand.New(rand.NewPCG(seed, 2)), order[1:]
		for i := 0; ctx.Err() == nil; i++ {
			periodCtx, cancelPeriod := context.WithTimeout(ctx, slowMachinePeriod)
			machineIndex := others[i%len(others)]
			onEnd := s.onSlowPeriod(machineIndex, false)
			changingPeriods = append(changingPeriods, s.stallMachine(periodCtx, machineIndex, start, random))
			onEnd()
			cancelPeriod()
		}
	})
	return func() []SlowPeriod {
		cancel()
		tasks.Wait()
		return append([]SlowPeriod{constantPeriod}, changingPeriods...)
	}
}

// stallMachine stalls a machine repeatedly until ctx ends. The time for which it runs follows from the measured
// total of its stalls, so late timers do not change its share.
func (s stallInjector) stallMachine(ctx context.Context, machineIndex int, runStart time.Time, random *rand.Rand) SlowPeriod {
	start := time.Now()
	var stalled time.Duration
	for ctx.Err() == nil {
		pauseErr := s.setPaused(machineIndex, true)
		stallStart := time.Now()
		ctxtime.TrySleep(ctx, minStallDuration+time.Duration(random.Int64N(int64(maxStallDuration-minStallDuration))))
		stalled += time.Since(stallStart)
		if err := errors.Join(pauseErr, s.setPaused(machineIndex, false)); err != nil {
			s.onError(err)
		}
		ctxtime.TrySleep(ctx, time.Duration(float64(stalled)/(1-slowMachineRunShare))-time.Since(start))
	}
	return SlowPeriod{Machine: machineIndex + 1, Start: start.Sub(runStart), Duration: time.Since(start), Stalled: stalled}
}

// startStalls slows the machines of the local cluster, if the profile says so.
func (e *environment) startStalls(fail context.CancelCauseFunc) (stop func() []SlowPeriod) {
	if !e.config.Profile.IsUneven || e.config.Profile.OmitsStalls {
		return func() []SlowPeriod { return nil }
	}
	nodes, routers := e.cluster.Nodes, e.cluster.Routers
	return stallInjector{
		setPaused: func(index int, isPaused bool) error {
			return errors.Join(nodes[index].SetGroupPaused(isPaused), routers[index].SetGroupPaused(isPaused))
		},
		onSlowPeriod: func(index int, isConstant bool) func() {
			e.progress.printStep("Slowing %s and %s", nodes[index].Name, routers[index].Name)
			name := "slow for " + slowMachinePeriod.String()
			if isConstant {
				name = "always slow"
			}
			return e.machineNames.renameProcesses(name, nodes[index], routers[index])
		},
		onError: fail,
	}.startStalls(len(nodes), e.config.Seed)
}

// computeRunShare returns the share of periods in which their machines ran.
func computeRunShare(periods []SlowPeriod) float64 {
	var total, stalled time.Duration
	for _, period := range periods {
		total, stalled = total+period.Duration, stalled+period.Stalled
	}
	return 1 - stalled.Seconds()/total.Seconds()
}

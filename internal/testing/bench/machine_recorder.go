package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	machineSampleInterval = 500 * time.Millisecond
	machineSampleTimeout  = 10 * time.Second
	localMachineName      = "local"
	loadPhase             = "load"
)

// MachinePhase has the machines that were sampled twice in a row during one phase.
type MachinePhase struct {
	Name     string           `json:"phase"`
	Machines []MachineFigures `json:"machines"`
}

// MachineFigures describes one machine during one phase. A cluster that the benchmark starts is one machine.
type MachineFigures struct {
	Name string `json:"name"`
	// ProcessCount is the number of nodes and routers. It is 0 on a load generator's machine.
	ProcessCount int `json:"process_count"`
	// Rates has the mean number of cores, or of megabytes a second, by kind.
	Rates              map[string]float64 `json:"rates"`
	PeakAnonymousBytes uint64             `json:"peak_anonymous_bytes"`
	// RoundTrip is between the benchmark and the machine's monitor.
	RoundTrip history.Latency `json:"round_trip"`
	Sync      history.Latency `json:"sync"`
}

// machineTotals accumulates the intervals between a machine's samples.
type machineTotals struct {
	last               *machineSample
	duration           time.Duration
	increases          counters
	peakAnonymousBytes uint64
	roundTrips, syncs  []time.Duration
}

func (t *machineTotals) addInterval(previous, sample *machineSample, roundTrip time.Duration) {
	t.last, t.duration, t.peakAnonymousBytes = sample, t.duration+sample.Time.Sub(previous.Time), max(t.peakAnonymousBytes, sample.AnonymousBytes)
	t.roundTrips, t.syncs = append(t.roundTrips, roundTrip), append(t.syncs, sample.SyncDuration)
	for name, value := range sample.Counters {
		t.increases[name] += value - previous.Counters[name]
	}
}

func (t *machineTotals) computeFigures(name string) MachineFigures {
	figures := MachineFigures{
		Name: name, ProcessCount: t.last.ProcessCount, Rates: map[string]float64{}, PeakAnonymousBytes: t.peakAnonymousBytes,
		RoundTrip: history.SummarizeDurations(t.roundTrips), Sync: history.SummarizeDurations(t.syncs),
	}
	for counterName, increase := range t.increases {
		figures.Rates[counterName] = increase / t.duration.Seconds()
	}
	return figures
}

// recordedMachine is the state of one machine. The mutex of its machineRecorder guards the fields after takeSample.
type recordedMachine struct {
	name       string
	takeSample func(context.Context) (*machineSample, error)

	previous      *machineSample
	previousPhase string
	// recentRates are those of the last interval.
	recentRates   counters
	totalsByPhase map[string]*machineTotals
}

// machineRecorder samples every machine, and sums the samples by the workload's phase.
type machineRecorder struct {
	machines []*recordedMachine
	// stopSampling is idempotent.
	stopSampling func()

	mutex      sync.Mutex
	phaseNames []string
}

// startMachineRecorder samples the machines of Config.MonitorAddresses, and the processes of local unless it is nil.
func (e *environment) startMachineRecorder(local *resourceMonitor) *machineRecorder {
	r := new(machineRecorder)
	if local != nil {
		r.addMachine(localMachineName, localMachine{local.nodePIDs, local.routerPIDs, e.cores.clusterCPUs, e.directory}.takeSample)
	}
	for _, address := range e.config.MonitorAddresses {
		r.addMachine(address, func(ctx context.Context) (*machineSample, error) { return fetchMachineSample(ctx, address) })
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	e.progress.setUsageFormatter(r.formatRecentRates)
	getPhaseName := e.workload.GetPhaseName
	for _, machine := range r.machines {
		tasks.Go(func() { r.keepMachineSampled(ctx, machine, getPhaseName, e.progress) })
	}
	r.stopSampling = func() {
		cancel()
		tasks.Wait()
	}
	return r
}

func (r *machineRecorder) addMachine(name string, takeSample func(context.Context) (*machineSample, error)) {
	r.machines = append(r.machines, &recordedMachine{name: name, takeSample: takeSample, totalsByPhase: map[string]*machineTotals{}})
}

// keepMachineSampled reports the first of a series of failures, and continues, because a run may outlast a machine.
func (r *machineRecorder) keepMachineSampled(ctx context.Context, machine *recordedMachine, getPhaseName func() string, progress *progressPrinter) {
	for hasFailed := false; ctx.Err() == nil; ctxtime.TrySleep(ctx, machineSampleInterval) {
		sampleCtx, cancel := context.WithTimeout(ctx, machineSampleTimeout)
		phaseName := cmp.Or(getPhaseName(), loadPhase)
		start := time.Now()
		sample, err := machine.takeSample(sampleCtx)
		cancel()
		if err == nil {
			r.addSample(machine, phaseName, sample, time.Since(start)-sample.Duration)
		} else if !hasFailed && ctx.Err() == nil {
			progress.printStep("Cannot sample the machine %s: %v", machine.name, err)
		}
		hasFailed = err != nil
	}
}

func sumClusterCPU(values map[string]float64) float64 {
	return values[usageNodes] + values[usageWorkers] + values[usageRouters]
}

// addSample omits an interval that spans two phases, or in which a process has exited or restarted.
func (r *machineRecorder) addSample(machine *recordedMachine, phaseName string, sample *machineSample, roundTrip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, previousPhase := machine.previous, machine.previousPhase
	machine.previous, machine.previousPhase = sample, phaseName
	if phaseName != previousPhase || !sample.Time.After(previous.Time) ||
		sample.Counters[usageNodes] < previous.Counters[usageNodes] || sample.Counters[usageRouters] < previous.Counters[usageRouters] {
		return
	}
	machine.recentRates = counters{}
	for name, value := range sample.Counters {
		machine.recentRates[name] = (value - previous.Counters[name]) / sample.Time.Sub(previous.Time).Seconds()
	}
	if !slices.Contains(r.phaseNames, phaseName) {
		r.phaseNames = append(r.phaseNames, phaseName)
	}
	if machine.totalsByPhase[phaseName] == nil {
		machine.totalsByPhase[phaseName] = &machineTotals{increases: counters{}}
	}
	machine.totalsByPhase[phaseName].addInterval(previous, sample, roundTrip)
}

// sumRecentRates sums the last interval of each machine of the cluster.
func (r *machineRecorder) sumRecentRates() (rates counters, processCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rates = counters{}
	for _, machine := range r.machines {
		if machine.recentRates != nil && machine.previous.ProcessCount > 0 {
			processCount += machine.previous.ProcessCount
			for name, rate := range machine.recentRates {
				rates[name] += rate
			}
		}
	}
	return rates, processCount
}

// isClusterIdle is true if no machine is sampled.
func (r *machineRecorder) isClusterIdle() bool {
	rates, processCount := r.sumRecentRates()
	return sumClusterCPU(rates) <= idleCoresPerProcess*float64(processCount)
}

func (r *machineRecorder) formatRecentRates() string {
	rates, processCount := r.sumRecentRates()
	if processCount == 0 {
		return ""
	}
	return fmt.Sprintf("  (cores: %.1f nodes, %.1f workers, %.1f routers, %.1f idle, %.1f stolen; %.0f MB/s written)",
		rates[usageNodes], rates[usageWorkers], rates[usageRouters], rates[usageIdle], rates[usageStolen], rates[usageDiskWrites])
}

// collectPhases ends the sampling.
func (r *machineRecorder) collectPhases() (phases []MachinePhase) {
	r.stopSampling()
	for _, name := range r.phaseNames {
		phase := MachinePhase{Name: name}
		for _, machine := range r.machines {
			if totals := machine.totalsByPhase[name]; totals != nil {
				phase.Machines = append(phase.Machines, totals.computeFigures(machine.name))
			}
		}
		phases = append(phases, phase)
	}
	return phases
}

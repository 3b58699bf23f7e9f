package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	localSampleInterval   = 500 * time.Millisecond
	monitorSampleInterval = time.Second
	timelineStride        = 2
	machineSampleTimeout  = 10 * time.Second
	localMachineName      = "local"
	freeDiskMetric        = "genswitch_node_disk_build_bytes"
	loadPhase             = "load"
)

// MachinePhase has the machines that were sampled twice in a row during one phase.
type MachinePhase struct {
	Name     string           `json:"phase"`
	Machines []MachineFigures `json:"machines"`
	// PeerRoundTrip is that of one byte over plain TCP between two machines.
	PeerRoundTrip history.Latency `json:"peer_round_trip,omitzero"`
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

	peerRoundTrips []time.Duration
}

// recordedSample is a sample with what the recorder knows of it.
type recordedSample struct {
	Machine string `json:"machine"`
	Phase   string `json:"phase"`
	// RunTime is when the benchmark asked for the sample, on the clock of the history.
	RunTime   history.Time  `json:"run_time_ns"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	*machineSample
}

// intervalFilter selects intervals between consecutive samples.
type intervalFilter func(previous, next *recordedSample) bool

func selectPhase(name string) intervalFilter {
	return func(previous, next *recordedSample) bool { return previous.Phase == name && next.Phase == name }
}

func selectPeriod(start, end history.Time) intervalFilter {
	return func(previous, next *recordedSample) bool { return start <= previous.RunTime && next.RunTime <= end }
}

// computeFigures omits an interval in which a process has exited or restarted. isFound is false if none remains.
func computeFigures(samples []recordedSample, isSelected intervalFilter) (figures MachineFigures, isFound bool) {
	figures.Rates = map[string]float64{}
	seconds := map[string]float64{}
	var roundTrips, syncs []time.Duration
	for i := 1; i < len(samples); i++ {
		previous, next := &samples[i-1], &samples[i]
		if !isSelected(previous, next) || !next.Time.After(previous.Time) ||
			next.Counters[usageNodes] < previous.Counters[usageNodes] || next.Counters[usageRouters] < previous.Counters[usageRouters] {
			continue
		}
		figures.Name, figures.ProcessCount, figures.PeakAnonymousBytes = next.Machine, next.ProcessCount, max(figures.PeakAnonymousBytes, next.AnonymousBytes)
		roundTrips, syncs = append(roundTrips, next.RoundTrip), append(syncs, next.SyncDuration)
		figures.peerRoundTrips = append(figures.peerRoundTrips, next.PeerRoundTrips...)
		for name, value := range next.Counters {
			if previousValue, found := previous.Counters[name]; found {
				figures.Rates[name] += value - previousValue
				seconds[name] += next.Time.Sub(previous.Time).Seconds()
			}
		}
	}
	for name := range figures.Rates {
		figures.Rates[name] /= seconds[name]
	}
	figures.RoundTrip, figures.Sync = history.SummarizeDurations(roundTrips), history.SummarizeDurations(syncs)
	return figures, len(syncs) > 0
}

// recordedMachine is the state of one machine. The mutex of its machineRecorder guards the fields after name.
type recordedMachine struct {
	machineSource
	name    string
	samples []recordedSample
	// metrics are the last that the node has reported, or nil.
	metrics map[string]float64
}

// machineRecorder samples every machine.
type machineRecorder struct {
	machines []*recordedMachine
	// stopSampling is idempotent.
	stopSampling func()
	// failingCount counts the machines whose last sample has failed.
	failingCount atomic.Int64

	mutex      sync.Mutex
	phaseNames []string
	// timeline, if set, gets every timelineStride-th sample of each machine.
	timeline *json.Encoder
}

// startMachineRecorder samples the machines of Config.MonitorAddresses. If separatesNodes, each node of a local cluster is a
// machine too, and otherwise all processes of local are one, unless it is nil. timeline may be nil.
func (e *environment) startMachineRecorder(local *resourceMonitor, separatesNodes bool, timeline *json.Encoder) *machineRecorder {
	r, interval := &machineRecorder{timeline: timeline}, monitorSampleInterval
	if separatesNodes && e.cluster != nil {
		for index, node := range e.cluster.Nodes[:e.config.Profile.NodeCount] {
			r.addMachine(node.Name, e.newLocalMonitor(index))
		}
	} else if local != nil {
		interval = localSampleInterval
		r.addMachine(localMachineName, &localMonitor{MachineMonitor: new(MachineMonitor),
			machine: localMachine{nodePIDs: local.nodePIDs, routerPIDs: local.routerPIDs, cpus: e.cores.clusterCPUs, probeDirectory: e.directory}})
	}
	for _, address := range e.config.MonitorAddresses {
		r.addMachine(getHost(address), remoteMonitor(address))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	e.progress.setUsageFormatter(r.formatRecentRates)
	clock := e.workload
	for _, machine := range r.machines {
		tasks.Go(func() { r.keepMachineSampled(ctx, machine, interval, clock, e.progress) })
	}
	r.stopSampling = func() {
		cancel()
		tasks.Wait()
	}
	return r
}

func (r *machineRecorder) addMachine(name string, source machineSource) {
	r.machines = append(r.machines, &recordedMachine{machineSource: source, name: name})
}

// keepMachineSampled reports the first of a series of failures, and continues, because a run may outlast a machine.
func (r *machineRecorder) keepMachineSampled(ctx context.Context, machine *recordedMachine, interval time.Duration, clock *workload.Workload, progress *progressPrinter) {
	for hasFailed := false; ctx.Err() == nil; ctxtime.TrySleep(ctx, interval) {
		sampleCtx, cancel := context.WithTimeout(ctx, machineSampleTimeout)
		phaseName, start := cmp.Or(clock.GetPhaseName(), loadPhase), clock.GetTime()
		sample, err := machine.takeSample(sampleCtx)
		cancel()
		if err == nil {
			r.addSample(machine, recordedSample{machine.name, phaseName, start, clock.GetTime() - start - sample.Duration, sample})
			if hasFailed {
				r.failingCount.Add(-1)
			}
		} else if !hasFailed && ctx.Err() == nil {
			r.failingCount.Add(1)
			progress.printStep("Cannot sample the machine %s: %v", machine.name, err)
		}
		hasFailed = err != nil
	}
}

func sumClusterCPU(values map[string]float64) float64 {
	return values[usageNodes] + values[usageWorkers] + values[usageRouters]
}

func (r *machineRecorder) addSample(machine *recordedMachine, sample recordedSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timeline != nil && len(machine.samples)%timelineStride == 0 {
		_ = r.timeline.Encode(sample) // Closing its compressor reports a failed write.
	}
	if len(sample.Metrics) > 0 {
		machine.metrics, sample.Metrics = sample.Metrics, nil
	}
	machine.samples = append(machine.samples, sample)
	if !slices.Contains(r.phaseNames, sample.Phase) {
		r.phaseNames = append(r.phaseNames, sample.Phase)
	}
}

// getRecentPhase returns the last interval of each machine.
func (r *machineRecorder) getRecentPhase() (recent MachinePhase) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, machine := range r.machines {
		if figures, isFound := computeFigures(machine.samples[max(0, len(machine.samples)-2):], selectPeriod(0, math.MaxInt64)); isFound {
			recent.Machines = append(recent.Machines, figures)
		}
	}
	return recent
}

// sumRecentRates sums the last interval of each machine of the cluster.
func (r *machineRecorder) sumRecentRates() (rates counters, processCount int) {
	recent := r.getRecentPhase()
	for _, machine := range recent.Machines {
		processCount += machine.ProcessCount
	}
	return recent.sumClusterRates(), processCount
}

// formatExtremes names the machines that are closest to a limit.
func (r *machineRecorder) formatExtremes() (text string) {
	recent := r.getRecentPhase()
	if busiest, ratio := recent.findBusiestNode(); ratio > 0 {
		text += fmt.Sprintf("; %s searches for %.1f times the mean", busiest.Name, ratio)
	}
	if generators := recent.selectMachines(false); len(generators) > 0 {
		text += fmt.Sprintf("; generators have at least %.1f idle and at most %.1f stolen cores", *recent.findLeastIdleGenerator(), findGreatestRate(generators, usageStolen).Rates[usageStolen])
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if nodes := slices.DeleteFunc(slices.Clone(r.machines), func(m *recordedMachine) bool { return m.metrics == nil }); len(nodes) > 0 {
		fullest := slices.MinFunc(nodes, func(a, b *recordedMachine) int {
			return cmp.Compare(a.metrics[freeDiskMetric], b.metrics[freeDiskMetric])
		})
		text += fmt.Sprintf("; %s has %s of disk left for builds", fullest.name, formatMegabytes(int64(fullest.metrics[freeDiskMetric])))
	}
	return text
}

// sumMetric adds the last value of each node.
func (r *machineRecorder) sumMetric(name string) (sum float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, machine := range r.machines {
		sum += machine.metrics[name]
	}
	return sum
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

// summarizeIntervals requires that the sampling has ended.
func (r *machineRecorder) summarizeIntervals(name string, isSelected intervalFilter) MachinePhase {
	phase := MachinePhase{Name: name}
	var roundTrips []time.Duration
	for _, machine := range r.machines {
		if figures, isFound := computeFigures(machine.samples, isSelected); isFound {
			phase.Machines, roundTrips = append(phase.Machines, figures), append(roundTrips, figures.peerRoundTrips...)
		}
	}
	phase.PeerRoundTrip = history.SummarizeDurations(roundTrips)
	return phase
}

// collectPhases ends the sampling.
func (r *machineRecorder) collectPhases() (phases []MachinePhase) {
	r.stopSampling()
	for _, name := range r.phaseNames {
		if phase := r.summarizeIntervals(name, selectPhase(name)); len(phase.Machines) > 0 {
			phases = append(phases, phase)
		}
	}
	return phases
}

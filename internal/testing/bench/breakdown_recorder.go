package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	resultFileName        = "result.json"
	timelineFileName      = "machines.ndjson.zst"
	clusterStatusInterval = 5 * time.Second
)

var fileNameSeparatorPattern = regexp.MustCompile(`[^a-zA-Z0-9]+`)

// breakdownRecorder collects a Breakdown. Its methods must be called one after another.
type breakdownRecorder struct {
	*environment
	// resultsDirectory is empty if no file is to be written.
	resultsDirectory string
	machines         *machineRecorder
	profiles         profileRecorder
	closeTimeline    func() error

	periods []*Period
	// closePeriod is nil between periods.
	closePeriod func()
	transfers   []func() Transfer
	warnings    []Warning
	// counters belongs to its sampler until stopCounters has returned.
	counters     []counterSample
	stopCounters func()

	// tasks fill in periods and write files. cancelTasks ends the CPU profiles and the status lines.
	tasks       sync.WaitGroup
	taskCtx     context.Context
	cancelTasks context.CancelFunc
}

func (e *environment) startBreakdownRecorder(resultsDirectory string) (*breakdownRecorder, error) {
	r := &breakdownRecorder{environment: e, resultsDirectory: resultsDirectory, closeTimeline: func() error { return nil }}
	var timeline *json.Encoder
	if resultsDirectory != "" {
		if err := os.MkdirAll(resultsDirectory, 0o700); err != nil {
			return nil, err
		}
		file, err := os.Create(filepath.Join(resultsDirectory, timelineFileName))
		if err != nil {
			return nil, err
		}
		compressor, err := zstd.NewWriter(file)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		timeline, r.closeTimeline = json.NewEncoder(compressor), func() error { return errors.Join(compressor.Close(), file.Close()) }
	}
	r.taskCtx, r.cancelTasks = context.WithCancel(context.Background())
	r.machines = e.startMachineRecorder(nil, resultsDirectory != "" || e.config.Profile.hasOwnCores(), timeline)
	r.profiles.machines, r.profiles.encoded = r.machines.machines, map[string][][]byte{}
	r.sampleCounters()
	r.stopCounters = callPeriodically(windowDuration, r.sampleCounters)
	if len(r.machines.machines) > 0 {
		r.tasks.Go(func() {
			for ctxtime.Sleep(r.taskCtx, clusterStatusInterval) == nil {
				r.printClusterStatus()
			}
		})
	}
	return r, nil
}

func (r *breakdownRecorder) printClusterStatus() {
	ctx, cancel := context.WithTimeout(r.taskCtx, machineSampleTimeout)
	defer cancel()
	cluster, err := r.client.GetCluster(ctx)
	if err != nil {
		r.progress.printNote(fmt.Sprintf("Cluster: %v%s", err, r.machines.formatExtremes()))
		return
	}
	var readerCount, unhealthyCount int
	for _, partition := range cluster.Partitions {
		if readerCount += len(partition.Readers); !partition.Healthy {
			unhealthyCount++
		}
	}
	r.progress.printNote(fmt.Sprintf("Cluster: %d partitions, %d unhealthy, %d moves, %d readers%s",
		len(cluster.Partitions), unhealthyCount, cluster.MoveCount, readerCount, r.machines.formatExtremes()))
}

func (r *breakdownRecorder) sampleCounters() {
	r.counters = append(r.counters, counterSample{r.workload.GetTime(), r.workload.ListCounters()})
}

// beginPeriod ends the previous period.
func (r *breakdownRecorder) beginPeriod(name string, trafficCoreCount int, takesCPUProfiles bool) *Period {
	r.endPeriod()
	period := &Period{Name: name, Start: r.workload.GetTime(), TrafficCoreCount: trafficCoreCount}
	r.periods = append(r.periods, period)
	periodCtx, cancel := context.WithCancel(r.taskCtx)
	if fileName := r.getFileName(); takesCPUProfiles && r.resultsDirectory != "" {
		r.tasks.Go(func() { r.profiles.profilePeriod(r.taskCtx, periodCtx, fileName) })
	}
	r.closePeriod = func() {
		cancel()
		period.End = r.workload.GetTime()
		// The clock of a job is running.
		r.tasks.Go(func() { period.ProfiledQueries = tail.BuildClassReports(r.workload.TakeTailTotals()...) })
	}
	return period
}

func (r *breakdownRecorder) endPeriod() {
	if r.closePeriod != nil {
		r.closePeriod()
		r.closePeriod = nil
	}
}

// getFileName returns the start of the names of the last period's files.
func (r *breakdownRecorder) getFileName() string {
	return fmt.Sprintf("%02d-%s", len(r.periods), strings.Trim(fileNameSeparatorPattern.ReplaceAllString(r.periods[len(r.periods)-1].Name, "-"), "-"))
}

// addTransfer follows the files of categoryPrefix on each machine until end, or until the later time that lateEnds has for the address of its node.
func (r *breakdownRecorder) addTransfer(name, categoryPrefix string, start, end history.Time, lateEnds map[string]history.Time) {
	r.transfers = append(r.transfers, func() Transfer {
		transfer := Transfer{Name: name, Duration: end - start}
		for _, machine := range r.machines.machines {
			machineEnd := end
			for address, lateEnd := range lateEnds {
				if machine.hasNode(address) {
					machineEnd = max(end, lateEnd)
				}
			}
			if finish, isFound := measureFinish(machine.samples, categoryPrefix, start, machineEnd); isFound {
				transfer.Finishes = append(transfer.Finishes, finish)
			}
		}
		slices.SortFunc(transfer.Finishes, func(a, b MachineFinish) int { return cmp.Compare(a.Duration, b.Duration) })
		if len(transfer.Finishes) > 0 {
			transfer.Machines = r.machines.summarizeIntervals(name, selectPeriod(start, start+transfer.findFinish(90)))
		}
		return transfer
	})
}

// saveCluster writes the cluster's nodes and partitions in the background. A failure is only printed.
func (r *breakdownRecorder) saveCluster(ctx context.Context) {
	if r.resultsDirectory == "" {
		return
	}
	name := r.getFileName() + "-cluster.json"
	r.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), machineSampleTimeout)
		defer cancel()
		cluster, err := r.client.GetCluster(ctx)
		if err == nil {
			err = r.saveJSON(name, cluster)
		}
		if err != nil {
			r.progress.printStep("Cannot write %s: %v", name, err)
		}
	})
}

func (r *breakdownRecorder) saveJSON(name string, value any) error {
	if r.resultsDirectory == "" {
		return nil
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.resultsDirectory, name), encoded, 0o600)
}

// endRecording makes the last requests to the cluster's machines.
func (r *breakdownRecorder) endRecording(ctx context.Context) {
	r.endPeriod()
	r.stopCounters()
	r.sampleCounters()
	r.cancelTasks()
	r.saveCluster(ctx)
	ctx, cancel := context.WithTimeout(ctx, machineSampleTimeout)
	defer cancel()
	var mutex sync.Mutex
	for _, machine := range r.machines.machines {
		r.tasks.Go(func() {
			warnings, err := machine.listWarnings(ctx)
			if err != nil {
				warnings = []Warning{{Message: "unreadable log", Count: 1, MachineCount: 1, Example: "cannot read the warnings: " + err.Error()}}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, warning := range warnings {
				warning.ExampleMachine = machine.name
				r.warnings = append(r.warnings, warning)
			}
		})
	}
	r.tasks.Wait()
	r.machines.stopSampling()
}

// summarizeMachines follows endRecording. It fills in all that needs no history, and completes the files.
func (r *breakdownRecorder) summarizeMachines(b *Breakdown) error {
	b.Periods, b.Warnings = r.periods, mergeWarnings(r.warnings)
	for _, period := range b.Periods {
		period.Machines = r.machines.summarizeIntervals(period.Name, selectPeriod(period.Start, period.End))
	}
	for _, measureTransfer := range r.transfers {
		if transfer := measureTransfer(); len(transfer.Finishes) > 0 && transfer.Duration >= monitorSampleInterval {
			b.Transfers = append(b.Transfers, transfer)
		}
	}
	for i := 1; i < len(r.counters); i++ {
		if window, hasQueries := newWindow(r.counters[i-1], r.counters[i]); hasQueries {
			for _, period := range b.Periods {
				if period.Start <= (window.Start+window.End)/2 {
					window.Period = period.Name
				}
			}
			window.GeneratorIdleCores = r.machines.summarizeIntervals("", selectPeriod(window.Start, window.End)).findLeastIdleGenerator()
			b.Windows = append(b.Windows, window)
		}
	}
	uncertainties, none := &r.counters[len(r.counters)-1].generators[0].ClockUncertainties, new(workload.LatencyHistogram)
	b.ClockUncertainty.P50, b.ClockUncertainty.P99 = uncertainties.FindPercentileSince(none, 50), uncertainties.FindPercentileSince(none, 99)
	b.ClockUncertainty.Max = uncertainties.FindPercentileSince(none, 100)
	for _, count := range uncertainties {
		b.ClockUncertainty.Count += int(count)
	}
	return errors.Join(r.closeTimeline(), r.profiles.writeProfiles(r.resultsDirectory))
}

// convertTime returns instant on the clock of the history.
func (e *environment) convertTime(instant time.Time) history.Time {
	return e.workload.GetTime() - time.Since(instant)
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// switchCount is the number of gates and of rollbacks that are timed.
	switchCount = 5
	// settleDuration separates the calls, so that each finds the groups quiescent.
	settleDuration = time.Second
)

// IdleUsage is what a set of processes uses without requests.
type IdleUsage struct {
	Cores float64 `json:"cores"`
	// BytesPerSecond and WritesPerSecond count all write system calls. An idle process writes no file.
	BytesPerSecond  float64 `json:"bytes_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	// AnonymousBytes is the mean of one process.
	AnonymousBytes uint64 `json:"anonymous_bytes"`
}

// CallCost is what all processes use from the start of one call until settleDuration after its end, on average.
type CallCost struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// Bytes and Writes count all write system calls, to sockets and to files.
	Bytes  float64 `json:"bytes"`
	Writes float64 `json:"writes"`
	// Seconds is the length of that period, in which the processes also have their idle usage.
	Seconds float64 `json:"seconds"`
}

// CoordinationResult is the outcome of RunCoordination. Lists of durations are sorted.
type CoordinationResult struct {
	Profile Profile   `json:"profile"`
	Nodes   IdleUsage `json:"idle_nodes"`
	// Controller is the node that leads the control group. Nodes includes it.
	Controller   IdleUsage       `json:"idle_controller"`
	Routers      IdleUsage       `json:"idle_routers"`
	Status       time.Duration   `json:"status_ns"`
	Build        time.Duration   `json:"build_ns"`
	Gates        []time.Duration `json:"gates_ns"`
	Cutovers     []time.Duration `json:"cutovers_ns"`
	Rollbacks    []time.Duration `json:"rollbacks_ns"`
	GateCost     CallCost        `json:"gate_cost"`
	CutoverCost  CallCost        `json:"cutover_cost"`
	RollbackCost CallCost        `json:"rollback_cost"`
	// Failovers maps what happened to one idle node to the time until every partition took a record.
	Failovers map[string]time.Duration `json:"failovers_ns"`
}

// GetReport returns an empty report: the partitions hold no documents.
func (r *CoordinationResult) GetReport() *history.Report { return &history.Report{} }

// RunCoordination measures what depends on the numbers of processes and partitions, on a cluster without
// documents. The profile's WarmUpDuration precedes each idle period, which lasts ServeDuration.
func RunCoordination(ctx context.Context, config Config) (*CoordinationResult, error) {
	if config.usesExistingCluster() {
		return nil, errors.New("this benchmark measures and stops processes, so it cannot use an existing cluster")
	}
	cores, err := config.planCores()
	if err != nil {
		return nil, err
	}
	result := &CoordinationResult{Profile: config.Profile, Failovers: map[string]time.Duration{}}
	return result, runInEnvironment(ctx, config, cores, func(ctx context.Context, e *environment) error {
		for _, measure := range []func(context.Context, *environment) error{result.measureSwitches, result.measureIdleUsage, result.measureFailovers} {
			if err := measure(ctx, e); err != nil {
				return err
			}
		}
		return nil
	})
}

// waitUntilQuiet waits for a healthy cluster, and then for the warm-up.
func (e *environment) waitUntilQuiet(ctx context.Context) (*client.Cluster, error) {
	cluster, err := waitForCluster(ctx, e.client, func(cluster *client.Cluster) bool { return cluster.Healthy })
	if err != nil {
		return nil, err
	}
	return cluster, ctxtime.Sleep(ctx, e.config.Profile.WarmUpDuration)
}

func measureDuration(action func() error) (time.Duration, error) {
	start := time.Now()
	err := action()
	return time.Since(start), err
}

func (r *CoordinationResult) measureSwitches(ctx context.Context, e *environment) (err error) {
	if _, err := e.waitUntilQuiet(ctx); err != nil {
		return err
	}
	e.progress.printStep("Building %s, and timing %d gates, cutovers and rollbacks", newGeneration, switchCount)
	r.Build, err = measureDuration(func() error { return e.buildGeneration(ctx, newGeneration, nil) })
	if err == nil {
		err = ctxtime.Sleep(ctx, settleDuration)
	}
	addSample := func(samples *[]time.Duration, cost *CallCost, action func() error) {
		if err != nil {
			return
		}
		before, beforeErr := readCounters(e.cluster.GetProcesses())
		duration, actionErr := measureDuration(action)
		sleepErr := ctxtime.Sleep(ctx, settleDuration)
		after, afterErr := readCounters(e.cluster.GetProcesses())
		err = errors.Join(beforeErr, actionErr, sleepErr, afterErr)
		*samples = slices.Sorted(slices.Values(append(*samples, duration)))
		cost.Seconds += (duration + settleDuration).Seconds() / switchCount
		for process, counters := range after {
			cost.CPUSeconds += convertTicks(uint(counters.ticks-before[process].ticks)).Seconds() / switchCount
			cost.Bytes += float64(counters.writtenBytes-before[process].writtenBytes) / switchCount
			cost.Writes += float64(counters.writeCount-before[process].writeCount) / switchCount
		}
	}
	for range switchCount {
		addSample(&r.Gates, &r.GateCost, func() error {
			verification, err := e.client.VerifyGeneration(ctx, newGeneration)
			if err == nil && !verification.Passed {
				err = fmt.Errorf("the gate failed: %+v", verification.Checks)
			}
			return err
		})
		addSample(&r.Cutovers, &r.CutoverCost, func() error { return e.workload.CutOver(ctx, newGeneration) })
		addSample(&r.Rollbacks, &r.RollbackCost, func() error { return e.workload.RollBack(ctx, newGeneration) })
	}
	return err
}

// processCounters only grow while a process runs.
type processCounters struct{ ticks, writtenBytes, writeCount uint64 }

func readCounters(processes []*localcluster.Process) (map[*localcluster.Process]processCounters, error) {
	counters := map[*localcluster.Process]processCounters{}
	for _, process := range processes {
		handle, err := procfs.NewProc(process.GetPID())
		if err != nil {
			return nil, err
		}
		status, statusErr := handle.Stat()
		transfers, transfersErr := handle.IO()
		if err := errors.Join(statusErr, transfersErr); err != nil {
			return nil, err
		}
		counters[process] = processCounters{uint64(status.UTime + status.STime), transfers.WChar, transfers.SyscW}
	}
	return counters, nil
}

func (r *CoordinationResult) measureIdleUsage(ctx context.Context, e *environment) error {
	cluster, err := e.waitUntilQuiet(ctx)
	if err != nil {
		return err
	}
	e.progress.printStep("Measuring the idle cluster for %s", r.Profile.ServeDuration)
	start := time.Now()
	before, beforeErr := readCounters(e.cluster.GetProcesses())
	sleepErr := ctxtime.Sleep(ctx, r.Profile.ServeDuration)
	seconds := time.Since(start).Seconds()
	after, afterErr := readCounters(e.cluster.GetProcesses())
	table, tableErr := readProcessTable()
	if err := errors.Join(beforeErr, sleepErr, afterErr, tableErr); err != nil {
		return err
	}
	sumUsage := func(processes []*localcluster.Process) (usage IdleUsage) {
		for _, process := range processes {
			usage.Cores += convertTicks(uint(after[process].ticks-before[process].ticks)).Seconds() / seconds
			usage.BytesPerSecond += float64(after[process].writtenBytes-before[process].writtenBytes) / seconds
			usage.WritesPerSecond += float64(after[process].writeCount-before[process].writeCount) / seconds
			usage.AnonymousBytes += table.measureMemory(process.GetPID()).AnonymousBytes / uint64(len(processes))
		}
		return usage
	}
	r.Nodes, r.Routers = sumUsage(e.cluster.Nodes), sumUsage(e.cluster.Routers)
	r.Controller = sumUsage(slices.DeleteFunc(slices.Clone(e.cluster.Nodes), func(node *localcluster.Process) bool { return node.Address != cluster.ControlLeader }))
	r.Status, err = measureDuration(func() error {
		_, err := e.client.GetCluster(ctx)
		return err
	})
	return err
}

// failoverNames is in the order of measurement.
var failoverNames = []string{"none", "SIGTERM", "SIGKILL", "SIGSTOP"}

// measureFailovers times the change feed, which needs a read barrier and a record in every partition.
func (r *CoordinationResult) measureFailovers(ctx context.Context, e *environment) error {
	node := e.cluster.Nodes[len(e.cluster.Nodes)-1]
	doNothing := func() error { return nil }
	for i, actions := range [][2]func() error{{doNothing, doNothing}, {node.Terminate, node.Restart}, {node.Kill, node.Restart}, {node.Pause, node.Resume}} {
		// The write raises one partition's clock, which the feed must then close in all others.
		_, writeErr := e.client.RemoveMember(ctx, "failover-probe", "group", "user:probe", int64(i+1))
		if _, err := e.waitUntilQuiet(ctx); err != nil || writeErr != nil {
			return errors.Join(writeErr, err)
		}
		e.progress.printStep("Timing a request to all partitions after this signal to %s: %s", node.Name, failoverNames[i])
		duration, err := measureDuration(func() error {
			if err := actions[0](); err != nil {
				return err
			}
			_, err := e.client.ReadChanges(ctx, client.ChangesRequest{})
			return err
		})
		if err := errors.Join(err, actions[1]()); err != nil {
			return err
		}
		r.Failovers[failoverNames[i]] = duration
	}
	return nil
}

// WriteText writes the result as tables.
func (r *CoordinationResult) WriteText(w io.Writer) error {
	text := fmt.Sprintf("\n%d nodes, %d routers, %d partitions\n\nIdle\tCores\tKB/s sent\tWrites/s\tMemory of one\n", r.Profile.NodeCount, r.Profile.RouterCount, r.Profile.PartitionCount)
	for i, usage := range []IdleUsage{r.Nodes, r.Controller, r.Routers} {
		text += fmt.Sprintf("%s\t%.3f\t%.1f\t%.0f\t%s\n", []string{"All nodes", "The controller's node", "All routers"}[i],
			usage.Cores, usage.BytesPerSecond/1000, usage.WritesPerSecond, formatMegabytes(usage.AnonymousBytes))
	}
	text += "\nCall\tMedian\tSlowest\tCPU above idle\tWritten\tWrites\n"
	costs := []CallCost{r.GateCost, r.CutoverCost, r.RollbackCost}
	for i, samples := range [][]time.Duration{r.Gates, r.Cutovers, r.Rollbacks, {r.Build}, {r.Status}} {
		text += fmt.Sprintf("%s\t%s\t%s", []string{"Gate", "Cutover", "Rollback", "Create to ready", "Cluster status"}[i],
			formatDuration(samples[len(samples)/2]), formatDuration(slices.Max(samples)))
		if i < len(costs) {
			cost := costs[i]
			text += fmt.Sprintf("\t%.2f s\t%.1f MB\t%.0f", cost.CPUSeconds-cost.Seconds*(r.Nodes.Cores+r.Routers.Cores),
				(cost.Bytes-cost.Seconds*(r.Nodes.BytesPerSecond+r.Routers.BytesPerSecond))/1e6, cost.Writes-cost.Seconds*(r.Nodes.WritesPerSecond+r.Routers.WritesPerSecond))
		}
		text += "\n"
	}
	text += "\nSignal to one node\tUntil all partitions have taken a record\n"
	for _, name := range failoverNames {
		text += fmt.Sprintf("%s\t%s\n", name, formatDuration(r.Failovers[name]))
	}
	return writeTables(w, text)
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	// runTimeout is far above the duration of any run that makes progress.
	runTimeout = 4 * time.Minute

	orgCount          = 8
	meanDocumentBytes = 2000
	maxDocumentBytes  = 32 << 10

	historyFileName = "history"
	logFileName     = "chaos.log"
	clusterName     = "cluster"
)

// getTraffic suits two cores. Every write is followed by probes.
func (s Schedule) getTraffic() workload.Traffic {
	divisor := max(s.TrafficDivisor, 1)
	return workload.Traffic{
		QueriesPerSecond: 60 / divisor, EditsPerSecond: 50 / divisor, PermissionChangesPerSecond: 25 / divisor, HelpdeskQueriesPerSecond: s.HelpdeskQueriesPerSecond / divisor,
		ProbeShare: 1, MaxInFlight: 256, SuspensionPeriod: 2 * time.Second,
	}
}

// Config holds what all runs share.
type Config struct {
	// Binary is a genswitch executable that was built with the tag "faults".
	Binary string
	// Directory is the parent of each run's directory. The default is the temporary directory.
	Directory string
	// KeepsPassingRuns keeps the directory of every run. That of a failing run is always kept.
	KeepsPassingRuns bool
	// TableDocumentCount is the size from which organizations get tables of statistics. With 0, all are too small for one.
	TableDocumentCount int
	// logRetentionMiB is at least 1, with which the log often starts a new file and replicas need snapshots.
	logRetentionMiB int
	// auditInterval is 3 s by default.
	auditInterval time.Duration
	// startSimulatedCluster, unless it is nil, replaces Binary.
	startSimulatedCluster clusterStarter
}

// run is one schedule in execution.
type run struct {
	schedule  Schedule
	directory string
	logger    *slog.Logger
	// abort ends the run with a failure.
	abort context.CancelCauseFunc

	cluster  *cluster
	api      *client.Client
	workload *workload.Workload
	repairs  *workload.Repairs
	// trafficMutex is held by a step that stops the traffic and starts it again.
	trafficMutex sync.Mutex
	stages       []history.Stage
	stopTraffic  func()
	// lastStatus is the most recent status that named a control leader.
	lastStatus atomic.Pointer[client.Cluster]

	steps        sync.WaitGroup
	overlays     overlaySet
	riskLocks    riskLocks
	processLocks map[process]*sync.Mutex
	// damagedNodes is the set of the log file names of the nodes whose files a fault has damaged.
	damagedNodes sync.Map

	mutex       sync.Mutex
	faultCounts map[string]int
}

// RunSchedule executes schedule on a new cluster. Every failure, also of the setup, is in the result.
func RunSchedule(ctx context.Context, config Config, schedule Schedule) *Result {
	return runOnNewCluster(ctx, config, schedule, (*run).runJob)
}

// runOnNewCluster calls execute once the corpus is loaded, and checks the history and the logs.
func runOnNewCluster(ctx context.Context, config Config, schedule Schedule, execute func(*run, context.Context) error) *Result {
	start := time.Now()
	r := &run{schedule: schedule, processLocks: map[process]*sync.Mutex{}, faultCounts: map[string]int{}}
	result := &Result{Seed: schedule.Seed, NodeCount: schedule.NodeCount, FaultCounts: r.faultCounts}
	var err error
	if r.directory, err = os.MkdirTemp(config.Directory, fmt.Sprintf("genswitch-chaos-%d-", schedule.Seed)); err != nil {
		result.addFailure(err)
		return result
	}
	result.addFailure(r.executeWithLog(ctx, config, execute))
	if r.workload != nil {
		result.Report, err = history.CheckFile(filepath.Join(r.directory, historyFileName))
		result.addFailure(err)
	}
	result.addFailure(result.scanLogs(filepath.Join(r.directory, clusterName), r.isNodeDamaged))
	if (result.IsPassed() || ctx.Err() != nil) && !config.KeepsPassingRuns {
		result.addFailure(os.RemoveAll(r.directory))
	} else {
		result.Directory = r.directory
	}
	result.Seconds = time.Since(start).Seconds()
	return result
}

// executeWithLog leaves no process running and the history complete.
func (r *run) executeWithLog(ctx context.Context, config Config, execute func(*run, context.Context) error) error {
	logFile, err := os.Create(filepath.Join(r.directory, logFileName))
	if err != nil {
		return err
	}
	r.logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug}))
	ctx, cancel := context.WithTimeoutCause(ctx, runTimeout, fmt.Errorf("the run did not end within %s", runTimeout))
	defer cancel()
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	err = runInOrder(func() error { return r.startCluster(ctx, config) }, func() error {
		if _, err := r.workload.Load(ctx, workload.LoadOptions{}); err != nil {
			return fmt.Errorf("load the corpus: %w", err)
		}
		return execute(r, ctx)
	})
	if cause := context.Cause(ctx); !errors.Is(err, cause) {
		err = errors.Join(cause, err)
	}
	r.logger.Info("run ended", "error", err)
	return errors.Join(err, r.releaseCluster(), logFile.Close())
}

func (r *run) startCluster(ctx context.Context, config Config) error {
	s := r.schedule
	r.logger.Info("run started", "seed", s.Seed, "node_count", s.NodeCount, "partition_count", s.PartitionCount,
		"loses_unsynced_writes", s.LosesUnsyncedWrites, "network_delay", s.NetworkDelay,
		"stage_percents", s.StagePercents, "dead_node_timeout", s.DeadNodeTimeout, "hot_reads_per_second", s.HotReadsPerSecond)
	documents := corpus.Config{
		Seed: s.Seed, DocumentCount: s.DocumentCount, OrgCount: orgCount, MeanBytes: meanDocumentBytes, MaxBytes: maxDocumentBytes,
	}
	largestOrg := corpus.NewSynthetic(documents).GetOrgs()[0].Name
	if len(s.StagePercents) > 0 {
		r.stages = []history.Stage{{Orgs: []string{largestOrg}}}
	}
	for _, percent := range s.StagePercents {
		r.stages = append(r.stages, history.Stage{Percent: percent})
	}
	splitOrgs := map[string]int{largestOrg: s.LargestOrgPartitionCount}
	maps.Copy(splitOrgs, s.RepairedOrgs)
	var err error
	r.cluster, err = config.getClusterStarter()(ctx, s, config.newLayout(filepath.Join(r.directory, clusterName), splitOrgs, r.abort))
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	r.api = client.New(r.cluster.GetRouterURLs(), r.cluster.Token, client.WithAttemptTimeout(checkAttemptTimeout))
	processes := r.cluster.GetProcesses()
	r.overlays.processes = processes
	for _, p := range processes {
		r.processLocks[p] = &sync.Mutex{}
		r.logger.Info("process started", "name", p.Name, "address", p.Address)
	}
	if _, err := r.overlays.addOverlay(func(plan clusterPlan) {
		plan.impairTraffic(processes, processes, fault.Direction{Delay: s.NetworkDelay})
		editPlans(processes, func(edited *fault.Plan) { edited.Bugs = s.Bugs })(plan)
		for _, node := range slices.Concat(r.cluster.Nodes, r.cluster.SpareNodes) {
			plan[node].BufferUnsyncedWrites = s.LosesUnsyncedWrites
		}
	}); err != nil {
		return err
	}
	if err := r.waitUntilHealthy(ctx); err != nil {
		return err
	}
	r.workload, err = workload.New(ctx, workload.Config{
		RouterURLs: r.cluster.GetRouterURLs(), Token: r.cluster.Token, Corpus: history.Corpus{Synthetic: &documents},
		Seed: s.Seed, HistoryPath: filepath.Join(r.directory, historyFileName), Logger: r.logger,
		WaitsForDiskSpace: s.hasKind(fullDiskKindName),
	})
	r.logger.Info("the history's clock started")
	return err
}

// runJob returns once every step has ended.
func (r *run) runJob(ctx context.Context) error {
	stepCtx, stopSteps := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() { r.monitorStatus(stepCtx) })
	r.stopTraffic = r.workload.StartTraffic(r.schedule.getTraffic())
	r.repairs = r.workload.StartRepairs(ctx, r.schedule.Seed, slices.Sorted(maps.Keys(r.schedule.RepairedOrgs)), r.abort)
	defer r.repairs.Stop()
	defer func() {
		stopSteps()
		r.steps.Wait()
		monitor.Wait()
		r.stopTraffic()
	}()

	ctxtime.TrySleep(ctx, r.schedule.WarmUpDuration)
	for _, job := range r.planJobs(stepCtx) {
		if _, err := r.workload.RunMainJob(ctx, job); err != nil {
			return fmt.Errorf("run the main job for %s: %w", job.Generation, err)
		}
	}
	r.steps.Wait()
	r.workload.MarkPhase("recovery")
	if err := r.waitForRecovery(ctx); err != nil {
		return err
	}
	ctxtime.TrySleep(ctx, r.schedule.CoolDownDuration)
	r.stopTraffic()
	if err := r.workload.Audit(ctx); err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	return nil
}

func (r *run) countFault(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faultCounts[name]++
}

// releaseCluster undoes startCluster, which may have failed at any point.
func (r *run) releaseCluster() (err error) {
	if r.workload != nil {
		err = r.workload.Close()
	}
	if r.cluster != nil {
		r.api.Close()
		err = errors.Join(err, applyConcurrently(r.cluster.GetProcesses(), process.Kill), r.cluster.release())
	}
	return err
}

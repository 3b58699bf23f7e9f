package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster/delayproxy"
	"github.com/genswitch/genswitch/internal/testing/tail"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	// replicaTimeout bounds the wait after cutover for every replica to be able to answer.
	replicaTimeout = time.Minute
	// stableMapDuration exceeds the interval of the controller's surveys, so a split that is due would have begun.
	stableMapDuration = 2 * time.Second
)

// RunRebuild measures the main job. To keep the load generator off the cluster's cores, it
// permanently restricts the calling process to the others. If the run fails or ctx ends after the
// load, it returns both an error and the result so far, with the recorded answers checked.
func RunRebuild(ctx context.Context, config Config) (*Result, error) {
	result := &Result{Profile: config.Profile, Seed: config.Seed, Corpus: cmp.Or(config.CorpusPath, "synthetic"), HasTraffic: !config.NoTraffic}
	config.enablesMetrics = true
	if config.ExplainsTail {
		config.profiledQueryShare = 1
	}
	cores, err := config.planCores()
	if err != nil {
		return nil, err
	}
	if config.usesExistingCluster() {
		result.addNote("the cluster is external: its core count is as stated, and the partitions of the largest organization are not known")
		result.Profile.LargestOrgPartitionCount = 0
	} else {
		result.recordCores(cores)
	}
	err = runPinned(ctx, config, cores, func(ctx context.Context, e *environment) error {
		run := &rebuildRun{environment: e, result: result, monitor: e.startResourceMonitor()}
		defer run.monitor.stop()
		run.machines = e.startMachineRecorder(run.monitor, config.Profile.hasOwnCores(), nil)
		defer run.machines.stopSampling()
		err := run.measureRebuild(ctx)
		if err != nil && result.ReplicaCount > 0 && e.workload != nil {
			err = errors.Join(err, run.keepPartialResult(context.WithoutCancel(ctx)))
		}
		return err
	})
	if result.Report == nil {
		return nil, err
	}
	result.computeVerdict()
	return result, err
}

// rebuildRun fills in a Result.
type rebuildRun struct {
	*environment
	result   *Result
	monitor  *resourceMonitor
	machines *machineRecorder
	// killedAddress is set once Config.KillsNode has acted.
	killedAddress string
	// mayLackMachine, if set, reports whether a machine may be down. Its replicas and its router are then not waited for.
	mayLackMachine func() bool
	// lastUnhealthyTimes has, by the address of a node, when it last had an unhealthy replica after the cutover.
	lastUnhealthyTimes map[string]time.Time

	loadCPU, buildStartCPU, rebuildCPU CPUUsage
}

func (r *rebuildRun) measureRebuild(ctx context.Context) (err error) {
	traffic := r.result.Profile.getLiveTraffic()
	stopPaging := r.startPagingRecorder(ctx)
	defer stopPaging()
	if err := r.measureLoad(ctx, traffic.PermissionChangesPerSecond); err != nil {
		return err
	}
	r.takeNetworkDelays() // The figures leave out the bulk load.
	err = r.measureMainJob(ctx, traffic)
	r.result.Paging = stopPaging()
	r.result.NetworkDelays, r.result.SlowPeriods, r.result.Tail = r.takeNetworkDelays(), r.stopStalls(), tail.BuildReport(r.workload.TakeTailTotals()...)
	if r.result.Machines = r.machines.collectPhases(); err != nil {
		return err
	}
	if r.result.Resources, err = r.monitor.collectResources(r.loadCPU, r.rebuildCPU); err != nil {
		return fmt.Errorf("measure resources: %w", err)
	}
	if r.cluster != nil && r.killedAddress == "" {
		if r.result.LiveHeapBytes, err = measureLiveHeap(ctx, r.cluster.Nodes); err != nil {
			return err
		}
	}
	if r.config.RestartsNode {
		if r.result.Restart, err = r.measureRestart(ctx); err != nil {
			return err
		}
	}
	r.result.Report, err = r.checkHistory(ctx)
	return err
}

func (r *rebuildRun) keepPartialResult(ctx context.Context) (err error) {
	r.result.NoRateReasons = append(r.result.NoRateReasons, "the run ended early, and nothing was read back")
	r.result.Report, err = r.checkRecordedAnswers(ctx)
	return err
}

func (r *rebuildRun) takeNetworkDelays() *delayproxy.Delays {
	if r.cluster == nil || r.cluster.Network == nil {
		return nil
	}
	return new(r.cluster.Network.TakeDelays())
}

func (r *rebuildRun) measureLoad(ctx context.Context, revocationsPerSecond float64) error {
	startCPU := r.monitor.readCPUUsage()
	loaded, err := r.loadWithRevocations(ctx, revocationsPerSecond)
	if err != nil {
		return err
	}
	r.result.Load = loaded
	r.workload.MarkPhase("after_load")
	loadEndTime := time.Now()
	cluster, isSettled, err := r.waitUntilSettled(ctx, stableMapDuration, idleTimeout, r.machines.isClusterIdle)
	if err != nil {
		return err
	}
	if !isSettled {
		r.result.addNote("the cluster was still busy %s after the load, with %d moves", idleTimeout, cluster.MoveCount)
	}
	r.loadCPU, r.result.Load.SettleDuration = r.monitor.readCPUUsage().subtract(startCPU), time.Since(loadEndTime)

	source, profile := r.workload.GetSource(), &r.result.Profile
	profile.DocumentCount, profile.OrgCount = source.GetDocumentCount(), len(source.GetOrgs())
	profile.NodeCount, profile.PartitionCount = len(cluster.Nodes), len(cluster.Partitions)
	r.result.ReplicaCount = len(cluster.Partitions[0].Replicas)
	if r.config.usesExistingCluster() {
		profile.RouterCount = len(r.config.RouterURLs)
	}
	return nil
}

func (r *rebuildRun) measureMainJob(ctx context.Context, traffic workload.Traffic) error {
	var job workload.Job
	if r.config.NoTraffic {
		defer callPeriodically(progressInterval, func() { r.progress.printStatus("") })()
	} else {
		job.ServeDuration = r.config.Profile.ServeDuration
		defer r.startTraffic(ctx, traffic)()
	}
	if err := r.timeJob(ctx, job); err != nil || r.config.AfterDropDuration == 0 {
		return err
	}
	r.progress.printStep("Dropping %s", initialGeneration)
	r.workload.MarkPhase(afterDropPhase)
	if err := r.workload.DropGeneration(ctx, initialGeneration); err != nil {
		return err
	}
	return ctxtime.Sleep(ctx, r.config.AfterDropDuration)
}

// timeJob fills in Result.Job, as far as the job gets.
func (r *rebuildRun) timeJob(ctx context.Context, job workload.Job) error {
	var replicaErr, routerErr, writebackErr error
	var writeback sync.WaitGroup
	jobCtx, endJob := context.WithCancel(ctx)
	probeRouters := func() {
		if r.mayLackMachine != nil && r.mayLackMachine() {
			r.result.Job.RouterWaits = append(r.result.Job.RouterWaits, 0)
			r.progress.printStep("Not waiting for every router, since a machine may be down")
			return
		}
		duration, err := r.workload.ProbeAllRouters(ctx)
		r.result.Job.RouterWaits, routerErr = append(r.result.Job.RouterWaits, duration), cmp.Or(routerErr, err)
	}
	onPhase := job.OnPhase
	job.OnPhase = func(phase workload.Phase) {
		if onPhase != nil {
			onPhase(phase)
		}
		switch phase {
		case workload.PhaseBuild:
			r.buildStartCPU = r.monitor.readCPUUsage()
		case workload.PhaseServePrevious, workload.PhaseServeAgain:
			probeRouters()
		case workload.PhaseServe:
			writeback.Go(func() { r.result.Job.Writeback, writebackErr = r.measureWriteback(ctx, jobCtx) })
			var probe sync.WaitGroup
			probe.Go(probeRouters)
			r.result.Job.ReplicaWait, replicaErr = r.waitUntilReplicasAnswer(ctx)
			probe.Wait()
			if r.config.NoTraffic && !r.monitor.waitUntilIdle(ctx) {
				r.result.addNote("the cluster was still busy %s after the cutover", idleTimeout)
			}
			r.rebuildCPU = r.monitor.readCPUUsage().subtract(r.buildStartCPU)
		}
	}
	var killErr error
	job.OnProgress = func(generation client.Generation) {
		if progress := generation.Progress; r.config.KillsNode && r.killedAddress == "" && progress.BytesDone > progress.BytesTotal/2 {
			killErr = r.killNode()
		}
	}
	timings, err := r.runMainJob(ctx, job)
	endJob()
	writeback.Wait()
	figures := &r.result.Job
	figures.SnapshotBytes, figures.Build, figures.Cutover = timings.SnapshotBytes, timings.Build, timings.Cutover
	figures.CreateToCutover, figures.Rollback, figures.SecondCutover = timings.Rebuild, timings.Rollback, timings.SecondCutover
	return cmp.Or(err, killErr, replicaErr, routerErr, writebackErr)
}

func (r *rebuildRun) killNode() error {
	node := r.cluster.Nodes[len(r.cluster.Nodes)-1]
	r.killedAddress = node.Address
	r.progress.printStep("Killing %s", node.Name)
	r.result.addNote("%s was killed halfway through the build, so resources are not reported", node.Name)
	r.monitor.stop()
	r.monitor = nil
	defer r.workload.BeginFault("kill " + node.Name)()
	return node.Kill()
}

// waitUntilReplicasAnswer returns how long after the call every replica could answer. The gate has
// verified the generation on every replica that it could reach, so if all are healthy at the first
// look, the wait is zero. A wait over replicaTimeout breaks a guard, and lets the job continue.
func (r *rebuildRun) waitUntilReplicasAnswer(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	r.lastUnhealthyTimes = map[string]time.Time{}
	var healthErr error
	for waited := time.Duration(0); waited <= replicaTimeout; waited = time.Since(start) {
		if healthErr = r.checkReplicasHealthy(ctx); healthErr == nil {
			return waited, nil
		}
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return time.Since(start), err
		}
	}
	r.result.addNote("%s after the cutover: %v", replicaTimeout, healthErr)
	return time.Since(start), nil
}

func (r *rebuildRun) checkReplicasHealthy(ctx context.Context) error {
	cluster, err := r.client.GetCluster(ctx)
	if err != nil {
		return err
	}
	countsByState, skipsUnreachable := map[string]int{}, r.mayLackMachine != nil && r.mayLackMachine()
	for _, partition := range cluster.Partitions {
		for _, replica := range partition.Replicas {
			if !replica.Healthy && replica.Address != r.killedAddress && (!skipsUnreachable || replica.State != "unreachable") {
				countsByState[replica.State]++
				r.lastUnhealthyTimes[replica.Address] = time.Now()
			}
		}
	}
	if len(countsByState) > 0 {
		return fmt.Errorf("unhealthy replicas by state: %v", countsByState)
	}
	return nil
}

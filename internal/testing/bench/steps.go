package bench

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	bytesPerMegabyte = 1e6
	warmUpPhase      = "warm_up"
	afterDropPhase   = "after_drop"
	// minLoadParallelism bulk requests are in flight, or one for each core if that is more.
	minLoadParallelism = 8
	// A node delays the last rounds of a load of minBatchedLoadBytes for up to loadBatchDelay, and reports no lag until then.
	minBatchedLoadBytes = 8 << 20
	loadBatchDelay      = 3100 * time.Millisecond
	pollInterval        = 100 * time.Millisecond
)

var phaseDescriptions = map[workload.Phase]string{
	workload.PhaseBuild:         "Building g2 under the new scheme while g1 serves",
	workload.PhaseCutover:       "Running the gate and cutting over to g2",
	workload.PhaseServe:         "Serving from g2, with g1 kept current",
	workload.PhaseRollback:      "Rolling back to g1",
	workload.PhaseServePrevious: "Serving from g1, with g2 kept current",
	workload.PhaseSecondCutover: "Cutting over to g2 again",
	workload.PhaseServeAgain:    "Serving from g2",
}

func (e *environment) loadCorpus(ctx context.Context) (workload.LoadProgress, error) {
	source := e.workload.GetSource()
	e.progress.printStep("Loading %d documents of %d organizations", source.GetDocumentCount(), len(source.GetOrgs()))
	defer callPeriodically(progressInterval, func() { e.progress.printStatus("") })()
	options := workload.LoadOptions{
		Timeout: e.config.LoadTimeout, IsSequential: e.config.Profile.Mix == workload.HelpdeskMix,
		Parallelism: max(minLoadParallelism, e.config.Profile.CoreCount), QueriesPerSecond: e.config.LoadQueriesPerSecond,
	}
	options.OnProgress = func(p workload.LoadProgress) {
		e.progress.setStatus(uint64(p.DocumentsDone), uint64(p.DocumentsTotal),
			fmt.Sprintf("%d documents, %.0f MB/s", p.DocumentsDone, getMegabyteRate(p.TextBytes, p.Elapsed)))
	}
	loaded, err := e.workload.Load(ctx, options)
	if err != nil {
		return loaded, fmt.Errorf("load the corpus: %w", err)
	}
	e.progress.printStep("Loaded %.0f MB in %.1f s", float64(loaded.TextBytes)/bytesPerMegabyte, loaded.Elapsed.Seconds())
	if loaded.DocumentsDone < loaded.DocumentsTotal {
		e.progress.printStep("The load has timed out after %d of %d documents", loaded.DocumentsDone, loaded.DocumentsTotal)
	}
	if loaded.TextBytes >= minBatchedLoadBytes {
		ctxtime.TrySleep(ctx, loadBatchDelay)
	}
	if e.config.indexTimeout == 0 {
		return loaded, e.waitUntilIndexed(ctx, initialGeneration)
	}
	indexCtx, cancel := context.WithTimeout(ctx, e.config.indexTimeout)
	defer cancel()
	if err := e.waitUntilIndexed(indexCtx, initialGeneration); err != nil {
		e.progress.printStep("Continuing, although not every replica has indexed the load: %v", err)
	}
	return loaded, ctx.Err()
}

// loadWithRevocations is loadCorpus with a probe of the latency of revocations.
func (e *environment) loadWithRevocations(ctx context.Context, revocationsPerSecond float64) (LoadFigures, error) {
	stopProbe := startRevocationProbe(ctx, e.client, revocationsPerSecond)
	loaded, err := e.loadCorpus(ctx)
	return LoadFigures{TextBytes: loaded.TextBytes, Duration: loaded.Elapsed, MegabytesPerSecond: getMegabyteRate(loaded.TextBytes, loaded.Elapsed), Revocations: stopProbe(),
		MissingDocumentCount: loaded.DocumentsTotal - loaded.DocumentsDone}, err
}

// waitUntilIndexed returns once the generation with a name has indexed the acknowledged writes.
func (e *environment) waitUntilIndexed(ctx context.Context, name string) error {
	const maxLagSeconds = 0.25
	for {
		generation, err := e.client.GetGeneration(ctx, name)
		if err != nil || generation.LagSeconds <= maxLagSeconds {
			return err
		}
		e.showBuildProgress(*generation)
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// waitUntilSettled keeps the splits, moves and merges that follow the load out of the figures of the main job.
func (e *environment) waitUntilSettled(ctx context.Context, stableDuration, timeout time.Duration, isIdle func() bool) (_ *client.Cluster, isSettled bool, _ error) {
	e.progress.printStep("Waiting for splits, moves and merges")
	start, changeTime, mapVersion := time.Now(), time.Now(), uint64(0)
	for {
		cluster, err := e.client.GetCluster(ctx)
		if err != nil {
			return nil, false, fmt.Errorf("describe the cluster: %w", err)
		}
		if cluster.MapVersion != mapVersion || cluster.MoveCount > 0 {
			changeTime, mapVersion = time.Now(), cluster.MapVersion
			if len(e.config.MonitorAddresses) == 0 {
				e.progress.printStatus(fmt.Sprintf("%d partitions, %d moves", len(cluster.Partitions), cluster.MoveCount))
			}
		}
		if isSettled = time.Since(changeTime) >= stableDuration && isIdle(); isSettled || time.Since(start) > timeout {
			return cluster, isSettled, nil
		}
		if err := ctxtime.Sleep(ctx, idleSampleInterval); err != nil {
			return nil, false, err
		}
	}
}

// startTraffic starts the traffic and warms up. stop is idempotent.
func (e *environment) startTraffic(ctx context.Context, traffic workload.Traffic) (stop func()) {
	e.workload.MarkPhase(warmUpPhase)
	stop = e.startReportedTraffic(traffic)
	_ = ctxtime.Sleep(ctx, e.config.Profile.WarmUpDuration) // The next step reports a cancellation.
	return stop
}

// startReportedTraffic starts the traffic and prints its counters periodically. stop is idempotent.
func (e *environment) startReportedTraffic(traffic workload.Traffic) (stop func()) {
	e.progress.printStep("Starting traffic: %.0f queries, %.0f edits and %.1f permission changes a second",
		traffic.QueriesPerSecond, traffic.EditsPerSecond, traffic.PermissionChangesPerSecond)
	previous := e.workload.GetCounters()
	stopTraffic := e.workload.StartTraffic(traffic)
	stopPrinting := callPeriodically(progressInterval, func() {
		c := e.workload.GetCounters()
		formatPercentile := func(percent int64) string {
			return formatDuration(c.QueryLatencies.FindPercentileSince(&previous.QueryLatencies, percent))
		}
		e.progress.printStatus(fmt.Sprintf("p50 %s, p99 %s; %d queries, %d edits, %d permission changes; %d stale, %d refused, %d failed, %d slow queries",
			formatPercentile(50), formatPercentile(99), c.Queries, c.Edits, c.PermissionChanges, c.Stale, c.Refused, c.Failed, c.SlowQueries))
		previous = c
	})
	return func() {
		stopTraffic()
		stopPrinting()
	}
}

// runMainJob runs job and shows its progress. job.OnPhase may be nil.
func (e *environment) runMainJob(ctx context.Context, job workload.Job) (workload.JobTimings, error) {
	onPhase, onProgress := job.OnPhase, job.OnProgress
	previousGeneration := initialGeneration
	if job.Generation != "" {
		previousGeneration = "the previous generation"
	}
	job.Generation, job.SchemeJSON = cmp.Or(job.Generation, newGeneration), e.config.SchemeJSON
	names := strings.NewReplacer(newGeneration, job.Generation, initialGeneration, previousGeneration)
	job.OnProgress = func(generation client.Generation) {
		e.showBuildProgress(generation)
		if onProgress != nil {
			onProgress(generation)
		}
	}
	job.OnPhase = func(phase workload.Phase) {
		e.progress.printStep("%s", names.Replace(phaseDescriptions[phase]))
		if onPhase != nil {
			onPhase(phase)
		}
	}
	timings, err := e.workload.RunMainJob(ctx, job)
	if err != nil {
		return timings, fmt.Errorf("run the main job: %w", err)
	}
	return timings, nil
}

// buildGeneration creates the generation with a name and waits until it is ready. onProgress may be nil.
func (e *environment) buildGeneration(ctx context.Context, name string, onProgress func(client.Generation)) error {
	if err := e.workload.CreateGeneration(ctx, name, cmp.Or(e.config.SchemeJSON, analysis.BenchmarkSchemeJSON), false); err != nil {
		return err
	}
	_, err := e.workload.WaitUntilReady(ctx, name, onProgress)
	return err
}

func (e *environment) showBuildProgress(generation client.Generation) {
	p := generation.Progress
	e.progress.setStatus(p.BytesDone, p.BytesTotal, fmt.Sprintf("%s %s, %d documents;", generation.Name, generation.State, p.DocumentsDone))
}

// checkHistory reads everything back and checks the history. The traffic must have stopped.
func (e *environment) checkHistory(ctx context.Context) (*history.Report, error) {
	if err := e.auditWrites(ctx); err != nil {
		return nil, err
	}
	return e.checkRecordedAnswers(ctx)
}

func (e *environment) auditWrites(ctx context.Context) error {
	if len(e.config.PeerProcessIDs) > 0 {
		return nil
	}
	e.progress.printStep("Reading back what was written")
	if err := e.workload.Audit(ctx); err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	return nil
}

// checkRecordedAnswers closes the workload. It sends no request to the cluster, and outlasts ctx, since the check cannot be repeated.
func (e *environment) checkRecordedAnswers(ctx context.Context) (*history.Report, error) {
	finished := e.workload
	e.workload = nil
	e.progress.printStep("Checking every answer against the promises")
	return finished.CloseAndCheck(context.WithoutCancel(ctx))
}

func getMegabyteRate(byteCount int64, duration time.Duration) float64 {
	if duration <= 0 {
		return 0
	}
	return float64(byteCount) / bytesPerMegabyte / duration.Seconds()
}

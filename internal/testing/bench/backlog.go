package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	backlogPhase = "backlog"
	catchUpPhase = "catch_up"
	// backlogBatchSize edits go into one bulk request.
	backlogBatchSize = 1000
	// logLimitBytes is four times the nodes' default retention, which they allow for a slow follower.
	logLimitBytes     = 2 << 30
	logSampleInterval = time.Second
)

// BacklogOptions describes the edits that a paused build falls behind.
type BacklogOptions struct {
	// EditCount and DocumentCount are rounded up to whole bulk requests.
	EditCount int `json:"edits"`
	// DocumentCount short documents are edited in turn.
	DocumentCount int `json:"documents"`
}

// BacklogResult is the outcome of RunBacklog.
type BacklogResult struct {
	StressResult
	Backlog BacklogOptions `json:"backlog"`
	// BacklogDuration is the time that it took to write the edits.
	BacklogDuration time.Duration `json:"backlog_ns"`
	// CatchUpDuration runs from the resume request until the generation is ready. It includes the scan.
	CatchUpDuration time.Duration     `json:"catch_up_ns"`
	CutoverDuration time.Duration     `json:"cutover_ns"`
	Revocations     RevocationFigures `json:"revocations"`
	// PeakLogBytes is the largest log of any node. It and the memory are zero for an existing cluster.
	PeakLogBytes  int64      `json:"peak_log_bytes"`
	BacklogMemory PeakMemory `json:"backlog_memory"`
	CatchUpMemory PeakMemory `json:"catch_up_memory"`
}

// RunBacklog pauses a build, writes edits as fast as the cluster accepts them, and then lets the
// build catch up and cuts over, all under live traffic. It restricts the calling process as
// RunRebuild does.
func RunBacklog(ctx context.Context, config Config, options BacklogOptions) (*BacklogResult, error) {
	roundUp := func(count int) int { return (count + backlogBatchSize - 1) / backlogBatchSize * backlogBatchSize }
	result := &BacklogResult{Backlog: BacklogOptions{roundUp(options.EditCount), roundUp(min(options.DocumentCount, options.EditCount))}}
	if err := result.runUnderTraffic(ctx, config, liveProbeShare, result.measureBacklog); err != nil {
		return nil, err
	}
	result.addGuards(newRevocationGuards(backlogPhase, result.Revocations, findPhase(result.Report, backlogPhase))...)
	result.addGuards(newServiceGuards(catchUpPhase, catchUpPhase, findPhase(result.Report, catchUpPhase))...)
	if result.PeakLogBytes > 0 {
		result.addGuards(Guard{Name: "log_size", Description: "Largest log of a node", Unit: "MB", Value: float64(result.PeakLogBytes) / bytesPerMegabyte,
			Limit: new(float64(logLimitBytes / 1_000_000)), Target: logLimitBytes / 2_000_000, SampleCount: 1})
	}
	return result, nil
}

func (r *BacklogResult) measureBacklog(ctx context.Context, e *environment) (err error) {
	if err := e.workload.CreateGeneration(ctx, newGeneration, analysis.BenchmarkSchemeJSON, true); err != nil {
		return err
	}
	var logErr error
	stopSampling := callPeriodically(logSampleInterval, func() { logErr = errors.Join(logErr, r.sampleLogs(e)) })
	stopProbe := startFloodProbe(ctx, e.singleAttemptClient)
	runPhase := func(name string, duration *time.Duration, run func() error) {
		if err == nil {
			e.workload.MarkPhase(name)
			start := time.Now()
			err = run()
			*duration = time.Since(start)
		}
	}
	e.progress.printStep("Writing %d edits to %d documents while %s is paused", r.Backlog.EditCount, r.Backlog.DocumentCount, newGeneration)
	r.BacklogMemory = e.measurePeakMemory(func() {
		runPhase(backlogPhase, &r.BacklogDuration, func() error { return r.writeBacklog(ctx, e) })
	})
	e.progress.printStep("Resuming %s", newGeneration)
	r.CatchUpMemory = e.measurePeakMemory(func() {
		runPhase(catchUpPhase, &r.CatchUpDuration, func() error {
			if err := e.workload.ResumeGeneration(ctx, newGeneration); err != nil {
				return err
			}
			_, err := e.workload.WaitUntilReady(ctx, newGeneration, e.showBuildProgress)
			return err
		})
	})
	runPhase(string(workload.PhaseCutover), &r.CutoverDuration, func() error { return e.workload.CutOver(ctx, newGeneration) })
	runPhase(string(workload.PhaseServe), new(time.Duration), func() error { return ctxtime.Sleep(ctx, e.config.Profile.ServeDuration) })
	r.Revocations = stopProbe()
	stopSampling()
	return errors.Join(err, logErr)
}

func (r *BacklogResult) writeBacklog(ctx context.Context, e *environment) error {
	sequence := editSequence{newTextPool(r.Seed+2, shortDocumentBytes), "note", r.Backlog.DocumentCount, floodOrgs{0, floodOrgCount}, backlogBatchSize, 1}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(max(minLoadParallelism, r.Profile.CoreCount))
	var writtenCount atomic.Uint64
	for number := int64(0); number < int64(r.Backlog.EditCount/backlogBatchSize) && ctx.Err() == nil; number++ {
		writers.Go(func() error {
			err := writeAllLines(ctx, e.singleAttemptClient, sequence.encodeBatch(number))
			count := writtenCount.Add(backlogBatchSize)
			e.progress.setStatus(count, uint64(r.Backlog.EditCount), fmt.Sprintf("%d edits;", count))
			return err
		})
	}
	return writers.Wait()
}

func (r *BacklogResult) sampleLogs(e *environment) error {
	if e.cluster == nil {
		return nil
	}
	for _, node := range e.cluster.Nodes {
		diskBytes := map[string]int64{}
		if err := addDiskUsage(diskBytes, node.DataDirectory); err != nil {
			return fmt.Errorf("measure the log of %s: %w", node.Name, err)
		}
		r.PeakLogBytes = max(r.PeakLogBytes, diskBytes["log"])
	}
	return nil
}

// WriteText writes the result as tables.
func (r *BacklogResult) WriteText(w io.Writer) error {
	liveRate := workload.GetLiveTraffic(r.Profile.CoreCount).EditsPerSecond
	formatRate := func(count int, unit string) string {
		rate := float64(count) / r.CatchUpDuration.Seconds()
		return fmt.Sprintf("\t%.0f %s a second: %.0f times the live edit rate of %.0f\n", rate, unit, rate/liveRate, liveRate)
	}
	var memory string
	if r.BacklogMemory.NodeBytes > 0 {
		memory = fmt.Sprintf("Node memory\t%s while paused, %s while catching up\n", formatMegabytes(r.BacklogMemory.NodeBytes), formatMegabytes(r.CatchUpMemory.NodeBytes))
	}
	return r.writeText(w, r.Report.Phases,
		fmt.Sprintf("Backlog\t%d edits to %d short documents in %s\n", r.Backlog.EditCount, r.Backlog.DocumentCount, formatDuration(r.BacklogDuration))+
			fmt.Sprintf("Catch-up\t%s, then %s for the gate and the cutover\n", formatDuration(r.CatchUpDuration), formatDuration(r.CutoverDuration))+
			formatRate(r.Backlog.EditCount, "edits")+formatRate(r.Backlog.DocumentCount, "documents")+
			fmt.Sprintf("Revocations\tp50 %s, p99 %s, max %s\n", formatDuration(r.Revocations.P50), formatDuration(r.Revocations.P99), formatDuration(r.Revocations.Max))+
			memory)
}

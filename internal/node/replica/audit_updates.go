package replica

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// summaryUpdateInterval bounds the changes that a gate has to read.
	summaryUpdateInterval = 500 * time.Millisecond
	// Updates sleep for summarySleepFactor times each summarySlice of work. They read the clock once in stepsPerClockRead.
	summarySlice, summarySleepFactor, stepsPerClockRead = 2 * time.Millisecond, 3, 128
)

// summaryPacer gives the updates a fixed share of a core. A pressure.Yielder would let a saturated node fall behind, and
// leave the work to the gate.
type summaryPacer struct {
	stepCount  int
	sliceStart time.Time
}

func (p *summaryPacer) pauseIfDue() {
	if p.stepCount++; p.stepCount%stepsPerClockRead == 0 && time.Since(p.sliceStart) >= summarySlice {
		time.Sleep(summarySleepFactor * summarySlice)
		p.sliceStart = time.Now()
	}
}

// RunSummaries keeps the summaries of each replica that expects a gate current, until ctx ends. It must return before Close is called.
func (s *Service) RunSummaries(ctx context.Context) {
	for ctxtime.TrySleep(ctx, summaryUpdateInterval) {
		pacer := &summaryPacer{sliceStart: time.Now()}
		for _, r := range s.getReplicas() {
			if err := r.updateSummary(ctx, pacer.pauseIfDue); err != nil {
				// The gate reads the same rows, and reports the error.
				s.config.Logger.Debug("cannot summarize the store", "partition", r.id, "error", err)
			}
		}
	}
}

// updateSummary also releases a summary that can no longer be used.
func (r *replica) updateSummary(ctx context.Context, pause func()) error {
	current, previous := r.state.Load(), r.summary.Load()
	if previous != nil && (current == nil || !previous.canAdvanceTo(current)) && r.summary.CompareAndSwap(previous, nil) {
		previous = nil
	}
	if current == nil || !current.expectsGate() {
		if previous != nil {
			previous.memory.clearOrgs()
		}
		return nil
	}
	r.applyMutex.RLock()
	if current = r.state.Load(); current == nil {
		r.applyMutex.RUnlock()
		return nil
	}
	pending := &audit{checkpoint: r.captureCheckpoint(0, current)}
	r.applyMutex.RUnlock()
	for _, g := range current.generations {
		pending.generations = append(pending.generations, g)
	}
	scanContext, cancel := pending.snapshot.WatchInterruption(ctx)
	next, _, err := summarizer{pending.snapshot, current, pause, pause, nil}.summarizeStore(scanContext, previous)
	cancel()
	if pending.closeSnapshot(); err != nil || !r.summary.CompareAndSwap(previous, next) {
		return err
	}
	for name, view := range pending.views {
		if ctx.Err() == nil {
			// An index may be incomplete, so only the gate judges the results.
			next.memory.compareOrg(current, name, view, pending.listIndexes(name), pause)
		}
	}
	return nil
}

// expectsGate reports whether a generation needs the audit that replaces a gate, or is a likely target of a cutover: one that has
// never been switched to, or is newer than the active one, as in a stage or after a rollback. It must be half built, since
// following the writes of half a minute costs as much as a full scan.
func (s *state) expectsGate() bool {
	route := s.configuration.GetRoute()
	for _, g := range s.generations {
		if settings := g.GetSettings(); !settings.Paused && (g.NeedsAudit() || settings.Id > route.GetActiveGenerationId() ||
			!settings.IsActive && settings.RequiredTimestamp == 0 && settings.Id != route.GetPreviousGenerationId()) {
			if status := g.GetStatus(); status.Built || 2*status.BytesDone > status.BytesTotal {
				return true
			}
		}
	}
	return false
}

package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
)

const selfAuditPollInterval = 100 * time.Millisecond

// RunSelfAudits audits each replica that has missed the audit of a gate, until ctx ends: one that was late or unreachable, or that
// was added afterwards. It must return before Close is called. journal/majority-gate.md has the design.
func (s *Service) RunSelfAudits(ctx context.Context) {
	var audits sync.WaitGroup
	defer audits.Wait()
	for ctxtime.TrySleep(ctx, selfAuditPollInterval) {
		for _, r := range s.getReplicas() {
			if len(r.state.Load().listUnauditedGenerations()) > 0 && !r.isSelfAuditing.Swap(true) {
				audits.Go(func() {
					defer r.isSelfAuditing.Store(false)
					s.runSelfAudit(ctx, r)
				})
			}
		}
	}
}

// listUnauditedGenerations accepts a nil state.
func (s *state) listUnauditedGenerations() (unaudited []*composite.Generation) {
	if s == nil {
		return nil
	}
	for _, g := range s.generations {
		if g.NeedsAudit() && !g.GetSettings().Paused {
			unaudited = append(unaudited, g)
		}
	}
	return unaudited
}

// runSelfAudit returns when r needs no audit. A failed one has started its repairs, and is repeated after a growing delay.
func (s *Service) runSelfAudit(ctx context.Context, r *replica) {
	for delay := selfAuditPollInterval; ctx.Err() == nil && len(r.state.Load().listUnauditedGenerations()) > 0; {
		if err := s.auditSelf(ctx, r); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the audit of a replica that missed the gate is repeated", "partition", r.id, "error", err)
			ctxtime.TrySleep(ctx, delay)
			delay = min(2*delay, auditRetryDelay)
		}
	}
}

// auditSelf runs the gate's comparison at the current record, for the organizations that reach it within auditWatermarkTimeout.
// So one whose text cannot be indexed keeps no other from answering.
func (s *Service) auditSelf(ctx context.Context, r *replica) error {
	r.applyMutex.RLock()
	current := r.state.Load()
	generations := current.listUnauditedGenerations()
	if len(generations) == 0 {
		r.applyMutex.RUnlock()
		return nil
	}
	captured := r.captureCheckpoint(0, current)
	r.applyMutex.RUnlock()
	ctx, cancel := captured.snapshot.WatchInterruption(ctx)
	defer cancel()

	isBehind := func(g *composite.Generation) bool { return !g.GetBacklog().IsAfter(current.clock) }
	for start := time.Now(); slices.ContainsFunc(generations, isBehind) && time.Since(start) < auditWatermarkTimeout; {
		if !ctxtime.TrySleep(ctx, auditPollInterval) || r.state.Load() == nil {
			captured.closeSnapshot()
			return nil
		}
	}
	lateOrgs, hasProgress := findLateOrgs(current, generations)
	if len(lateOrgs) > 0 && !hasProgress {
		captured.closeSnapshot()
		return nil
	}
	audit := &audit{checkpoint: captured, generations: generations, summary: captured.previousSummary, failedOrgs: lateOrgs}
	response, err := s.runAudit(ctx, r, audit, &pb.VerifyResponse{})
	if err != nil {
		return err
	}
	if !audit.isCatalogDamaged {
		for _, g := range generations {
			for _, index := range g.Indexes {
				// A recovery can set the clock back.
				recordSelfAudit(index, max(current.clock, keyspace.Timestamp(index.GetSettings().AuditTimestamp)), audit.failedOrgs)
			}
		}
	}
	if failure := strings.Trim(response.DocumentsFailure+"; "+response.PermissionsFailure, "; "); failure != "" {
		s.failedAuditCount.Add(1)
		return errors.New(failure)
	}
	return nil
}

// findLateOrgs returns the organizations that one of generations has not indexed up to the clock of current. hasProgress
// means that another one still needs an audit.
func findLateOrgs(current *state, generations []*composite.Generation) (lateOrgs map[string]bool, hasProgress bool) {
	lateOrgs = map[string]bool{}
	for _, org := range current.catalog.GetOrgs() {
		if slices.ContainsFunc(generations, func(g *composite.Generation) bool { return !g.GetIndex(org.Name).HasReached(org, current.clock) }) {
			lateOrgs[org.Name] = true
		} else if slices.ContainsFunc(generations, func(g *composite.Generation) bool { return g.GetIndex(org.Name).NeedsAuditOfOrg(org.Name) }) {
			hasProgress = true
		}
	}
	return lateOrgs, hasProgress
}

// recordSelfAudit keeps an organization that has passed before from failing because it is late now.
func recordSelfAudit(index *generation.Index, timestamp keyspace.Timestamp, failedOrgs map[string]bool) {
	failedOrgs = maps.Clone(failedOrgs)
	maps.DeleteFunc(failedOrgs, func(org string, _ bool) bool { return !index.NeedsAuditOfOrg(org) })
	index.RecordAudit(timestamp, failedOrgs)
}

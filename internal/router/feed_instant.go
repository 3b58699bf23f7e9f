package router

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// An instant is ahead of every clock by more than a read takes, so that each partition has the request
	// before its clock passes it. The margin grows by instantMarginFactor after a request came late.
	minInstantMargin    = 2 * time.Millisecond
	maxInstantMargin    = 1280 * time.Millisecond
	instantMarginFactor = 4
	maxInstantAttempts  = 6
	// A hold of memberships lasts for the margin, a close and two reads. It expires after that
	// and this long, if the router does not end it.
	membershipHoldTimeout = 400 * time.Millisecond
)

// hasUndeliveredChanges reports whether the page lacks a part of the state that the source last read.
func (f *feedSource) hasUndeliveredChanges() bool { return len(f.buffer) > 0 || f.scanned < f.clock }

// endAtInstant reports whether the page could be extended to hold each organization's state at one
// instant. The feed has only a register's last write, so a page that ended in the past of a
// partition would lack the registers that were written again, while it had later changes of others.
func (p *feedPage) endAtInstant(ctx context.Context) (bool, error) {
	defer p.advanceNext()
	homes, splitSources := p.findSplitSources()
	hasUndeliveredChanges := func() bool { return slices.ContainsFunc(p.sources, (*feedSource).hasUndeliveredChanges) }
	if !hasUndeliveredChanges() {
		// The partitions of an organization had their states together if none has changed since all were read.
		err := forEachSource(ctx, splitSources, func(ctx context.Context, source *feedSource) error {
			return p.readSource(ctx, source, math.MaxUint64, false)
		})
		if err != nil || !hasUndeliveredChanges() {
			return err == nil, err
		}
	}
	return p.findInstant(ctx, homes, hasUndeliveredChanges)
}

// hasPassedHorizon reports whether a source's last read came too late for the horizon.
func (p *feedPage) hasPassedHorizon() bool {
	return slices.ContainsFunc(p.sources, func(source *feedSource) bool { return source.clock > p.horizon })
}

// findInstant repeats readInstant, and reports whether an attempt ended with unchanged memberships and without hasFailed.
func (p *feedPage) findInstant(ctx context.Context, homes []*feedSource, hasFailed func() bool) (bool, error) {
	margin, deadline := minInstantMargin, time.Now().Add(pageTimeout)
	for _, source := range p.sources {
		margin = min(max(margin, source.readDuration*3/2), maxInstantMargin)
	}
	// On a slow link, there is time for only one attempt.
	holdsMemberships := slices.ContainsFunc(homes, func(home *feedSource) bool {
		return home.membershipTimestamp+uint64(3*margin) > home.clock
	})
	for attempt := 0; attempt < maxInstantAttempts && !p.isFull() && time.Now().Before(deadline); attempt++ {
		hasMembershipChanged, err := p.readInstant(ctx, homes, margin, holdsMemberships)
		if err == nil {
			err = p.moveChanges()
		}
		if err != nil || !hasMembershipChanged && !hasFailed() {
			return err == nil, err
		}
		holdsMemberships = holdsMemberships || hasMembershipChanged
		if p.hasPassedHorizon() {
			margin = min(instantMarginFactor*margin, maxInstantMargin)
		}
	}
	return false, nil
}

// findSplitSources returns the home partitions of the selected split organizations, and all their partitions.
func (p *feedPage) findSplitSources() (homes, splitSources []*feedSource) {
	for _, source := range p.sources {
		keys := source.partition.Range
		home, isHome := keys.FindSplitHome()
		if isHome = isHome && p.keys.Contains(home); isHome {
			homes = append(homes, source)
		}
		if isHome || keys.First.DocumentHash != 0 && p.keys.Contains(keys.First) {
			splitSources = append(splitSources, source)
		}
	}
	return homes, splitSources
}

// readInstant moves the horizon to margin beyond every clock, and reads each source as its clock
// reaches it. With skewed clocks those are different moments, so it also reports whether a
// membership in homes changed between a moment before all of them and one after.
func (p *feedPage) readInstant(ctx context.Context, homes []*feedSource, margin time.Duration, holdsMemberships bool) (hasMembershipChanged bool, err error) {
	for _, home := range homes {
		home.membershipBaseline = home.clock
	}
	if holdsMemberships {
		defer func() { err = errors.Join(err, p.holdMemberships(ctx, homes, 0)) }()
		if err := p.holdMemberships(ctx, homes, 3*margin+membershipHoldTimeout); err != nil {
			return false, err
		}
	}
	for _, source := range p.sources {
		p.horizon = max(p.horizon, source.clock+uint64(time.Since(source.readTime)), source.scanned, source.membershipBaseline)
	}
	p.horizon += uint64(margin)
	err = forEachSource(ctx, p.sources, func(ctx context.Context, source *feedSource) error { return p.readAtHorizon(ctx, source, margin) })
	if err != nil {
		return false, err
	}
	var hasChanged atomic.Bool
	err = forEachSource(ctx, homes, func(ctx context.Context, home *feedSource) error {
		reply, err := p.server.readChanges(ctx, home.partition, &pb.ReadChangesRequest{})
		if reply.GetMembershipTimestamp() > home.membershipBaseline {
			hasChanged.Store(true)
		}
		return err
	})
	return hasChanged.Load(), err
}

// readAtHorizon closes the partition unless its writes reach the horizon within margin.
func (p *feedPage) readAtHorizon(ctx context.Context, source *feedSource, margin time.Duration) error {
	source.limit = max(source.limit, p.limit)
	calls, ctx := errgroup.WithContext(ctx)
	hasRead := make(chan struct{})
	calls.Go(func() error {
		defer close(hasRead)
		return p.readSource(ctx, source, p.horizon, false)
	})
	select {
	case <-hasRead:
	case <-time.After(margin):
		calls.Go(func() error { return p.server.closePartition(ctx, source.partition.ID, p.horizon) })
	}
	return calls.Wait()
}

// holdMemberships delays the membership writes of homes by at most duration, or with 0 lets them proceed.
func (p *feedPage) holdMemberships(ctx context.Context, homes []*feedSource, duration time.Duration) error {
	return forEachSource(ctx, homes, func(ctx context.Context, home *feedSource) error {
		reply, err := p.server.appendRecord(ctx, home.partition.ID, &pb.AppendRequest{MembershipHoldNanoseconds: new(int64(duration))})
		home.membershipBaseline = reply.GetTimestamp()
		return err
	})
}

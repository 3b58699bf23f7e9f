package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

// A cut is the whole state of each partition at a moment of its own, such that together they grant
// only access that existed. It relies on no clock.
//
// A split organization's memberships are read before its other partitions. If both change meanwhile,
// nothing tells in which order. The cut then includes the membership writes of that interval that
// take access away, and not those that grant it. A write to a group that is both allowed and denied fails the attempt.
// If all attempts fail so, the organization's membership writes are held for one more.
const (
	maxCutAttempts = 8
	// A cut without such an interval is preferred for this many attempts, or this long.
	exactCutAttempts = 2
	exactCutTimeout  = 100 * time.Millisecond
	// A source that has not reached its end after maxTailReads has more changes than a page is likely to take.
	maxTailReads = 3
	// A hold lasts for minMembershipHold and two attempts. MaxMembershipHold leaves a held write most of its timeout.
	minMembershipHold = 50 * time.Millisecond
	MaxMembershipHold = 3 * time.Second
)

var (
	errNoCut                = errors.New("concurrent writes prevented a cut of the feed")
	errUnorderedMemberships = fmt.Errorf("%w: a membership write can both grant and revoke access", errNoCut)
)

// appendTail reports whether the page could be extended to a cut. The feed has only a register's last write, so
// a page that ended in the past of a partition would lack the registers that were written again, while it
// had later changes of others. Another partition can still commit a change before those of the tail, so they
// get provisional positions, next does not pass them, and the following page repeats them.
func (p *pageBuilder) appendTail(ctx context.Context) (bool, error) {
	if err := p.readCut(ctx); errors.Is(err, errNoCut) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	p.moveChanges()
	p.advanceNext()
	for chain := range p.iterateChains {
		hasMembershipChange := slices.ContainsFunc(chain, func(source *partitionSource) bool { return source.hasSplitMembershipChange })
		for _, source := range chain {
			source.buffer, source.scanned = append(source.buffer, source.revocations...), math.MaxUint64
			if !hasMembershipChange && !source.hasDependentChange {
				source.buffer = nil // The state at next is that of a cut too.
			}
		}
	}
	// If next has not advanced, the positions of this tail could precede those of the previous one.
	if position := p.getResumePosition(); position.Change != position.Complete && p.findFirstChange() != nil {
		return false, nil
	}
	extended := *p
	extended.tailStart = &p.next
	if extended.moveChanges(); extended.findFirstChange() != nil {
		return false, nil
	}
	p.changes, p.delivered = extended.changes, extended.delivered
	return true, nil
}

// readCut reads each source up to its state in a cut. Chains are independent.
func (p *pageBuilder) readCut(ctx context.Context) error {
	chains, ctx := errgroup.WithContext(ctx)
	for chain := range p.iterateChains {
		if len(chain) > 1 || chain[0].hasDependentChange && chain[0].scanned < chain[0].clock || p.snapshotAction == keepSnapshot {
			chains.Go(func() error { return p.retryChain(ctx, chain) })
		}
	}
	return chains.Wait()
}

// iterateChains yields each run of sources that split organizations connect.
func (p *pageBuilder) iterateChains(yield func([]*partitionSource) bool) {
	for sources := p.sources; len(sources) > 0; {
		chain := takeSources(sources, func(source *partitionSource) bool { return source.partition.Range.First.DocumentHash != 0 })
		if sources = sources[len(chain):]; !yield(chain) {
			return
		}
	}
}

// recordDependencies must precede the update of isComplete from reply.
func (f *partitionSource) recordDependencies(reply *pb.ReadChangesResponse) {
	if !f.isComplete {
		f.completeClock = reply.Clock
	}
	f.hasDependentChange = reply.DependentTimestamp > f.completeClock
	if home, isSplit := f.partition.Range.FindSplitHome(); isSplit && !f.hasSplitMembershipChange {
		f.hasSplitMembershipChange = slices.ContainsFunc(reply.Changes, func(change *pb.Change) bool {
			operation := change.Operation
			return (operation.Principal != "" || operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG) && keyspace.GetHomeKey(operation.Org) == home
		})
	}
}

// takeSources returns the first source, and the following ones while isTaken accepts them.
func takeSources(sources []*partitionSource, isTaken func(*partitionSource) bool) []*partitionSource {
	count := 1
	for count < len(sources) && isTaken(sources[count]) {
		count++
	}
	return sources[:count]
}

func (p *pageBuilder) retryChain(ctx context.Context, chain []*partitionSource) error {
	startTime, attemptCount := time.Now(), 0
	for ; attemptCount < maxCutAttempts && time.Since(startTime) < PageTimeout; attemptCount++ {
		isExact, err := p.readChain(ctx, chain)
		prefersExactCut := attemptCount < exactCutAttempts && time.Since(startTime) < exactCutTimeout
		if !errors.Is(err, errUnorderedMemberships) && (err != nil || isExact || !prefersExactCut) {
			return err
		}
	}
	attemptDuration := time.Since(startTime) / time.Duration(max(attemptCount, 1))
	if attemptDuration > MaxMembershipHold {
		return errNoCut
	}
	holdDuration := min(minMembershipHold+2*attemptDuration, MaxMembershipHold)
	err := forEachSource(ctx, chain, func(ctx context.Context, home *partitionSource) error {
		if !home.hasPreventedCut {
			return nil
		}
		_, err := p.reader.AppendRecord(ctx, home.partition.ID, &pb.AppendRequest{MembershipHoldNanoseconds: int64(holdDuration)})
		return err
	})
	if err == nil {
		_, err = p.readChain(ctx, chain)
	}
	return err
}

// readChain reports whether no organization's memberships and documents both changed around its reads.
// The last partition of one organization is the home of the next.
func (p *pageBuilder) readChain(ctx context.Context, chain []*partitionSource) (isExact bool, orderErr error) {
	if _, err := p.readToEnd(ctx, chain[0]); err != nil {
		return false, err
	}
	for isExact = true; len(chain) > 1; {
		home := chain[0]
		parts := takeSources(chain[1:], func(source *partitionSource) bool {
			return source.partition.Range.First.OrgHash == home.partition.Range.Last.OrgHash
		})
		var hasPartChanged atomic.Bool
		err := forEachSource(ctx, parts, func(ctx context.Context, part *partitionSource) error {
			hadErasure := part.hasErasure
			hasChanged, err := p.readToEnd(ctx, part)
			hasPartChanged.CompareAndSwap(false, hasChanged)
			if err == nil && part.hasErasure != hadErasure {
				return errNoCut // The read of home may have preceded its erasure.
			}
			return err
		})
		if err != nil {
			return false, err
		}
		if chain, home.revocations = chain[len(parts):], nil; hasPartChanged.Load() {
			reply, err := p.readRevocations(ctx, home, parts)
			if err != nil {
				return false, err
			}
			if !reply.IsSufficient {
				home.hasPreventedCut, orderErr = true, errUnorderedMemberships
			}
			isExact, home.revocations = isExact && !reply.HasChanged, reply.Revocations
			home.hasSplitMembershipChange = home.hasSplitMembershipChange || reply.HasChanged
		}
	}
	return isExact, orderErr
}

// readToEnd reads the present state of source, and reports whether it differs from that of the previous read.
// With keepSnapshot, a replica keeps that state instead.
func (p *pageBuilder) readToEnd(ctx context.Context, source *partitionSource) (hasChanged bool, err error) {
	if p.snapshotAction == keepSnapshot {
		source.limit, source.buffer = 1, nil
		err := p.readSource(ctx, source, true)
		hasChanged, source.scanned = len(source.buffer) > 0 || source.scanned < source.clock, source.clock
		return hasChanged, err
	}
	previousCount := len(source.buffer)
	for range maxTailReads {
		source.limit = maxReadLimit
		if err := p.readSource(ctx, source, false); err != nil || source.scanned >= source.clock {
			return len(source.buffer) > previousCount, err
		}
	}
	return true, errNoCut
}

func (p *pageBuilder) readRevocations(ctx context.Context, home *partitionSource, parts []*partitionSource) (*pb.ReadRevocationsResponse, error) {
	request := &pb.ReadRevocationsRequest{PartitionId: uint32(home.partition.ID), AfterTimestamp: home.clock, GroupFilters: [][]byte{home.groupFilter}}
	for _, part := range parts {
		request.GroupFilters = append(request.GroupFilters, part.groupFilter)
	}
	reply, err := dispatch.CallAnyReplica(ctx, p.reader.Dispatcher, home.partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.ReadRevocationsResponse, error) {
		return client.ReadRevocations(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	return reply, cmp.Or(home.partition.CheckRange(reply.Range), p.ticket.ReserveBytes(int64(reply.SizeVT())))
}

package feed

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/load/admission"
)

const (
	// A page ends with the change that brings its uncompressed size past maxPageBytes.
	maxPageBytes = 8 << 20
	// A page also ends after this long, for example in a long stretch of other organizations.
	PageTimeout = 2 * time.Second
	// requestTimeout covers about ten successive calls on slow links. An unavailable partition fails its call earlier.
	requestTimeout = 45 * time.Second
	// The first read of a partition asks for its share of the page, or at least this much.
	minReadLimit = 8
	minReadBytes = 32 << 10
	maxReadLimit = 1000
)

// partitionSource is what a page has read from one partition.
type partitionSource struct {
	partition *clustermap.Partition
	// Every change with a timestamp up to scanned is in buffer, in the page or before the page.
	scanned uint64
	buffer  []*pb.Change
	// clock is the partition's clock at the last read.
	clock uint64
	// recoveryNumber is the highest that a read has returned.
	recoveryNumber uint64
	// isComplete means that a read reached the partition's clock. The changes up to there are its
	// whole state at one instant: none is missing for having been superseded later.
	isComplete bool
	// completeClock is the clock of the first such read. hasDependentChange means that a later change is valid only with
	// those that follow it, so the partition may never have had the state at which the page's complete part ends.
	completeClock      uint64
	hasDependentChange bool
	// hasSplitMembershipChange means that the memberships of the organization that continues in the next partition changed after the page's start.
	hasSplitMembershipChange bool
	// hasPreventedCut means that the revocations among those changes were insufficient in an attempt.
	hasPreventedCut bool
	// groupFilter is of the last read.
	groupFilter []byte
	// revocations are the membership writes after clock that must follow the state of a split organization's home partition.
	revocations []*pb.Change
	// hasDeferredChange means that the last read ended before a change of over maxBytes.
	hasDeferredChange bool
	// wasReadEmpty means that the last read found no change.
	wasReadEmpty bool
	// hasErasure means that the partition has erased a split organization, and its home partition has too.
	hasErasure bool
	// limit and maxBytes size the next read. They double with each one.
	limit, maxBytes int
}

// getFrontier returns the least position that the source can still contribute.
func (f *partitionSource) getFrontier() keyspace.Position {
	if len(f.buffer) > 0 {
		return f.getPosition(f.buffer[0])
	}
	// The next change may have the ID of any ancestor.
	return keyspace.Position{Timestamp: keyspace.Timestamp(min(f.scanned, math.MaxUint64-1) + 1)}
}

// getPosition returns the position that a change got when it was written. A split does not alter it.
func (f *partitionSource) getPosition(change *pb.Change) keyspace.Position {
	return keyspace.Position{Timestamp: keyspace.Timestamp(change.Timestamp), Partition: cmp.Or(keyspace.PartitionID(change.AncestorId), f.partition.ID)}
}

// pageBuilder merges the changes of partitions in position order. A change enters the page only once
// no other partition can commit an earlier one. An idle partition is closed for that by appending a
// record, but only while a change waits for it, so polling an idle cluster appends nothing.
type pageBuilder struct {
	reader *Reader
	ticket *admission.Ticket
	org    string
	limit  int
	// keys holds whole organizations. A partition may also have others, which it skips.
	keys keyspace.Range
	// snapshotAction is that of the page's next reads.
	snapshotAction pb.SnapshotAction
	snapshot       snapshotCursor

	sources []*partitionSource
	// horizon is the latest clock that a read of an incomplete source returned. No source is read
	// for the sake of a later change, so the page ends although writes continue.
	horizon   uint64
	changes   []Change
	byteCount int
	// next is the position up to which this page and the earlier ones are complete.
	next keyspace.Position
	// hasPassedChange means that next has moved past a change.
	hasPassedChange bool
	// tailStart, if set, is the last position that is complete although next passes it. Later changes get provisional positions.
	tailStart *keyspace.Position
	// delivered is the position of the last line, or else the after parameter.
	delivered keyspace.FeedPosition
}

func (p *pageBuilder) getResumePosition() keyspace.FeedPosition {
	if p.delivered.Complete == p.next {
		return p.delivered
	}
	return keyspace.FeedPosition{Complete: p.next, Change: p.next}
}

// fill reports whether the page ends with a cut, which is taken during the call or is that of its snapshot.
// No later change has a position up to next or, if the page is not caught up, up to horizon.
func (p *pageBuilder) fill(ctx context.Context, current *clustermap.Map) (caughtUp bool, err error) {
	partitions := current.FindPartitions(p.keys)
	if err := p.reader.checkPosition(ctx, current, partitions, p.delivered.Change); err != nil {
		return false, err
	}
	if p.snapshotAction == keepSnapshot {
		if err := p.openSnapshot(ctx, partitions); err != nil {
			return false, err
		}
	}
	if p.snapshotAction == readSnapshot {
		if caughtUp, err = p.mergeSnapshot(ctx, partitions); p.snapshotAction == readSnapshot {
			// Every partition is closed up to the snapshot's closedTimestamp.
			return caughtUp, err
		}
	}
	p.addSources(partitions)
	if caughtUp, err = p.mergeSources(ctx); caughtUp {
		caughtUp, err = p.appendTail(ctx)
	}
	if err != nil {
		return false, err
	}
	closedTimestamp := uint64(p.next.Timestamp)
	if !caughtUp {
		closedTimestamp = max(closedTimestamp, p.horizon)
	}
	return caughtUp, p.closeUpTo(ctx, closedTimestamp)
}

func (p *pageBuilder) closeUpTo(ctx context.Context, closedTimestamp uint64) error {
	return forEachSource(ctx, p.sources, func(ctx context.Context, source *partitionSource) error {
		if source.clock >= closedTimestamp {
			return nil
		}
		return p.reader.closePartition(ctx, source.partition.ID, closedTimestamp)
	})
}

func (p *pageBuilder) addSources(partitions []*clustermap.Partition) {
	for _, partition := range partitions {
		source := &partitionSource{partition: partition, scanned: uint64(p.next.Timestamp),
			limit: max(p.limit/len(partitions), minReadLimit), maxBytes: max(maxPageBytes/2/len(partitions), minReadBytes)}
		// An ancestor's ID is below the partition's own, so readSource may drop one change.
		if partition.ID > p.next.Partition && source.scanned > 0 {
			source.scanned--
		}
		p.sources = append(p.sources, source)
	}
}

// mergeSources reports whether the page reaches every write that was acknowledged before the call.
// Changes beyond the horizon may remain in the buffers.
func (p *pageBuilder) mergeSources(ctx context.Context) (hasReachedEnd bool, err error) {
	defer p.advanceNext()
	for after, deadline := p.next, time.Now().Add(PageTimeout); err == nil; {
		p.moveChanges()
		first := p.findFirstChange()
		if first != nil && first.buffer[0].Timestamp > p.horizon {
			first = nil
		}
		blockers := p.findBlockers(first)
		if first == nil && len(blockers) == 0 {
			return true, nil
		}
		// A page that holds a change waits until it can deliver one, or the next page would be the same.
		p.advanceNext()
		if hasAdvanced := p.hasPassedChange || first == nil && p.next != after; p.isFull() || hasAdvanced && time.Now().After(deadline) {
			return false, nil
		}
		if first == nil {
			blockers = preferNonEmptySources(blockers)
		}
		err = p.readSources(ctx, p.addUnclosedSources(blockers))
	}
	return false, err
}

// preferNonEmptySources omits the sources with wasReadEmpty, unless that leaves none. They may have scanned beyond the page's end already.
func preferNonEmptySources(sources []*partitionSource) []*partitionSource {
	if preferred := slices.DeleteFunc(slices.Clone(sources), func(source *partitionSource) bool { return source.wasReadEmpty }); len(preferred) > 0 {
		return preferred
	}
	return sources
}

// addUnclosedSources lets all partitions be closed in one round trip, once one of blockers must be.
func (p *pageBuilder) addUnclosedSources(blockers []*partitionSource) []*partitionSource {
	if !slices.ContainsFunc(blockers, p.isUnclosed) {
		return blockers
	}
	return slices.DeleteFunc(slices.Clone(p.sources), func(source *partitionSource) bool { return !p.isUnclosed(source) && !slices.Contains(blockers, source) })
}

func (p *pageBuilder) isUnclosed(source *partitionSource) bool {
	return source.isComplete && source.scanned < p.horizon && source.clock < p.horizon
}

// moveChanges fills the page with the buffered changes that no source can precede.
func (p *pageBuilder) moveChanges() {
	for first := p.findFirstChange(); first != nil && !p.isFull() && len(p.findBlockers(first)) == 0; first = p.findFirstChange() {
		p.moveChange(first)
	}
}

func (p *pageBuilder) isFull() bool { return len(p.changes) >= p.limit || p.byteCount >= maxPageBytes }

// findFirstChange returns the source of the earliest buffered change, or nil.
func (p *pageBuilder) findFirstChange() (first *partitionSource) {
	for _, source := range p.sources {
		if len(source.buffer) > 0 && (first == nil || source.getFrontier().Compare(first.getFrontier()) < 0) {
			first = source
		}
	}
	return first
}

// findBlockers returns the sources that may have a change before that of first. If first is nil,
// it returns those that are not complete.
func (p *pageBuilder) findBlockers(first *partitionSource) (blockers []*partitionSource) {
	for _, source := range p.sources {
		if first == nil && !source.isComplete || first != nil && source.getFrontier().Compare(first.getFrontier()) < 0 {
			blockers = append(blockers, source)
		}
	}
	return blockers
}

func (p *pageBuilder) moveChange(source *partitionSource) {
	operation := source.buffer[0].Operation
	p.next, p.hasPassedChange, source.buffer = source.getFrontier(), true, source.buffer[1:]
	p.delivered = keyspace.FeedPosition{Complete: p.next, Change: p.next}
	if p.tailStart != nil && p.next.Compare(*p.tailStart) > 0 {
		p.delivered.Complete = *p.tailStart
	}
	p.changes = append(p.changes, Change{operation, p.delivered})
	p.byteCount += operation.SizeVT() - len(operation.Content.GetText()) + int(operation.Content.GetTextBytes())
}

// advanceNext skips the stretch in which no source has a change.
func (p *pageBuilder) advanceNext() {
	skipped := keyspace.Position{Timestamp: math.MaxUint64, Partition: math.MaxUint32}
	for _, source := range p.sources {
		skipped.Timestamp = min(skipped.Timestamp, source.getFrontier().Timestamp-1)
	}
	if skipped.Compare(p.next) > 0 {
		p.next = skipped
	}
}

func forEachSource(ctx context.Context, sources []*partitionSource, call func(context.Context, *partitionSource) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, source := range sources {
		calls.Go(func() error { return call(ctx, source) })
	}
	return calls.Wait()
}

// readSources refills the empty buffers of sources. Only the earliest of them returns a large change, so
// a page does not hold one for every partition.
func (p *pageBuilder) readSources(ctx context.Context, sources []*partitionSource) error {
	earliest := slices.MinFunc(sources, func(a, b *partitionSource) int { return a.getFrontier().Compare(b.getFrontier()) })
	sources = slices.DeleteFunc(sources, func(source *partitionSource) bool { return source.hasDeferredChange && source != earliest })
	incomplete := slices.DeleteFunc(slices.Clone(sources), func(source *partitionSource) bool { return source.isComplete })
	err := forEachSource(ctx, sources, func(ctx context.Context, source *partitionSource) error {
		if p.isUnclosed(source) {
			if err := p.reader.closePartition(ctx, source.partition.ID, p.horizon); err != nil {
				return err
			}
		}
		return p.readSource(ctx, source, source != earliest)
	})
	for _, source := range incomplete {
		p.horizon = max(p.horizon, source.clock)
	}
	return err
}

// readSource extends the buffer of source.
func (p *pageBuilder) readSource(ctx context.Context, source *partitionSource, defersLargeChange bool) error {
	request := &pb.ReadChangesRequest{Org: p.org, Range: p.keys.Encode(), Limit: uint32(source.limit), MaxBytes: uint32(source.maxBytes), SnapshotAction: p.snapshotAction, SnapshotId: p.snapshot.id,
		FirstTimestamp: source.scanned + 1, LastTimestamp: math.MaxUint64, DefersLargeChange: defersLargeChange}
	reply, err := p.reader.ReadPartition(ctx, source.partition, request)
	if err := cmp.Or(err, p.ticket.ReserveBytes(int64(reply.SizeVT()))); err != nil {
		return err
	}
	if request.Limit > 0 && reply.ScannedTimestamp <= source.scanned && source.scanned < reply.Clock && !reply.HasDeferredChange {
		return apierror.New(apierror.Unavailable, "partition %d scanned no changes after timestamp %d", source.partition.ID, source.scanned)
	}
	source.buffer, source.clock, source.scanned = append(source.buffer, reply.Changes...), reply.Clock, max(source.scanned, reply.ScannedTimestamp)
	if len(source.buffer) > 0 && source.getFrontier().Compare(p.next) <= 0 {
		source.buffer = source.buffer[1:]
	}
	source.recordDependencies(reply)
	source.wasReadEmpty = len(reply.Changes) == 0 && !reply.HasDeferredChange
	source.recoveryNumber = max(source.recoveryNumber, reply.RecoveryNumber)
	source.isComplete, source.hasDeferredChange = source.isComplete || source.scanned >= source.clock, reply.HasDeferredChange
	if source.groupFilter = reply.GroupFilter; source.isComplete && p.snapshotAction == readSnapshot {
		source.scanned = math.MaxUint64
	}
	source.limit, source.maxBytes = min(2*source.limit, maxReadLimit), min(2*source.maxBytes, maxPageBytes/2)
	return p.completeErasure(ctx, source, reply.ErasedOrg)
}

// completeErasure finishes the erasure of org, unless that is "". source omits the organization's writes already, but only
// the home partition has the change that replaces them, and the request may have failed before it.
func (p *pageBuilder) completeErasure(ctx context.Context, source *partitionSource, org string) error {
	if org == "" || source.hasErasure || !p.keys.Contains(keyspace.GetHomeKey(org)) {
		return nil
	}
	err := p.reader.CompleteErasure(ctx, org)
	source.hasErasure = err == nil
	return err
}

package router

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

const (
	// A page ends with the change that brings its uncompressed size past maxPageBytes.
	maxPageBytes = 8 << 20
	// A page also ends after this long, for example in a long stretch of other organizations.
	pageTimeout = 2 * time.Second
	// feedRequestTimeout covers about ten successive calls on slow links. An unavailable partition fails its call earlier.
	feedRequestTimeout = 45 * time.Second
	// The first read of a partition asks for its share of the page, or at least this much.
	minReadLimit = 8
	minReadBytes = 32 << 10
)

type changesResponseJSON struct {
	Changes   []lineJSON `json:"changes"`
	Next      string     `json:"next"`
	CaughtUp  bool       `json:"caught_up"`
	Latest    string     `json:"latest"`
	HistoryID string     `json:"history_id"`
	Snapshot  string     `json:"snapshot,omitzero"`
}

func (s *server) handleChanges(ctx context.Context, x *exchange) (_ response, err error) {
	request := feedPage{server: s, ticket: x.ticket, keys: keyspace.FullRange}
	if request.org, err = x.getQueryIdentifier("org"); err != nil {
		return response{}, err
	}
	if request.limit, err = x.getQueryLimit(); err != nil {
		return response{}, err
	}
	after, afterHistoryID, hasHistoryID := strings.Cut(x.query.Get("after"), ".")
	if after != "" {
		position, err := keyspace.ParseFeedPosition(after)
		if err != nil {
			return response{}, newInvalidError("after: %v", err)
		}
		request.next, request.delivered = position.Complete, position
	}
	if err := request.parseSnapshot(x.query.Get("snapshot")); err != nil {
		return response{}, err
	}
	switch hasShard := x.query.Has("shard"); {
	case hasShard && request.org != "":
		return response{}, newInvalidError("shard and org exclude each other")
	case hasShard:
		if request.keys, err = parseShard(x.query.Get("shard")); err != nil {
			return response{}, err
		}
	case request.org != "":
		request.keys = keyspace.GetOrgRange(request.org)
	}
	ctx, cancel := context.WithTimeout(ctx, feedRequestTimeout)
	defer cancel()
	return followSplits(ctx, s, request.keys, func(current *clustermap.Map) (response, error) {
		page, historyID := request, formatHistoryID(current)
		if hasHistoryID && afterHistoryID != historyID {
			return response{}, newInvalidError("after has the history_id %.40q, expected %s: it is from another cluster or from before a recovery; read from the beginning, as with a full export",
				afterHistoryID, historyID)
		}
		caughtUp, err := page.fill(ctx, current)
		if err == nil {
			err = page.checkRecoveryNumbers(ctx, current)
		}
		body := &changesResponseJSON{Changes: page.changes, Next: formatResumePosition(page.getResumePosition(), historyID), CaughtUp: caughtUp, HistoryID: historyID}
		if body.Latest = body.Next; !caughtUp {
			body.Snapshot = page.formatSnapshot()
			latest := keyspace.Position{Timestamp: keyspace.Timestamp(page.horizon), Partition: math.MaxUint32}
			body.Latest = max(body.Next, formatResumePosition(keyspace.FeedPosition{Complete: latest, Change: latest}, historyID))
		}
		return response{body: body, isStreamed: true}, err
	})
}

// getQueryLimit returns maxPageLimit if the parameter is absent.
func (x *exchange) getQueryLimit() (int, error) {
	if !x.query.Has("limit") {
		return maxPageLimit, nil
	}
	// A malformed number parses as 0 or an extreme, which validateLimit rejects.
	limit, _ := strconv.ParseInt(x.query.Get("limit"), 10, 64)
	return int(limit), validateLimit(limit)
}

// feedSource is what a page has read from one partition.
type feedSource struct {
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
func (f *feedSource) getFrontier() keyspace.Position {
	if len(f.buffer) > 0 {
		return f.getPosition(f.buffer[0])
	}
	// The next change may have the ID of any ancestor.
	return keyspace.Position{Timestamp: keyspace.Timestamp(min(f.scanned, math.MaxUint64-1) + 1)}
}

// getPosition returns the position that a change got when it was written. A split does not alter it.
func (f *feedSource) getPosition(change *pb.Change) keyspace.Position {
	return keyspace.Position{Timestamp: keyspace.Timestamp(change.Timestamp), Partition: cmp.Or(keyspace.PartitionID(change.AncestorId), f.partition.ID)}
}

// feedPage merges the changes of partitions in position order. A change enters the page only once
// no other partition can commit an earlier one. An idle partition is closed for that by appending a
// record, but only while a change waits for it, so polling an idle cluster appends nothing.
type feedPage struct {
	server *server
	ticket *admission.Ticket
	org    string
	limit  int
	// keys holds whole organizations. A partition may also have others, which the page skips.
	keys keyspace.Range
	// snapshotAction is that of the page's next reads.
	snapshotAction pb.SnapshotAction
	snapshot       snapshotCursor

	sources []*feedSource
	// horizon is the latest clock that a read of an incomplete source returned. No source is read
	// for the sake of a later change, so the page ends although writes continue.
	horizon   uint64
	changes   []lineJSON
	byteCount int
	// next is the position up to which this page and the earlier ones are complete.
	next keyspace.Position
	// hasPassedChange means that next has moved past a change, whether or not keys selects it.
	hasPassedChange bool
	// tailStart, if set, is the last position that is complete although next passes it. Later changes get provisional positions.
	tailStart *keyspace.Position
	// delivered is the position of the last line, or else the after parameter.
	delivered keyspace.FeedPosition
}

func (p *feedPage) getResumePosition() keyspace.FeedPosition {
	if p.delivered.Complete == p.next {
		return p.delivered
	}
	return keyspace.FeedPosition{Complete: p.next, Change: p.next}
}

// fill reports whether the page ends with a cut, which is taken during the call or is that of its snapshot.
// No later change has a position up to next or, if the page is not caught up, up to horizon.
func (p *feedPage) fill(ctx context.Context, current *clustermap.Map) (caughtUp bool, err error) {
	partitions := current.FindPartitions(p.keys)
	if err := p.server.checkFeedPosition(ctx, current, partitions, p.delivered.Change); err != nil {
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

func (p *feedPage) closeUpTo(ctx context.Context, closedTimestamp uint64) error {
	return forEachSource(ctx, p.sources, func(ctx context.Context, source *feedSource) error {
		if source.clock >= closedTimestamp {
			return nil
		}
		return p.server.closePartition(ctx, source.partition.ID, closedTimestamp)
	})
}

func (p *feedPage) addSources(partitions []*clustermap.Partition) {
	for _, partition := range partitions {
		source := &feedSource{partition: partition, scanned: uint64(p.next.Timestamp),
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
func (p *feedPage) mergeSources(ctx context.Context) (hasReachedEnd bool, err error) {
	defer p.advanceNext()
	for after, deadline := p.next, time.Now().Add(pageTimeout); err == nil; {
		if err := p.moveChanges(); err != nil {
			return false, err
		}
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
func preferNonEmptySources(sources []*feedSource) []*feedSource {
	if preferred := slices.DeleteFunc(slices.Clone(sources), func(source *feedSource) bool { return source.wasReadEmpty }); len(preferred) > 0 {
		return preferred
	}
	return sources
}

// addUnclosedSources lets all partitions be closed in one round trip, once one of blockers must be.
func (p *feedPage) addUnclosedSources(blockers []*feedSource) []*feedSource {
	if !slices.ContainsFunc(blockers, p.isUnclosed) {
		return blockers
	}
	return slices.DeleteFunc(slices.Clone(p.sources), func(source *feedSource) bool { return !p.isUnclosed(source) && !slices.Contains(blockers, source) })
}

func (p *feedPage) isUnclosed(source *feedSource) bool {
	return source.isComplete && source.scanned < p.horizon && source.clock < p.horizon
}

// moveChanges fills the page with the buffered changes that no source can precede.
func (p *feedPage) moveChanges() error {
	for first := p.findFirstChange(); first != nil && !p.isFull() && len(p.findBlockers(first)) == 0; first = p.findFirstChange() {
		if err := p.moveChange(first); err != nil {
			return err
		}
	}
	return nil
}

func (p *feedPage) isFull() bool { return len(p.changes) >= p.limit || p.byteCount >= maxPageBytes }

// findFirstChange returns the source of the earliest buffered change, or nil.
func (p *feedPage) findFirstChange() (first *feedSource) {
	for _, source := range p.sources {
		if len(source.buffer) > 0 && (first == nil || source.getFrontier().Compare(first.getFrontier()) < 0) {
			first = source
		}
	}
	return first
}

// findBlockers returns the sources that may have a change before that of first. If first is nil,
// it returns those that are not complete.
func (p *feedPage) findBlockers(first *feedSource) (blockers []*feedSource) {
	for _, source := range p.sources {
		if first == nil && !source.isComplete || first != nil && source.getFrontier().Compare(first.getFrontier()) < 0 {
			blockers = append(blockers, source)
		}
	}
	return blockers
}

func (p *feedPage) moveChange(source *feedSource) error {
	operation := source.buffer[0].Operation
	p.next, p.hasPassedChange, source.buffer = source.getFrontier(), true, source.buffer[1:]
	if !p.keys.Contains(keyspace.GetHomeKey(operation.Org)) {
		return nil
	}
	line, err := formatLine(operation)
	if err != nil {
		return err
	}
	p.delivered = keyspace.FeedPosition{Complete: p.next, Change: p.next}
	if p.tailStart != nil && p.next.Compare(*p.tailStart) > 0 {
		p.delivered.Complete = *p.tailStart
	}
	line.Position = new(p.delivered.String())
	p.changes = append(p.changes, line)
	p.byteCount += measureUncompressedBytes(operation)
	return nil
}

// advanceNext skips the stretch in which no source has a change.
func (p *feedPage) advanceNext() {
	skipped := keyspace.Position{Timestamp: math.MaxUint64, Partition: math.MaxUint32}
	for _, source := range p.sources {
		skipped.Timestamp = min(skipped.Timestamp, source.getFrontier().Timestamp-1)
	}
	if skipped.Compare(p.next) > 0 {
		p.next = skipped
	}
}

func forEachSource(ctx context.Context, sources []*feedSource, call func(context.Context, *feedSource) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, source := range sources {
		calls.Go(func() error { return call(ctx, source) })
	}
	return calls.Wait()
}

// readSources refills the empty buffers of sources. Only the earliest of them returns a large change, so
// a page does not hold one for every partition.
func (p *feedPage) readSources(ctx context.Context, sources []*feedSource) error {
	earliest := slices.MinFunc(sources, func(a, b *feedSource) int { return a.getFrontier().Compare(b.getFrontier()) })
	sources = slices.DeleteFunc(sources, func(source *feedSource) bool { return source.hasDeferredChange && source != earliest })
	incomplete := slices.DeleteFunc(slices.Clone(sources), func(source *feedSource) bool { return source.isComplete })
	err := forEachSource(ctx, sources, func(ctx context.Context, source *feedSource) error {
		if p.isUnclosed(source) {
			if err := p.server.closePartition(ctx, source.partition.ID, p.horizon); err != nil {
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
func (p *feedPage) readSource(ctx context.Context, source *feedSource, defersLargeChange bool) error {
	request := &pb.ReadChangesRequest{Org: p.org, Limit: uint32(source.limit), MaxBytes: uint32(source.maxBytes), SnapshotAction: p.snapshotAction, SnapshotId: p.snapshot.id,
		FirstTimestamp: source.scanned + 1, LastTimestamp: math.MaxUint64, DefersLargeChange: defersLargeChange}
	readChanges := p.server.readChanges
	if p.snapshotAction == readSnapshot {
		readChanges = p.readKeptChanges
	}
	reply, err := readChanges(ctx, source.partition, request)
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
	source.limit, source.maxBytes = min(2*source.limit, maxPageLimit), min(2*source.maxBytes, maxPageBytes/2)
	return p.completeErasure(ctx, source, reply.ErasedOrg)
}

// completeErasure finishes the erasure of org, unless that is "". source omits the organization's writes already, but only
// the home partition has the change that replaces them, and the request may have failed before it.
func (p *feedPage) completeErasure(ctx context.Context, source *feedSource, org string) error {
	if org == "" || source.hasErasure || !p.keys.Contains(keyspace.GetHomeKey(org)) {
		return nil
	}
	isErased, err := p.server.fetchErasure(ctx, org)
	if err == nil && !isErased {
		_, err = p.server.eraseOrg(ctx, org)
	}
	source.hasErasure = err == nil
	return err
}

func (s *server) readChanges(ctx context.Context, partition *clustermap.Partition, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	request.PartitionId = uint32(partition.ID)
	reply, err := dispatch.CallAnyReplica(ctx, s.dispatcher, partition.ID, func(ctx context.Context, client pb.DataClient) (*pb.ReadChangesResponse, error) {
		return client.ReadChanges(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	return reply, coordinator.CheckRange(partition, reply.Range)
}

// closePartition makes every later change of the partition have a greater timestamp.
func (s *server) closePartition(ctx context.Context, id keyspace.PartitionID, timestamp uint64) error {
	return s.appendRecord(ctx, id, &pb.AppendRequest{CloseTimestamp: timestamp})
}

func (s *server) appendRecord(ctx context.Context, id keyspace.PartitionID, request *pb.AppendRequest) error {
	request.PartitionId = uint32(id)
	_, err := dispatch.CallLeader(ctx, s.dispatcher, id, transport.InteractiveTraffic, func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
		return client.Append(ctx, request)
	})
	return err
}

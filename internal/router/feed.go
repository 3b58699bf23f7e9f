package router

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

const (
	// A page ends with the change that brings its uncompressed size past maxPageBytes.
	maxPageBytes = 8 << 20
	// A page also ends after this long, for example in a long stretch of other organizations.
	pageTimeout = 2 * time.Second
	// The first read of a partition asks for its share of the page, or at least this much.
	minReadLimit = 8
	minReadBytes = 32 << 10
)

type changesResponseJSON struct {
	Changes  []lineJSON `json:"changes"`
	Next     string     `json:"next"`
	CaughtUp bool       `json:"caught_up"`
	Latest   string     `json:"latest"`
}

func (s *server) handleChanges(ctx context.Context, x *exchange) (_ response, err error) {
	request := feedPage{server: s, keys: keyspace.FullRange}
	if request.org, err = x.getQueryIdentifier("org"); err != nil {
		return response{}, err
	}
	if request.limit, err = x.getQueryLimit(); err != nil {
		return response{}, err
	}
	if after := x.query.Get("after"); after != "" {
		if request.next, err = keyspace.ParsePosition(after); err != nil {
			return response{}, newInvalidError("after: %v", err)
		}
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
	return followSplits(ctx, s, request.keys, func(current *clustermap.Map) (response, error) {
		page := request
		caughtUp, err := page.fill(ctx, current.FindPartitions(request.keys))
		latest := keyspace.Position{Timestamp: keyspace.Timestamp(page.horizon), Partition: math.MaxUint32}
		return response{body: &changesResponseJSON{page.changes, page.next.String(), caughtUp, latest.String()}, isStreamed: true}, err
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
	// isComplete means that a read reached the partition's clock. The changes up to there are its
	// whole state at one instant: none is missing for having been superseded later.
	isComplete bool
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
	org    string
	limit  int
	// keys holds whole organizations. A partition may also have others, which the page skips.
	keys keyspace.Range

	sources []*feedSource
	// horizon is the latest clock that a read of an incomplete source returned. Complete sources
	// are read only up to it, so the page ends although writes continue.
	horizon   uint64
	changes   []lineJSON
	byteCount int
	// next is the position up to which this page and the earlier ones are complete.
	next keyspace.Position
}

// fill reports whether the page reaches every write that was acknowledged before the call.
func (p *feedPage) fill(ctx context.Context, partitions []*clustermap.Partition) (caughtUp bool, err error) {
	for _, partition := range partitions {
		source := &feedSource{partition: partition, scanned: uint64(p.next.Timestamp),
			limit: max(p.limit/len(partitions), minReadLimit), maxBytes: max(maxPageBytes/2/len(partitions), minReadBytes)}
		// An ancestor's ID is below the partition's own, so readSource may drop one change.
		if partition.ID > p.next.Partition && source.scanned > 0 {
			source.scanned--
		}
		p.sources = append(p.sources, source)
	}
	deadline := time.Now().Add(pageTimeout)
	for !p.isFull() {
		first := p.findFirstChange()
		blockers := p.findBlockers(first)
		if len(blockers) > 0 {
			if time.Now().After(deadline) {
				break
			}
			err = p.readSources(ctx, blockers)
		} else if first != nil {
			err = p.moveChange(first)
		} else {
			break
		}
		if err != nil {
			return false, err
		}
	}
	p.advanceNext()
	return p.findFirstChange() == nil && len(p.findBlockers(nil)) == 0, nil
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
	p.next, source.buffer = source.getFrontier(), source.buffer[1:]
	if !p.keys.Contains(keyspace.GetHomeKey(operation.Org)) {
		return nil
	}
	line, err := formatLine(operation)
	if err != nil {
		return err
	}
	line.Position = new(p.next.String())
	p.changes = append(p.changes, line)
	p.byteCount += operation.SizeVT() - len(operation.Content.GetText()) + int(operation.Content.GetTextBytes())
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

func (p *feedPage) readSources(ctx context.Context, sources []*feedSource) error {
	horizons := make([]uint64, len(sources))
	reads, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		reads.Go(func() error {
			wasComplete := source.isComplete
			err := p.readSource(ctx, source)
			if !wasComplete {
				horizons[i] = source.clock
			}
			return err
		})
	}
	err := reads.Wait()
	for _, horizon := range horizons {
		p.horizon = max(p.horizon, horizon)
	}
	return err
}

// readSource refills the empty buffer of source.
func (p *feedPage) readSource(ctx context.Context, source *feedSource) error {
	id := source.partition.ID
	request := &pb.ReadChangesRequest{PartitionId: uint32(id), Org: p.org, Limit: uint32(source.limit), MaxBytes: uint32(source.maxBytes),
		FirstTimestamp: uint64(source.getFrontier().Timestamp), LastTimestamp: math.MaxUint64}
	if source.isComplete {
		request.LastTimestamp = p.horizon
		if source.clock < p.horizon {
			if err := p.server.closePartition(ctx, id, p.horizon); err != nil {
				return err
			}
		}
	}
	reply, err := dispatch.CallAnyReplica(ctx, p.server.dispatcher, id, func(ctx context.Context, client pb.DataClient) (*pb.ReadChangesResponse, error) {
		return client.ReadChanges(ctx, request)
	})
	if err != nil {
		return err
	}
	if reply.ScannedTimestamp <= source.scanned && source.scanned < min(reply.Clock, request.LastTimestamp) {
		return apierror.New(apierror.Unavailable, "partition %d scanned no changes after timestamp %d", id, source.scanned)
	}
	source.buffer, source.clock, source.scanned = reply.Changes, reply.Clock, max(source.scanned, reply.ScannedTimestamp)
	if len(source.buffer) > 0 && source.getFrontier().Compare(p.next) <= 0 {
		source.buffer = source.buffer[1:]
	}
	source.isComplete = source.isComplete || source.scanned >= source.clock
	source.limit, source.maxBytes = min(2*source.limit, maxPageLimit), min(2*source.maxBytes, maxPageBytes/2)
	return coordinator.CheckRange(source.partition, reply.Range)
}

// closePartition makes every later change of the partition have a greater timestamp.
func (s *server) closePartition(ctx context.Context, id keyspace.PartitionID, timestamp uint64) error {
	request := &pb.AppendRequest{PartitionId: uint32(id), CloseTimestamp: timestamp}
	_, err := dispatch.CallLeader(ctx, s.dispatcher, id, transport.InteractiveTraffic, func(ctx context.Context, client pb.DataClient) (*pb.AppendResponse, error) {
		return client.Append(ctx, request)
	})
	return err
}

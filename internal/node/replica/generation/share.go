package generation

import (
	"bytes"
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

// A bulk load is indexed once: the leader keeps the segments of its recent large rounds, and a
// follower copies them. Like the bulk scan, this only saves work. The follower's catalog decides
// which of the copied documents count, and its round indexes whatever is still missing.
const (
	// A task is bulk from minBulkTaskBytes in minBulkTaskDocuments, or from alwaysBulkDocuments.
	// Below that, indexing costs no more than a request.
	minBulkTaskBytes     = 64 << 10
	minBulkTaskDocuments = 8
	alwaysBulkDocuments  = 64
	// minSharedDocuments is lower, because a follower's round can cover several of the leader's.
	minSharedDocuments = 4

	sharedRetention = 5 * time.Second
	maxSharedBytes  = 64 << 20
	// The leader waits up to leaderRoundWait for its own round. A follower gives up after roundCopyTimeout.
	leaderRoundWait  = time.Second
	roundCopyTimeout = 1500 * time.Millisecond
	// For a load that nobody searches, both wait loadWaitFactor times as long. Indexing it again would slow down busy nodes further.
	loadWaitFactor    = 4
	clockPollInterval = time.Millisecond
)

func (t task) isBulk() bool {
	return t.textCount >= alwaysBulkDocuments || t.textCount >= minBulkTaskDocuments && t.bytes >= minBulkTaskBytes
}

// timestampRange is inclusive.
type timestampRange struct{ first, last keyspace.Timestamp }

var emptyTimestampRange = timestampRange{first: math.MaxUint64}

func (r timestampRange) extend(timestamp keyspace.Timestamp) timestampRange {
	return timestampRange{min(r.first, timestamp), max(r.last, timestamp)}
}

func getTextTimestamps(source *segment.Segment) timestampRange {
	timestamps := emptyTimestampRange
	for i := range source.GetDocumentCount() {
		timestamps = timestamps.extend(keyspace.Timestamp(source.GetTextTimestamp(i)))
	}
	return timestamps
}

type recentSegment struct {
	ownedSegment
	timestamps timestampRange
	createdAt  time.Time
}

// recentSegments holds the shared segments of all generations of a node, oldest first.
type recentSegments struct {
	mutex    sync.Mutex
	segments []recentSegment
	bytes    int
}

func (q *recentSegments) addSegment(added recentSegment) {
	q.mutex.Lock()
	q.segments, q.bytes = append(q.segments, added), q.bytes+added.segment.GetSize()
	q.mutex.Unlock()
	q.dropOldSegments()
}

func (q *recentSegments) dropOldSegments() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.segments) > 0 && (q.bytes > maxSharedBytes || time.Since(q.segments[0].createdAt) > sharedRetention) {
		q.bytes -= q.segments[0].segment.GetSize()
		q.segments[0], q.segments = recentSegment{}, q.segments[1:]
	}
}

func (q *recentSegments) findSegments(o *orgIndex, timestamps timestampRange) (entries []segment.Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, candidate := range q.segments {
		if candidate.orgIndex == o && candidate.timestamps.first <= timestamps.last && candidate.timestamps.last >= timestamps.first {
			entries = append(entries, segment.Entry{Org: o.org.Name, Segment: candidate.segment})
		}
	}
	return entries
}

func (ix *Index) isLeaderOfPeers() bool {
	self, leader, voters := ix.peers.GetNodes()
	return self == leader && len(voters) > 1
}

// limitRoundWait returns a context that ends after timeout. It renews timeout while the round is that of a load that nobody searches.
func (o *orgIndex) limitRoundWait(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, loadWaitFactor*timeout)
	go func() {
		defer cancel()
		for ctxtime.TrySleep(ctx, timeout) && o.isInUnsearchedLoadRound() {
		}
	}()
	return ctx, cancel
}

// shareSegment must precede the publication of built, which is what a waiting follower waits for.
func (o *orgIndex) shareSegment(built *segment.Segment) {
	if built.GetDocumentCount() >= minSharedDocuments && o.owner.isLeaderOfPeers() {
		o.owner.indexer.recentSegments.addSegment(recentSegment{ownedSegment{o, built}, getTextTimestamps(built), time.Now()})
	}
}

// waitForClock returns once the catalog has every text up to timestamp, or ctx ends. The replicas of
// a partition are seldom more than one record apart.
func (ix *Index) waitForClock(ctx context.Context, timestamp keyspace.Timestamp) {
	for keyspace.Timestamp(ix.clock.Load()) < timestamp && ctx.Err() == nil {
		time.Sleep(clockPollInterval)
	}
}

// sendRound sends the recent segments that have texts of the requested interval.
func (ix *Index) sendRound(ctx context.Context, request *pb.RoundInterval, response io.Writer) error {
	start := time.Now()
	clockCtx, cancel := context.WithTimeout(ctx, leaderRoundWait)
	defer cancel()
	timestamps := timestampRange{keyspace.Timestamp(request.FirstTimestamp), keyspace.Timestamp(request.LastTimestamp)}
	ix.waitForClock(clockCtx, timestamps.last)
	org := ix.catalog.GetOrg(request.Org)
	if org == nil {
		return nil
	}
	o := ix.getOrgIndex(org)
	ctx, cancel = o.limitRoundWait(ctx, leaderRoundWait-time.Since(start))
	defer cancel()
	ix.WaitForWatermark(ctx, org, timestamps.last)
	return segment.WriteFile(response, ix.indexer.recentSegments.findSegments(o, timestamps))
}

// startCopy reports whether it has taken over tasks, to copy their documents from the leader first.
func (r *round) startCopy(tasks []task) bool {
	ix := r.orgIndex.owner
	if !tasks[0].isBulk() || tasks[0].isAwaited || r.orgIndex.isScanPending {
		return false
	}
	self, leader, _ := ix.peers.GetNodes()
	if leader == 0 || leader == self {
		return false
	}
	// The wait occupies no worker. An organization has one round, which bounds these goroutines.
	ix.running.Go(func() {
		if err := r.copyFromLeader(leader, tasks); err != nil {
			ix.indexer.Logger.Debug("cannot copy a round", "directory", ix.files.directory, "node", leader, "error", err)
		}
		ix.submitJob(job{class: roundClass, flow: r.orgIndex.org.Name, run: func() { r.runTasks(tasks) }})
	})
	return true
}

// copyFromLeader adds the leader's segments to the index, and removes their documents from tasks.
func (r *round) copyFromLeader(leader NodeID, tasks []task) error {
	o, ix := r.orgIndex, r.orgIndex.owner
	timestamps := emptyTimestampRange
	for _, planned := range tasks {
		for _, ordinal := range planned.ordinals {
			if timestamp := r.view.GetDocument(ordinal).TextTimestamp; timestamp != 0 {
				timestamps = timestamps.extend(timestamp)
			}
		}
	}
	ctx, cancel := o.limitRoundWait(ix.context, roundCopyTimeout)
	defer cancel()
	var data bytes.Buffer
	request := &pb.CopySegmentsRequest{Round: &pb.RoundInterval{
		Org: o.org.Name, FirstTimestamp: uint64(timestamps.first), LastTimestamp: uint64(timestamps.last),
	}}
	err := ix.bulk.DownloadSegments(ctx, leader, request, func(input io.Reader) error {
		_, err := data.ReadFrom(input)
		return err
	})
	if err != nil || data.Len() == 0 {
		return err
	}
	entries, err := segment.ParseFile(bytes.Clone(data.Bytes())) // The segments would retain the spare capacity.
	adopted := map[catalog.Ordinal]bool{}
	for _, entry := range entries {
		ix.waitForClock(ctx, getTextTimestamps(entry.Segment).last)
		o.subtractCopiedText(r.adoptSegment(entry.Segment, adopted))
	}
	for i := range tasks {
		planned := &tasks[i]
		planned.ordinals = slices.DeleteFunc(planned.ordinals, func(ordinal catalog.Ordinal) bool {
			if entry := r.view.GetDocument(ordinal).Entry; adopted[ordinal] && entry.TextTimestamp != 0 {
				planned.textCount--
				planned.bytes -= int(build.GetCost(entry))
			}
			return adopted[ordinal]
		})
	}
	return err
}

// adoptSegment adds the current, missing documents of copied to the index and to adopted. One that
// is later than the round's view is pending in the subscription, so another round follows. laterBytes is the text of those.
func (r *round) adoptSegment(copied *segment.Segment, adopted map[catalog.Ordinal]bool) (laterBytes int) {
	o := r.orgIndex
	documents := o.findDocuments(copied, nil)
	current := o.org.GetView()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.addMissingLocked(copied, documents, func(added currentDocument) {
		adopted[added.ordinal] = true
		if added.textTimestamp != r.view.GetDocument(added.ordinal).TextTimestamp {
			r.isPastView = true
			laterBytes += int(current.GetDocument(added.ordinal).TextBytes)
		}
	})
	return laterBytes
}

package replica

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// rowsPerBucket makes the scan of a bucket cost about as much as the seek to it.
	rowsPerBucket = 16
	// maxSummaryAge bounds how long a gate overlooks a row that has changed without a write.
	maxSummaryAge = DefaultAuditInterval
	// summaryUpdateInterval bounds the writes that a gate has to read.
	summaryUpdateInterval = 10 * time.Second
	summaryPollInterval   = 500 * time.Millisecond
)

// storeSummary holds the digests of a partition's document rows at one log position, so that a gate reads only the rows
// that were written since. It is immutable. journal/incremental-gate.md has the design.
type storeSummary struct {
	keys          keyspace.Range
	clock         keyspace.Timestamp
	catalogNumber uint64
	// scanTime is when all rows were last read, and updateTime when the written ones were.
	scanTime, updateTime time.Time
	buckets              []rowBucket
}

// rowBucket summarizes consecutive rows of one organization. It ends before the next bucket's firstKey.
type rowBucket struct {
	firstKey keyspace.Key
	org      string
	// documents and liveACLs cover the live documents, and allACLs the others too.
	documents, liveACLs, allACLs catalog.Digest
	rowCount, liveCount          uint32
}

// summarizer reads one snapshot of the store. state is the replica's at that snapshot.
type summarizer struct {
	snapshot *store.Snapshot
	state    *state
	yielder  *pressure.Yielder
	// registers, unless it is nil, receives every row that is read.
	registers *registerDigest
}

// summarizeStore returns the summary of the snapshot. isFullScan is false if it has reused a part of previous, which may be nil.
func (s summarizer) summarizeStore(ctx context.Context, previous *storeSummary) (next *storeSummary, isFullScan bool, err error) {
	next = &storeSummary{keys: s.state.keys, clock: s.state.clock, catalogNumber: s.state.catalogNumber, updateTime: time.Now()}
	if previous.canAdvanceTo(s.state) {
		changed, isComplete, err := s.snapshot.ListChangedDocuments(previous.clock)
		if err != nil {
			return nil, false, err
		}
		if isComplete {
			next.scanTime = previous.scanTime
			next.buckets, err = s.replaceBuckets(ctx, previous.buckets, changed)
			return next, false, err
		}
	}
	next.scanTime = next.updateTime
	next.buckets, err = s.appendBuckets(ctx, nil, s.state.keys)
	return next, true, err
}

func (s *storeSummary) canAdvanceTo(current *state) bool {
	return s != nil && s.keys == current.keys && s.catalogNumber == current.catalogNumber && s.clock <= current.clock &&
		time.Since(s.scanTime) < maxSummaryAge
}

// replaceBuckets returns a copy of previous in which the buckets of the ascending changed keys have been read again.
func (s summarizer) replaceBuckets(ctx context.Context, previous []rowBucket, changed []keyspace.Key) (buckets []rowBucket, err error) {
	countBucketsUpTo := func(key keyspace.Key) int {
		count, _ := slices.BinarySearchFunc(previous, key, func(bucket rowBucket, key keyspace.Key) int { return 2*bucket.firstKey.Compare(key) - 1 })
		return count
	}
	buckets = make([]rowBucket, 0, len(previous)+len(changed))
	for len(changed) > 0 && err == nil {
		scanned, end := s.state.keys, countBucketsUpTo(changed[0])
		if end > 0 {
			scanned.First, buckets = previous[end-1].firstKey, append(buckets, previous[:end-1]...)
		}
		// One scan covers adjacent buckets.
		for ; len(changed) > 0 && countBucketsUpTo(changed[0]) <= end+1; changed = changed[1:] {
			end = countBucketsUpTo(changed[0])
		}
		if previous = previous[end:]; len(previous) > 0 {
			scanned.Last = previous[0].firstKey.GetPrevious()
		}
		buckets, err = s.appendBuckets(ctx, buckets, scanned)
	}
	return append(buckets, previous...), err
}

// appendBuckets appends new buckets for all rows of keys.
func (s summarizer) appendBuckets(ctx context.Context, buckets []rowBucket, keys keyspace.Range) ([]rowBucket, error) {
	var added bucketWriter
	err := s.snapshot.ScanDocumentsInPlace(keys, func(document store.Document) error {
		s.yielder.Yield()
		s.registers.addDocument(document, added.addRow(document))
		return ctx.Err()
	})
	return append(buckets, added.buckets...), err
}

// bucketWriter summarizes rows in key order.
type bucketWriter struct {
	buckets []rowBucket
	lastKey keyspace.Key
}

// addRow returns the digest of the row's ACL.
func (w *bucketWriter) addRow(document store.Document) (acl catalog.Digest) {
	// IDs with equal hashes stay in one bucket, because a scan cannot separate them.
	if count := len(w.buckets); count == 0 || w.buckets[count-1].org != document.Org || w.buckets[count-1].rowCount >= rowsPerBucket && document.Key != w.lastKey {
		w.buckets = append(w.buckets, rowBucket{firstKey: document.Key, org: document.Org})
	}
	var digests catalog.Digests
	last := &w.buckets[len(w.buckets)-1]
	w.lastKey, acl = document.Key, digests.AddDocument(document)
	last.documents, last.liveACLs, last.allACLs = last.documents+digests.Documents, last.liveACLs+digests.ACLs, last.allACLs+acl
	if last.rowCount++; document.IsLive() {
		last.liveCount++
	}
	return acl
}

// loadCatalog summarizes the rows that it reads for the catalog of loaded, so that the next gate need not read them again.
func (r *replica) loadCatalog(loaded *state, stored *pb.StoredPartition) (*catalog.Catalog, error) {
	var rows bucketWriter
	start := time.Now()
	documents, err := catalog.LoadAndVisit(r.registry.store.Reader, stored, func(document store.Document) { rows.addRow(document) })
	if err == nil && len(rows.buckets) > 0 {
		r.summary.Store(&storeSummary{loaded.keys, loaded.clock, loaded.catalogNumber, start, start, rows.buckets})
	}
	return documents, err
}

// RunSummaries keeps a recent storeSummary on each replica that expects a gate, until ctx ends. It must return before Close is called.
func (s *Service) RunSummaries(ctx context.Context) {
	for ctxtime.TrySleep(ctx, summaryPollInterval) {
		for _, r := range s.getReplicas() {
			if err := r.updateSummary(ctx); err != nil {
				// The gate reads the same rows, and reports the error.
				s.config.Logger.Debug("cannot summarize the store", "partition", r.id, "error", err)
			}
		}
	}
}

// updateSummary also releases a summary that can no longer be used.
func (r *replica) updateSummary(ctx context.Context) error {
	current, previous := r.state.Load(), r.summary.Load()
	if previous != nil && (current == nil || !previous.canAdvanceTo(current)) && r.summary.CompareAndSwap(previous, nil) {
		previous = nil
	}
	if current == nil || !current.expectsGate() || previous != nil && time.Since(previous.updateTime) < summaryUpdateInterval {
		return nil
	}
	r.applyMutex.RLock()
	current, snapshot := r.state.Load(), r.registry.store.NewSnapshot(r.id)
	r.applyMutex.RUnlock()
	defer snapshot.Close() //nolint:errcheck // Closing a Pebble snapshot cannot fail.
	if current == nil {
		return nil
	}
	ctx, cancel := snapshot.WatchInterruption(ctx)
	defer cancel()
	next, _, err := summarizer{snapshot: snapshot, state: current, yielder: &pressure.Yielder{}}.summarizeStore(ctx, previous)
	if err == nil {
		r.summary.CompareAndSwap(previous, next)
	}
	return err
}

// expectsGate reports whether a generation is building or ready, and has not yet passed the gate of a cutover or the audit that replaces it.
func (s *state) expectsGate() bool {
	for _, g := range s.generations {
		if settings := g.GetSettings(); !settings.Paused && (g.NeedsAudit() ||
			!settings.IsActive && settings.RequiredTimestamp == 0 && settings.Id != s.configuration.GetRoute().GetPreviousGenerationId()) {
			return true
		}
	}
	return false
}

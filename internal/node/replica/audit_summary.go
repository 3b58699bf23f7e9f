package replica

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/tidwall/btree"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// rowsPerBucket balances the memory of a summary, about 8 bytes a row, and the scan of a bucket after a write.
	rowsPerBucket = 16
	// maxSummaryAge bounds how long a gate overlooks a row, a catalog entry or a segment's table that has changed without a write.
	maxSummaryAge = DefaultAuditInterval
)

// storeSummary holds the digests of a partition's rows at one log position, so that a gate reads only the rows
// that were written since. It is immutable, apart from memory. journal/incremental-gate.md has the design.
type storeSummary struct {
	keys          keyspace.Range
	clock         keyspace.Timestamp
	catalogNumber uint64
	// scanTime is when all rows were last read. memory is no older.
	scanTime time.Time
	memory   *memorySummary
	buckets  *btree.BTreeG[rowBucket]

	// The other fields are sums over buckets.
	orgs              map[string]catalog.Digests
	permissionsDigest catalog.Digest
	liveCount         uint64
}

// rowBucket summarizes consecutive documents or memberships of one organization. It ends before the next bucket's firstKey.
type rowBucket struct {
	firstKey store.RowKey
	org      string
	digests  catalog.Digests
	// permissions also covers the ACLs of the documents that are not live.
	permissions         catalog.Digest
	rowCount, liveCount uint32
}

func newStoreSummary(current *state) *storeSummary {
	return &storeSummary{
		keys: current.keys, clock: current.clock, catalogNumber: current.catalogNumber, scanTime: time.Now(), memory: &memorySummary{},
		buckets: btree.NewBTreeG(func(left, right rowBucket) bool { return left.firstKey < right.firstKey }), orgs: map[string]catalog.Digests{},
	}
}

func (s *storeSummary) canAdvanceTo(current *state) bool {
	return s != nil && s.keys == current.keys && s.catalogNumber == current.catalogNumber && s.clock <= current.clock &&
		time.Since(s.scanTime) < maxSummaryAge
}

// addToSums subtracts bucket if sign is -1.
func (s *storeSummary) addToSums(bucket rowBucket, sign int64) {
	sums, factor := s.orgs[bucket.org], catalog.Digest(sign)
	sums.Documents += factor * bucket.digests.Documents
	sums.ACLs += factor * bucket.digests.ACLs
	sums.Memberships += factor * bucket.digests.Memberships
	s.orgs[bucket.org], s.permissionsDigest = sums, s.permissionsDigest+factor*bucket.permissions
	s.liveCount += uint64(sign * int64(bucket.liveCount))
}

// removeBucket removes the bucket that would hold key, and returns its span.
func (s *storeSummary) removeBucket(key store.RowKey) (start, end store.RowKey) {
	start, end = store.MinRowKey, store.MaxRowKey
	s.buckets.Descend(rowBucket{firstKey: key}, func(bucket rowBucket) bool {
		start = bucket.firstKey
		return false
	})
	if removed, exists := s.buckets.Delete(rowBucket{firstKey: start}); exists {
		s.addToSums(removed, -1)
	}
	s.buckets.Ascend(rowBucket{firstKey: key}, func(bucket rowBucket) bool {
		end = bucket.firstKey
		return false
	})
	return start, end
}

// bucketWriter adds rows to a summary, in key order, where it has no bucket. flushBucket must follow the last one.
type bucketWriter struct {
	summary *storeSummary
	last    rowBucket
}

// addDocument returns the digest of the row's ACL.
func (w *bucketWriter) addDocument(document store.Document) catalog.Digest {
	w.startRow(document.Org, document.GetRowKey)
	acl := w.last.digests.AddDocument(document)
	if w.last.permissions += acl; document.IsLive() {
		w.last.liveCount++
	}
	return acl
}

// addMembership returns the row's digest.
func (w *bucketWriter) addMembership(membership store.Membership) catalog.Digest {
	w.startRow(membership.Org, membership.GetRowKey)
	edge := w.last.digests.AddMembership(membership)
	w.last.permissions += edge
	return edge
}

func (w *bucketWriter) startRow(org string, getKey func() store.RowKey) {
	if w.last.rowCount%rowsPerBucket == 0 || w.last.org != org {
		w.flushBucket()
		w.last = rowBucket{firstKey: getKey(), org: org}
	}
	w.last.rowCount++
}

func (w *bucketWriter) flushBucket() {
	if w.last.rowCount > 0 {
		w.summary.buckets.Load(w.last)
		w.summary.addToSums(w.last, 1)
	}
	w.last = rowBucket{}
}

// summarizer reads one snapshot of the store. state is the replica's at that snapshot.
type summarizer struct {
	snapshot *store.Snapshot
	state    *state
	// pauseInUpdate or pauseInFullScan is called for each row.
	pauseInUpdate, pauseInFullScan func()
	// registers, unless it is nil, receives every row that is read.
	registers *registerDigest
}

// summarizeStore returns the summary of the snapshot. isFullScan is false if it has reused a part of previous, which may be nil.
func (s summarizer) summarizeStore(ctx context.Context, previous *storeSummary) (next *storeSummary, isFullScan bool, err error) {
	if previous.canAdvanceTo(s.state) {
		changed, isComplete, err := s.snapshot.ListChangedRows(previous.clock)
		if err != nil {
			return nil, false, err
		}
		if isComplete {
			next = new(*previous)
			next.clock, next.buckets, next.orgs = s.state.clock, previous.buckets.Copy(), maps.Clone(previous.orgs)
			return next, false, s.replaceBuckets(ctx, next, changed, s.pauseInUpdate)
		}
	}
	next = newStoreSummary(s.state)
	return next, true, s.replaceBuckets(ctx, next, []store.RowKey{store.MinRowKey}, s.pauseInFullScan)
}

// replaceBuckets reads the buckets of the ascending changed keys again.
func (s summarizer) replaceBuckets(ctx context.Context, summary *storeSummary, changed []store.RowKey, pause func()) error {
	writer := bucketWriter{summary: summary}
	scanner, err := s.snapshot.NewRowScanner(s.state.keys, func(document store.Document) error {
		pause()
		s.registers.addDocument(document, writer.addDocument(document))
		return ctx.Err()
	}, func(membership store.Membership) error {
		pause()
		s.registers.addMembership(membership, writer.addMembership(membership))
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	var start, end store.RowKey
	for _, key := range changed {
		if key >= end && err == nil {
			start, end = summary.removeBucket(key)
			err = scanner.ScanRows(start, end)
			writer.flushBucket()
		}
	}
	return errors.Join(err, scanner.Close())
}

// loadCatalog summarizes the rows that it reads for the catalog of loaded, so that the next gate need not read them again.
func (r *replica) loadCatalog(loaded *state, stored *pb.StoredPartition) (*catalog.Catalog, error) {
	rows := bucketWriter{summary: newStoreSummary(loaded)}
	documents, err := catalog.LoadAndVisit(r.registry.store.Reader, stored, func(document store.Document) { rows.addDocument(document) })
	if err == nil {
		err = r.registry.store.ScanMemberships(loaded.keys, func(membership store.Membership) { rows.addMembership(membership) })
	}
	if rows.flushBucket(); err == nil && rows.summary.buckets.Len() > 0 {
		r.summary.Store(rows.summary)
	}
	return documents, err
}

// Package statistics decides which tables of statistics the organizations of a home partition need, and builds them.
// A table counts only once it is in the partition's log, so replicas need not agree on when or how it is built.
package statistics

import (
	"context"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
)

const (
	// DefaultMinDocumentCount is the usual Partition.MinDocumentCount. Fewer documents are cheap to count for each query.
	DefaultMinDocumentCount = 5000
	// A table has drifted once maxChangedShare of its documents have been added, or as many removed. An edit does both.
	maxChangedShare = 0.1
	// indexTimeout bounds the wait for the indexing of recent edits, without which a table is as good.
	indexTimeout = 50 * time.Millisecond
)

// Partition is the state of a replica after one record of its log.
type Partition struct {
	Keys        keyspace.Range
	Documents   *catalog.Catalog
	Generations composite.Generations
	// MinDocumentCount is the number of documents in its home partition from which an organization gets tables. It keeps them down to half of that.
	MinDocumentCount int64
}

// Key identifies a table within a node.
type Key struct {
	Org   string
	Index generation.Key
}

// Table is a table that exists, or is missing.
type Table struct {
	Key
	// Current is nil if the table is missing.
	Current *pb.StatisticsTable

	org  *catalog.Org
	view *catalog.View
	// index is nil if no generation uses the table.
	index  *generation.Index
	secret []byte
	// keyShare is the fraction of the organization's keys that the partition holds.
	keyShare         float64
	minDocumentCount int64
}

// ListTables returns the tables of p's organizations, and the missing ones of p.Generations.
func (p *Partition) ListTables() (tables []Table) {
	var secret []byte
	for _, org := range p.Documents.ListTableCandidates(p.MinDocumentCount) {
		if !p.Keys.Contains(keyspace.Key{OrgHash: org.Hash}) {
			continue
		}
		view, indexes := org.GetView(), map[generation.Key]*generation.Index{}
		for _, table := range view.StatisticsTables {
			indexes[generation.Key{ID: generation.ID(table.IndexId), UUID: string(table.IndexUuid)}] = nil
		}
		for _, g := range p.Generations {
			if index := g.GetIndex(org.Name); len(g.GetSettings().StatisticsSecret) > 0 {
				indexes[index.GetKey()], secret = index, g.GetSettings().StatisticsSecret
			}
		}
		for key, index := range indexes {
			if current := view.FindStatisticsTable(uint64(key.ID), key.UUID); current != nil || view.Size.DocumentCount >= p.MinDocumentCount {
				tables = append(tables, Table{Key{org.Name, key}, current, org, view, index, secret, p.Keys.MeasureKeyShare(org.Hash), p.MinDocumentCount})
			}
		}
	}
	return tables
}

// IsDue reports whether t is missing, unused or has drifted. Without scansDocuments, it sees only that their number has doubled or halved.
// A bulk load that built a table for each tenth would spend 6% of its CPU time on them.
func (t *Table) IsDue(scansDocuments bool) bool {
	if t.Current == nil || t.index == nil {
		return true
	}
	liveCount, builtCount := float64(t.view.Size.DocumentCount), float64(t.Current.BuiltDocumentCount)*t.keyShare
	keptCount := min(liveCount, builtCount)
	if !scansDocuments {
		return max(liveCount, builtCount) > 2*keptCount
	} else if uint64(t.view.TextRevision) > t.Current.TextRevision {
		keptCount = min(keptCount, float64(countTextsUpTo(t.view, keyspace.Timestamp(t.Current.TextRevision))))
	}
	return max(liveCount, builtCount)-keptCount > maxChangedShare*builtCount
}

func countTextsUpTo(view *catalog.View, timestamp keyspace.Timestamp) (textCount int) {
	var yielder pressure.Yielder
	for ordinal := range view.GetOrdinalCount() {
		if _, written := view.GetIdentity(ordinal); written != 0 && written <= timestamp {
			textCount++
		}
		yielder.Yield()
	}
	return textCount
}

// isObsolete reports whether t is to be removed when it is due.
func (t *Table) isObsolete() bool {
	return t.index == nil || 2*t.view.Size.DocumentCount < t.minDocumentCount
}

// CanBuild is false while the replica's index is paused or being scanned. A leader builds a missing table as soon as the scan has
// attached the organization's units, so the end of a build need not wait for it.
func (t *Table) CanBuild(isLeader bool) bool {
	if t.isObsolete() {
		return true
	}
	_, isScanned := t.index.GetScannedRevision(t.org)
	return !t.index.GetSettings().Paused && (isLeader && isScanned && t.Current == nil || t.index.GetStatus().Built)
}

// BuildOperation returns the operation that writes a new table in place of t, or that removes t.
func (t *Table) BuildOperation(ctx context.Context) (_ *pb.Operation, err error) {
	table := &pb.StatisticsTable{}
	if !t.isObsolete() {
		if table, err = t.sampleIndex(ctx); err != nil {
			return nil, err
		}
	}
	table.IndexId, table.IndexUuid = uint64(t.Index.ID), []byte(t.Index.UUID)
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE, Org: t.Org, Version: int64(t.Current.GetId()), StatisticsTable: table}, nil
}

// pinIndex also returns the text revision from which changes count as drift.
func (t *Table) pinIndex(ctx context.Context) (view generation.View, revision keyspace.Timestamp, err error) {
	if revision, isScanned := t.index.GetScannedRevision(t.org); isScanned && !t.index.GetStatus().Built {
		return t.index.PinIndex(t.org), revision, nil
	}
	if view, err = t.index.PinView(ctx, t.Org, indexTimeout); err == nil {
		revision = view.Catalog.TextRevision
	}
	return view, revision, err
}

func (t *Table) sampleIndex(ctx context.Context) (*pb.StatisticsTable, error) {
	view, revision, err := t.pinIndex(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	// The index may be behind a bulk load, and a split since ListTables has changed keyShare.
	indexedCount := int64(view.Index.CountDocuments())
	if 4*indexedCount < 3*t.view.Size.DocumentCount {
		return nil, fmt.Errorf("the index has %d of %d documents", indexedCount, t.view.Size.DocumentCount)
	}
	table, err := view.Index.BuildStatisticsTable(estimateIndexedShare(t.keyShare, indexedCount, t.view.Size.DocumentCount), search.DeriveNoiseKey(t.secret, t.Org), new(pressure.Yielder).Yield)
	if err != nil {
		// No query reads a generation that is not ready, so nothing else may find its damaged segment.
		t.index.ReportIndexError(t.org, err)
		return nil, err
	}
	table.TextRevision = uint64(revision)
	return table, nil
}

// estimateIndexedShare returns the fraction of an organization that an index has. Just after a split, it still counts documents that the catalog has lost.
func estimateIndexedShare(keyShare float64, indexedCount, catalogCount int64) float64 {
	return min(1, keyShare*max(1, float64(indexedCount)/float64(max(catalogCount, 1))))
}

package kv

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

const (
	// The tables of one span of CompactTables have 1/compactionSpaceDivisor of the free disk space.
	compactionSpaceDivisor = 4
	manifestPollInterval   = 100 * time.Millisecond
)

// CompactTables rewrites every table into the last level, which drops each tombstone with the key that it names. Pebble rewrites
// only tables that overlap, and a last-level table can hold both if a snapshot was open. So a tombstone for range keys, of which the
// store has none, is flushed over each span. A compaction frees its inputs only at its end, so a low disk takes several spans.
func (d *DB) CompactTables(ctx context.Context) error {
	spanBytes := uint64(math.MaxUint64)
	if usage, err := diskspace.Measure(d.config.FS, d.config.Directory); err == nil {
		spanBytes = usage.AvailableBytes / compactionSpaceDivisor
	}
	spans, err := d.divideTables(spanBytes)
	for ; err == nil && len(spans) > 0; spans = spans[1:] {
		span := spans[0]
		if err = errors.Join(d.database.RangeKeyDelete(span.Start, span.End, pebble.NoSync), d.FlushUnlessCanceled(ctx)); err == nil {
			err = d.database.Compact(ctx, span.Start, span.End, false)
		}
	}
	return err
}

// ReplaceManifests flushes until Pebble has deleted the present manifests, which have the first and last key of former tables.
func (d *DB) ReplaceManifests(ctx context.Context) error {
	previous, err := d.config.FS.List(d.config.Directory)
	previous = slices.DeleteFunc(previous, func(name string) bool { return !strings.HasPrefix(name, manifestPrefix) })
	for names := previous; err == nil && slices.ContainsFunc(previous, func(name string) bool { return slices.Contains(names, name) }); {
		err = errors.Join(d.Delete([]byte{0}, pebble.NoSync), d.FlushUnlessCanceled(ctx), ctxtime.Sleep(ctx, manifestPollInterval))
		if err == nil {
			names, err = d.config.FS.List(d.config.Directory)
		}
	}
	return err
}

// divideTables returns spans that cover all keys. The tables that start in one have about spanBytes.
func (d *DB) divideTables(spanBytes uint64) ([]pebble.KeyRange, error) {
	levels, err := d.database.SSTables()
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	spans := []pebble.KeyRange{{Start: []byte{0}, End: []byte{0xff}}}
	var byteCount uint64
	for _, table := range tables {
		last, key := &spans[len(spans)-1], table.Smallest.UserKey
		if byteCount > 0 && byteCount+table.Size > spanBytes && bytes.Compare(key, last.Start) > 0 {
			next := pebble.KeyRange{Start: key, End: last.End}
			last.End, byteCount = key, 0
			spans = append(spans, next)
		}
		byteCount += table.Size
	}
	return spans, err
}

// Package kv opens and maintains the store's Pebble database. It holds all code that depends on more than Pebble's
// key-value API: its options, error texts, file names, manifest rotation, choice of compactions and table format.
// Review it when Pebble is upgraded.
package kv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	memTableBytes     = 16 << 20
	cacheBytesPerCore = 24 << 20
	maxCacheBytes     = 1 << 30
)

// IsCorruption reports whether err means that stored data is damaged or that a file is missing.
func IsCorruption(err error) bool {
	return errors.Is(err, textfile.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// Config configures a DB.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// OnFatalError is called when a read finds damage, or a write fails for another reason than a full disk.
	OnFatalError func(error)
	// SyncTexts makes durable the files that values refer to. It is called before any value becomes durable.
	SyncTexts func() error
	// PauseAfterWork, if set, is called after each few milliseconds of a flush or a compaction, unless a flush is awaited.
	PauseAfterWork func(duration time.Duration)
	// SyncCountKey is reserved for the number of the last Sync.
	SyncCountKey []byte
	// IsReadOnly makes Open create no file, so that it does not wait for space on a full disk.
	IsReadOnly bool
}

// DB is a Pebble database without a write-ahead log.
type DB struct {
	// database is not embedded, since its methods would overtake the deferred writes.
	database         *pebble.DB
	config           Config
	filesystem       filesystem
	failure          failure
	syncs            syncCounter
	deferred         deferredWrites
	flushWaiterCount atomic.Int32
	// tableDamage is set once FindTableDamage or a compaction has met damage that the parity cannot repair.
	tableDamage atomic.Pointer[error]
}

// Open opens or creates the database in config.Directory. Call CheckSyncCount before the first Sync.
func Open(config Config) (*DB, error) {
	d := &DB{config: config, failure: newFailure(config.OnFatalError)}
	d.filesystem = filesystem{config.FS, config.SyncTexts, logger{config.Logger}, &removal.Retrier{}, newTableParities(config.FS, config.Logger), d.pauseAfterWork}
	d.deferred.keyHashes = map[uint64]struct{}{}
	err := removeOptionsFiles(config.FS, config.Directory)
	if err == nil {
		d.database, err = pebble.Open(config.Directory, d.buildOptions())
	}
	if err == nil {
		if err = d.checkSequenceNumbers(); err == nil {
			return d, nil
		}
		err = errors.Join(err, d.database.Close())
	}
	d.filesystem.removals.StopRetries()
	// Pebble marks neither a missing file nor a truncated table as corruption, and has no type for the latter.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
		err = errors.Join(textfile.ErrCorrupt, err)
	}
	return nil, err
}

// checkSequenceNumbers returns textfile.ErrCorrupt if a table has keys that reads do not see. A manifest's
// first record lists the tables without the last sequence number, and Pebble ignores a damaged second record.
func (d *DB) checkSequenceNumbers() error {
	snapshot := d.database.NewSnapshot()
	nextNumber := d.database.Metrics().Snapshots.EarliestSeqNum
	levels, err := d.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			err = fmt.Errorf("%w: table %s has sequence number %d, expected less than %d", textfile.ErrCorrupt, table.FileNum, table.LargestSeqNum, nextNumber)
		}
	}
	return errors.Join(err, snapshot.Close())
}

func (d *DB) pauseAfterWork(duration time.Duration) {
	if d.config.PauseAfterWork != nil && d.flushWaiterCount.Load() == 0 {
		d.config.PauseAfterWork(duration)
	}
}

// getCacheBytes grows with the cores, since memory does on most machines, and so that the nodes
// that share a machine do not each take a whole node's share. Two memtables are charged to the cache.
func getCacheBytes() int64 {
	return 2*memTableBytes + min(int64(pressure.GetBudgetCoreCount())*cacheBytesPerCore, maxCacheBytes)
}

func (d *DB) buildOptions() *pebble.Options {
	config := d.config
	compactionCount := max(1, pressure.GetCoreCount()/4)
	options := &pebble.Options{
		FS:                          d.filesystem,
		Logger:                      logger{config.Logger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		ReadOnly:                    config.IsReadOnly,
		DisableWAL:                  true,
		CacheSize:                   getCacheBytes(),
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		// A write stall would delay revocations too; admission control limits writes instead.
		L0StopWritesThreshold: 1000,
		// The manifest is then rewritten whenever its edits outnumber the tables. A scrub depends on that.
		MaxManifestFileSize:        1,
		MaxOpenFiles:               8192,
		CompactionConcurrencyRange: func() (int, int) { return 1, compactionCount },
		EventListener: &pebble.EventListener{
			DataCorruption: d.reportDamage,
			FlushBegin:     func(pebble.FlushInfo) { d.deferred.isFlushing.Store(true) },
			FlushEnd:       func(info pebble.FlushInfo) { d.deferred.isFlushing.Store(diskspace.IsFull(info.Err)) },
			BackgroundError: func(err error) {
				config.Logger.Warn("store flush or compaction failed", "error", err)
				if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !diskspace.IsFull(err) {
					d.failure.report(fmt.Errorf("flush or compact store %s: %w", config.Directory, err))
				}
			},
		},
	}
	// Every edit deletes three keys, so each flush would be compacted to the last level at once. See journal/write-path.md.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Registers repeat their names and ACLs. journal/document-bodies.md has the gain and the cost.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return options
}

// failure is canceled with the first error of background work after which the store cannot become durable.
type failure struct {
	context.Context
	report func(error)
}

func newFailure(onFatalError func(error)) failure {
	ctx, cancel := context.WithCancelCause(context.Background())
	return failure{ctx, func(err error) {
		if ctx.Err() == nil {
			cancel(err)
			onFatalError(err)
		}
	}}
}

// ReportFailure makes every later Sync fail with err, unless an earlier failure was reported.
func (d *DB) ReportFailure(err error) { d.failure.report(err) }

// MeasureTables returns the size of the tables and memtables. It blocks while a write to the manifest waits for disk space.
func (d *DB) MeasureTables() uint64 {
	metrics := d.database.Metrics()
	return uint64(metrics.Total().TablesSize) + metrics.MemTable.Size
}

// EstimateDiskUsage returns the size of the tables' blocks from start to end. It counts no unflushed write.
func (d *DB) EstimateDiskUsage(start, end []byte) (uint64, error) {
	return d.database.EstimateDiskUsage(start, end)
}

// Close closes the database. Batches since the last Sync may be lost.
func (d *DB) Close() error {
	d.filesystem.removals.StopRetries()
	return errors.Join(d.database.Close(), d.syncs.closeMarker())
}

// logger adapts slog to Pebble.
type logger struct{ logger *slog.Logger }

func (l logger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. A panic would exit with 2, the code for wrong flags.
func (l logger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	os.Exit(1)
}

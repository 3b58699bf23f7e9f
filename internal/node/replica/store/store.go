// Package store holds the compacted change log of all partitions of a node, in one Pebble database:
// the winning value of each register, an index by position, and the location of each text in the
// append-only files of package textfile.
//
// Pebble's own write-ahead log is off. The change log is the write-ahead log, and every batch
// records the index of the entry that it applies, so a crash only rewinds the store to an earlier
// entry.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	defaultTextFileBytes = 64 << 20
	memTableBytes        = 16 << 20
	cacheBytesPerCore    = 24 << 20
	maxCacheBytes        = 1 << 30
)

// ErrCorrupt marks stored data that is damaged or contradicts other stored data.
var ErrCorrupt = textfile.ErrCorrupt

// IsCorruption reports whether err means that stored data is damaged or that a file is missing.
func IsCorruption(err error) bool {
	return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err)
}

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// OnFatalError is called when a read or compaction finds damage that FetchText cannot cover, or a write fails for another reason than a full disk.
	OnFatalError func(error)
	// PurgeLog removes the applied entries from the files of the change log. It may be nil.
	PurgeLog func(context.Context) error
	// FetchText returns the result of ReadLocalRecord on another replica. Nil is equivalent to returning ErrNoOtherReplica.
	FetchText func(key TextKey, encodedKey []byte) ([]byte, error)
	// SpendDiskBudget waits until garbage collection may cause byteCount of I/O besides its writes. It may be nil.
	SpendDiskBudget func(ctx context.Context, byteCount int64) error
	// TextFileBytes is the size at which a text file is complete. The default is 64 MiB.
	TextFileBytes int64
}

// Store is safe for concurrent use. Each partition has at most one writer at a time.
type Store struct {
	Reader
	PendingACLs PendingACLs

	db         *pebble.DB
	config     Config
	filesystem pebbleFilesystem
	texts      *textfile.Set
	garbage    garbageQueue
	locations  locationCache
	erasures   erasureSet
	failure    failure
	transfers  transferState
	// scrubRequestCount is guarded by garbage.sweepMutex.
	scrubRequestCount uint64

	// collectMutex is held during a collection.
	collectMutex sync.Mutex
	// sweptBytes is the uncompressed length of the texts that were swept since the last collection.
	sweptBytes atomic.Int64
	tableBytes atomic.Uint64
	// isFlushRequested is set during a flush that maxUnsyncedBytes has started.
	isFlushRequested atomic.Bool
	stopBackground   context.CancelFunc
	background       sync.WaitGroup

	// syncMutex guards nextSync, and flushMutex is held during a flush.
	syncMutex  sync.Mutex
	nextSync   func() error
	flushMutex sync.Mutex
	syncs      syncCounter
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	config.TextFileBytes = cmp.Or(config.TextFileBytes, defaultTextFileBytes)
	if config.PurgeLog == nil {
		config.PurgeLog = func(context.Context) error { return nil }
	}
	if config.FetchText == nil {
		config.FetchText = func(TextKey, []byte) ([]byte, error) { return nil, ErrNoOtherReplica }
	}
	if config.SpendDiskBudget == nil {
		config.SpendDiskBudget = func(context.Context, int64) error { return nil }
	}
	texts, err := textfile.Open(config.FS, config.FS.PathJoin(config.Directory, "texts"), config.TextFileBytes)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", config.Directory, err)
	}
	var db *pebble.DB
	failure := newFailure(config.OnFatalError)
	filesystem := pebbleFilesystem{config.FS, texts, pebbleLogger{config.Logger}, &removal.Retrier{}}
	if err = removeOptionsFiles(config.FS, config.Directory); err == nil {
		db, err = pebble.Open(config.Directory, buildOptions(config, filesystem, failure))
	}
	// Pebble marks neither a missing file nor a truncated table as corruption, and has no type for the latter.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || err != nil && strings.Contains(err.Error(), "object size mismatch") {
		err = errors.Join(ErrCorrupt, err)
	}
	if err != nil {
		filesystem.removals.StopRetries()
		return nil, errors.Join(fmt.Errorf("open store %s: %w", config.Directory, err), texts.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{db: db, config: config, filesystem: filesystem, texts: texts, locations: newLocationCache(), stopBackground: cancel, failure: failure}
	s.erasures.byOrg = map[string][]*pb.Erasure{}
	s.Reader = Reader{db, s}
	if err = s.upgradeFormat(); err == nil {
		err = errors.Join(s.openSyncCounter(), s.loadGarbage(), s.loadErasures())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", config.Directory, err), s.Close())
	}
	s.logBackgroundError(ctx, s.removeUnflushedTexts(ctx))
	s.measureTables()
	s.background.Go(func() { repeatUntilCanceled(ctx, collectorInterval, func(time.Time) { s.measureTables() }) })
	s.background.Go(func() { s.runWriteback(ctx) })
	s.background.Go(func() { s.runCollector(ctx) })
	s.background.Go(func() { s.runScrubber(ctx) })
	s.background.Go(func() { s.runVerifier(ctx) })
	s.background.Go(func() {
		repeatUntilCanceled(ctx, collectorInterval, func(time.Time) { s.logBackgroundError(ctx, s.PurgeErasures(ctx)) })
	})
	return s, nil
}

// getCacheBytes grows with the cores, since memory does on most machines, and so that the nodes
// that share a machine do not each take a whole node's share. Two memtables are charged to the cache.
func getCacheBytes() int64 {
	return 2*memTableBytes + min(int64(pressure.GetBudgetCoreCount())*cacheBytesPerCore, maxCacheBytes)
}

func buildOptions(config Config, filesystem pebbleFilesystem, failure failure) *pebble.Options {
	// GOMAXPROCS rises while the node is paging, when the disk has nothing to spare.
	compactionCount := max(1, runtime.GOMAXPROCS(0)/4)
	options := &pebble.Options{
		FS:                          filesystem,
		Logger:                      pebbleLogger{config.Logger},
		FormatMajorVersion:          pebble.FormatValueSeparation,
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
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				config.OnFatalError(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				config.Logger.Warn("store flush or compaction failed", "error", err)
				if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !diskspace.IsFull(err) {
					failure.report(fmt.Errorf("flush or compact store %s: %w", config.Directory, err))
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

// Sync makes every batch that was committed before the call durable. Calls that arrive during a
// flush share the next one.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	if s.nextSync == nil {
		s.nextSync = sync.OnceValue(func() error {
			s.flushMutex.Lock()
			defer s.flushMutex.Unlock()
			s.syncMutex.Lock()
			s.nextSync = nil
			s.syncMutex.Unlock()
			return s.flushWithSyncCount()
		})
	}
	flush := s.nextSync
	s.syncMutex.Unlock()
	return flush()
}

// Close closes the store. Batches since the last Sync may be lost.
func (s *Store) Close() error {
	s.stopBackground()
	s.background.Wait()
	s.filesystem.removals.StopRetries()
	return errors.Join(s.db.Close(), s.texts.Close(), s.syncs.closeMarker())
}

// pebbleLogger adapts slog to Pebble.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. A panic would exit with 2, the code for wrong flags.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	os.Exit(1)
}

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
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/kv"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const defaultTextFileBytes = 64 << 20

// ErrCorrupt marks stored data that is damaged or contradicts other stored data.
var ErrCorrupt = textfile.ErrCorrupt

// IsCorruption reports whether err means that stored data is damaged or that a file is missing.
func IsCorruption(err error) bool { return kv.IsCorruption(err) }

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// OnFatalError is called when a read finds damage that FetchText cannot cover, or a write fails for another reason than a full disk.
	OnFatalError func(error)
	// PurgeLog removes the applied entries from the files of the change log. It may be nil.
	PurgeLog func(context.Context) error
	// FetchText returns the result of ReadLocalRecord on another replica. Nil is equivalent to returning ErrNoOtherReplica.
	FetchText func(key TextKey, encodedKey []byte) ([]byte, error)
	// PauseAfterWork is that of kv.Config.
	PauseAfterWork func(duration time.Duration)
	// SpendDiskBudget waits until garbage collection may cause byteCount of I/O besides its writes. It may be nil.
	SpendDiskBudget func(ctx context.Context, byteCount int64) error
	// IsBuilding reports whether a build or a move has used the disk since its last call. It may be nil.
	IsBuilding func() bool
	// TextFileBytes is the size at which a text file is complete. The default is 64 MiB.
	TextFileBytes int64
}

// Store is safe for concurrent use. Each partition has at most one writer at a time.
type Store struct {
	Reader
	PendingACLs PendingACLs

	db          *kv.DB
	config      Config
	texts       *textfile.Set
	garbage     garbageQueue
	erasures    erasureSet
	transfers   transferState
	scrubBudget *pressure.ScrubBudget
	// unreadableTexts tells a node that is about to delete a copy which texts to send.
	unreadableTexts unreadableSet
	// documentRows caches the table of documents. Only the writer of a partition may read its rows there.
	documentRows *rowCache
	// detachedACLOrgs has the hash of each organization that has had a detached ACL since Open.
	detachedACLOrgs sync.Map
	// garbage.sweepMutex guards these two.
	scrubRequestCount  uint64
	observeRelocations func([]HintedText)

	// collectMutex is held during a collection.
	collectMutex sync.Mutex
	// urgentCollectionCount counts those that hold or await collectMutex for an erasure or a full disk.
	urgentCollectionCount atomic.Int32
	// sweptBytes is the uncompressed length of the texts that were swept since the last collection.
	sweptBytes atomic.Int64
	tableBytes atomic.Uint64
	// isFlushRequested is set during a flush that maxUnsyncedBytes has started.
	isFlushRequested atomic.Bool
	stopBackground   context.CancelFunc
	background       sync.WaitGroup
}

// TextSource is the part of a Store that supplies texts to other nodes.
type TextSource interface {
	ReadLocalRecord(encodedKey []byte) ([]byte, error)
	Close() error
}

// OpenTextSource opens the store in directory for reading only, so a full disk does not block it.
func OpenTextSource(filesystem vfs.FS, directory string, logger *slog.Logger) (TextSource, error) {
	s, err := openFiles(Config{FS: filesystem, Directory: directory, Logger: logger, OnFatalError: func(error) {}}, true)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// openFiles loads no state, and starts no background work.
func openFiles(config Config, isReadOnly bool) (*Store, error) {
	texts, err := textfile.Open(config.FS, config.FS.PathJoin(config.Directory, "texts"), config.TextFileBytes)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", config.Directory, err)
	}
	db, err := kv.Open(kv.Config{
		FS: config.FS, Directory: config.Directory, Logger: config.Logger, OnFatalError: config.OnFatalError, SyncTexts: texts.Sync, PauseAfterWork: config.PauseAfterWork, SyncCountKey: []byte{tableSyncCount},
		IsReadOnly: isReadOnly,
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", config.Directory, err), texts.Close())
	}
	s := &Store{db: db, config: config, texts: texts, stopBackground: func() {}, observeRelocations: func([]HintedText) {}}
	s.Reader, s.unreadableTexts.keys = Reader{db, s}, map[TextKey]struct{}{}
	return s, nil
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
	s, err := openFiles(config, false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	db := s.db
	s.stopBackground = cancel
	s.scrubBudget = pressure.NewScrubBudget()
	s.documentRows = newRowCache(min(pressure.GetBudgetCoreCount()*rowCacheBytesPerCore, maxRowCacheBytes))
	s.erasures.byOrg = map[string][]*pb.Erasure{}
	if err = s.upgradeFormat(); err == nil {
		err = errors.Join(db.CheckSyncCount(), s.loadGarbage(), s.loadErasures(), s.loadDetachedACLOrgs())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", config.Directory, err), s.Close())
	}
	s.logBackgroundError(ctx, s.removeUnflushedTexts(ctx))
	s.loadUnreadableTexts()
	s.background.Go(func() {
		// A full disk delays the write. It is no error, since the set stays in memory.
		repeatUntilCanceled(ctx, collectorInterval, func(time.Time) { _ = s.saveUnreadableTexts() })
		_ = s.saveUnreadableTexts()
	})
	s.tableBytes.Store(db.MeasureTables())
	s.background.Go(func() {
		repeatUntilCanceled(ctx, collectorInterval, func(time.Time) { s.tableBytes.Store(db.MeasureTables()) })
	})
	s.background.Go(func() { s.runWriteback(ctx) })
	s.background.Go(func() { s.runCollector(ctx) })
	s.background.Go(func() { s.runScrubber(ctx) })
	s.background.Go(func() { s.runVerifier(ctx) })
	s.background.Go(func() {
		repeatUntilCanceled(ctx, collectorInterval, func(time.Time) { s.logBackgroundError(ctx, s.PurgeErasures(ctx)) })
	})
	return s, nil
}

// Sync makes every batch that was committed before the call durable.
func (s *Store) Sync() error { return s.db.Sync() }

// FlushUnlessCanceled writes the committed batches to tables, or returns an error when ctx ends.
func (s *Store) FlushUnlessCanceled(ctx context.Context) error { return s.db.FlushUnlessCanceled(ctx) }

// VerifyTables checks the checksum of every block of the database.
func (s *Store) VerifyTables(ctx context.Context) error {
	return s.db.VerifyTables(ctx, func(byteCount int) error { return s.scrubBudget.SpendBytes(ctx, byteCount) })
}

// GetScrubBudget returns the budget of the checks of tables and texts, which the node's other checks share.
func (s *Store) GetScrubBudget() *pressure.ScrubBudget { return s.scrubBudget }

// Close closes the store. Batches since the last Sync may be lost.
func (s *Store) Close() error {
	s.stopBackground()
	s.background.Wait()
	return errors.Join(s.db.Close(), s.texts.Close())
}

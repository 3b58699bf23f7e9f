// Package store holds the compacted change log of all partitions of a node, in one Pebble database:
// the winning value of each register, the texts, and an index by position.
//
// Pebble's own write-ahead log is off. The change log is the write-ahead log, and every batch
// records the index of the entry that it applies, so a crash only rewinds the store to an earlier
// entry.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const formatVersion = 1

// ErrCorrupt marks stored data that is damaged or contradicts other stored data.
var ErrCorrupt = errors.New("store is corrupt")

// IsCorruption reports whether err means that stored data is damaged or that a file is missing.
func IsCorruption(err error) bool {
	return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err)
}

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// OnCorruption is called when any read or compaction finds damaged data.
	OnCorruption func(error)
}

// Store is safe for concurrent use. Each partition has at most one writer at a time.
type Store struct {
	Reader
	db      *pebble.DB
	garbage garbageQueue

	// syncMutex guards nextSync, and flushMutex is held during a flush.
	syncMutex  sync.Mutex
	nextSync   func() error
	flushMutex sync.Mutex
}

// Open opens or creates the store in config.Directory.
func Open(config Config) (*Store, error) {
	db, err := pebble.Open(config.Directory, buildOptions(config))
	// Pebble marks neither a missing nor a truncated table as corruption, and has no type for the latter.
	if errors.Is(err, fs.ErrNotExist) || err != nil && strings.Contains(err.Error(), "object size mismatch") {
		err = errors.Join(ErrCorrupt, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", config.Directory, err)
	}
	s := &Store{Reader: Reader{db}, db: db}
	if err := errors.Join(s.checkFormatVersion(), s.loadGarbage()); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", config.Directory, err), db.Close())
	}
	return s, nil
}

func buildOptions(config Config) *pebble.Options {
	options := &pebble.Options{
		FS:                 config.FS,
		Logger:             pebbleLogger{config.Logger},
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Memtables are charged to the cache.
		CacheSize:                   320 << 20,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		// A write stall would delay revocations too; admission control limits writes instead.
		L0StopWritesThreshold:      1000,
		MaxOpenFiles:               8192,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				config.OnCorruption(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				config.Logger.Warn("store flush or compaction failed", "error", err)
			},
		},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Most bytes are texts, which arrive compressed.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 100,
			RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.2,
		}
	}
	return options
}

func (s *Store) checkFormatVersion() error {
	key := []byte{tableFormat}
	found, err := s.readValue(key, func(value []byte) error {
		if len(value) != 1 || value[0] != formatVersion {
			return fmt.Errorf("format version is %x, expected %02x", value, formatVersion)
		}
		return nil
	})
	if found || err != nil {
		return err
	}
	return s.db.Set(key, []byte{formatVersion}, pebble.NoSync)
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
			return s.db.Flush()
		})
	}
	flush := s.nextSync
	s.syncMutex.Unlock()
	return flush()
}

// Close closes the store. Batches since the last Sync may be lost.
func (s *Store) Close() error { return s.db.Close() }

// pebbleLogger adapts slog to Pebble.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}

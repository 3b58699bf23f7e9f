package store_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// failingStore fails some operations on the files with one suffix while isFailing is set.
type failingStore struct {
	*storetest.Writer
	isFailing    atomic.Bool
	failureCount atomic.Int64
	fatalErrors  chan error
}

func openFailingStore(t *testing.T, base vfs.FS, errno syscall.Errno, suffix string, kinds ...errorfs.OpKind) *failingStore {
	s := &failingStore{fatalErrors: make(chan error, 100)}
	s.Writer = storetest.OpenWriterWithHandler(t, errorfs.Wrap(base, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !s.isFailing.Load() || !slices.Contains(kinds, op.Kind) || !strings.HasSuffix(op.Path, suffix) {
			return nil
		}
		s.failureCount.Add(1)
		return errno
	})), func(err error) { s.fatalErrors <- err })
	return s
}

func TestFlushOnFullDiskIsPacedAndResumes(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
			s := openFailingStore(t, vfs.NewMem(), errno, ".sst", kind)
			s.isFailing.Store(true)
			start, synced := time.Now(), make(chan error)
			go func() { synced <- s.Sync() }()
			for s.failureCount.Load() < 3 {
				time.Sleep(time.Millisecond)
			}
			if elapsed := time.Since(start); elapsed < 200*time.Millisecond {
				t.Errorf("%v, operation %d: 3 flushes failed within %s", errno, kind, elapsed)
			}
			s.isFailing.Store(false)
			require.NoError(t, <-synced)
		}
	}
}

func TestFailedFlushIsFatalAndFailsSync(t *testing.T) {
	s := openFailingStore(t, vfs.NewMem(), syscall.EIO, ".sst", errorfs.OpFileWrite)
	s.isFailing.Store(true)
	if err := s.Sync(); !errors.Is(err, syscall.EIO) || store.IsCorruption(err) || !errors.Is(<-s.fatalErrors, err) {
		t.Errorf("Sync returned %v, expected a reported EIO that is not corruption", err)
	}
}

func TestFailedSyncOfTextIsFatalAndNeverReferencedAfterRestart(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	s := openFailingStore(t, filesystem, syscall.EIO, ".text", errorfs.OpFileSyncTo, errorfs.OpFileSyncData)
	s.ApplyOperation(storetest.NewPut("acme", "a", 1, "durable", nil))
	require.NoError(t, s.Sync())
	s.isFailing.Store(true)
	s.ApplyOperation(storetest.NewPut("acme", "a", 2, "lost by the disk", nil))
	if err := <-s.fatalErrors; !errors.Is(err, syscall.EIO) {
		t.Fatalf("the fatal error is %v, expected EIO", err)
	}
	// The kernel reports the failure once, and keeps the pages readable.
	s.isFailing.Store(false)
	if err := s.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("a later Sync returned %v, expected EIO", err)
	}
	document, err := storetest.OpenWriter(t, filesystem.CrashClone(vfs.CrashCloneCfg{})).GetDocument("acme", "a")
	if require.NoError(t, err); document.Version != 1 {
		t.Errorf("the restarted store has version %d, expected 1, so that the log repeats the write", document.Version)
	}
}

func TestUnreadableSectorIsCorruption(t *testing.T) {
	for _, suffix := range []string{".text", ".sst"} {
		s := openFailingStore(t, vfs.NewMem(), syscall.EIO, suffix, errorfs.OpFileReadAt)
		_, updates := s.ApplyOperation(storetest.NewPut("acme", "a", 1, "text", nil))
		require.NoError(t, s.Sync())
		s.isFailing.Store(true)
		err := s.ReadText(updates[0].Document.GetTextKey(), func(_, _ []byte) error { return nil })
		if !store.IsCorruption(err) || len(s.fatalErrors) == 0 {
			t.Errorf("%s: error %v with %d reports, expected reported corruption", suffix, err, len(s.fatalErrors))
		}
		s.isFailing.Store(false)
	}
}

package kv

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// requireExitWithOne runs fail in a child process.
func requireExitWithOne(t *testing.T, expectedMessage string, fail func()) {
	const childVariable = "GENSWITCH_TEST_FATAL_ERROR"
	if os.Getenv(childVariable) != "" {
		fail()
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), expectedMessage)
}

func TestFatalErrorExitsWithOne(t *testing.T) {
	requireExitWithOne(t, "sync failed: EIO", func() { logger{slog.Default()}.Fatalf("sync failed: %s", "EIO") })
}

func TestFailedSyncOfMarkerExitsWithOne(t *testing.T) {
	requireExitWithOne(t, "cannot sync the store's directory: input/output error", func() {
		var hasMarker atomic.Bool
		filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "marker.manifest") {
				hasMarker.Store(true)
			} else if operation.Kind == errorfs.OpFileSync && operation.Path == "store" && hasMarker.Load() {
				return syscall.EIO
			}
			return nil
		}))
		require.NoError(t, filesystem.MkdirAll("store", 0o700))
		_, err := Open(Config{FS: filesystem, SyncTexts: func() error { return nil }, Directory: "store", Logger: slog.Default(), OnFatalError: func(error) {}})
		require.NoError(t, err)
	})
}

func TestSyncOfDirectoryWaitsForSpace(t *testing.T) {
	var syncCount atomic.Int64
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && operation.Path == "store" && syncCount.Add(1)%2 == 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.NoError(t, filesystem.MkdirAll("store", 0o700))
	opened, err := Open(Config{FS: filesystem, SyncTexts: func() error { return nil }, Directory: "store", Logger: slog.Default(), OnFatalError: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	require.NoError(t, opened.Close())
}

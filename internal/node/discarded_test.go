package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedDeletionOfDiscardedDataIsRetried(t *testing.T) {
	c := startCluster(t, 3)
	pendingFailures := map[errorfs.OpKind]error{errorfs.OpList: syscall.EMFILE, errorfs.OpRemoveAll: syscall.EIO}
	filesystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		defer delete(pendingFailures, operation.Kind)
		return pendingFailures[operation.Kind]
	}))
	directory := &dataDirectory{filesystem: filesystem, root: t.TempDir()}
	discardedPath := filepath.Join(directory.root, discardedName)
	require.NoError(t, os.MkdirAll(filepath.Join(discardedPath, "1"), 0o700))
	m := &member{id: c.findNodeID(c.nodes[0]), process: &process{pool: c.pool, watcher: c.watcher, directory: directory}}
	m.Logger = slog.New(slog.DiscardHandler)

	m.deleteDiscardedOnceUnneeded(c.newContext(), func() bool { return false }, func(context.Context) {}, func(context.Context) {})
	require.NoDirExists(t, discardedPath)
	require.Empty(t, pendingFailures)
}

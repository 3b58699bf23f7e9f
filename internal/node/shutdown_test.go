package node

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
)

func TestNodeThatWaitsForDiskSpaceExits(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var hasSpace atomic.Bool
	config := Config{
		DataDirectory: t.TempDir(), MarkDirectory: t.TempDir(), Listen: "127.0.0.1:0",
		Credentials: transporttest.CreateCredentials(t), Logger: slog.New(slog.DiscardHandler),
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if hasSpace.Load() || operation.Kind != errorfs.OpCreate || !strings.Contains(operation.Path, "MANIFEST") {
				return nil
			}
			cancel()
			return syscall.ENOSPC
		})),
	}
	result := make(chan error, 1)
	go func() { result <- RunUntilExit(ctx, config) }()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(testTimeout):
		t.Error("the node still runs")
	}
	hasSpace.Store(true)
	require.Eventually(t, func() bool {
		directory, err := openDataDirectory(vfs.Default, config.DataDirectory, config.Logger)
		return err == nil && directory.lock.Close() == nil
	}, testTimeout, 10*time.Millisecond, "the remaining goroutines end")
}

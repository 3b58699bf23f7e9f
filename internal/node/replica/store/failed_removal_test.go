package store_test

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestErasedDataLeavesFilesWhoseFirstRemovalFails(t *testing.T) {
	memory := vfs.NewMem()
	var failedPaths sync.Map
	writer := openIdleWriter(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpRemove || strings.Contains(operation.Path, "marker.") {
			return nil
		}
		if _, hasFailed := failedPaths.LoadOrStore(operation.Path, true); hasFailed {
			return nil
		}
		return syscall.EIO
	})))
	writer.ApplyOperation(storetest.NewPut("acme", erasedMarker, 1, erasedMarker, nil))
	require.NoError(t, writer.Sync())
	eraseAndSweep(t, writer, "acme")
	require.NotEmpty(t, findFilesWithMarker(t, memory))
	require.ErrorIs(t, writer.ScrubFiles(t.Context()), syscall.EIO)
	require.NoError(t, writer.ScrubFiles(t.Context()))
	require.Eventually(t, func() bool { return len(findFilesWithMarker(t, memory)) == 0 }, time.Minute, 10*time.Millisecond)
}

package store_test

import (
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestOpenWaitsForSpaceForEachMetadataFile(t *testing.T) {
	memory, operations := vfs.NewCrashableMem(), drawOperations(1)
	writer := storetest.OpenWriter(t, memory)
	for _, operation := range operations {
		writer.ApplyOperation(operation)
	}
	require.NoError(t, writer.Sync())

	type attempt struct {
		kind errorfs.OpKind
		path string
	}
	var refused sync.Map
	failFirstAttempts := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate && operation.Kind != errorfs.OpFileWrite || strings.Contains(operation.Path, textDirectory) {
			return nil
		}
		if _, wasRefused := refused.LoadOrStore(attempt{operation.Kind, operation.Path}, true); wasRefused {
			return nil
		}
		return syscall.ENOSPC
	})
	requireEqualRegisters(t, writer, storetest.OpenWriter(t, errorfs.Wrap(memory.CrashClone(vfs.CrashCloneCfg{}), failFirstAttempts)))
}

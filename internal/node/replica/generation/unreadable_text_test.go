package generation

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// The fixture fails the test at any fatal error.
func TestUnreadableTextIsIndexedOnceAPeerAnswers(t *testing.T) {
	f, intact := newFixture(t), storetest.OpenWriter(t, vfs.NewMem())
	var fetchCount atomic.Int64
	f.writer = storetest.OpenWriterWithConfig(t, store.Config{
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".text") {
				return syscall.EIO
			}
			return nil
		})),
		Directory: "store", OnFatalError: func(err error) { t.Error(err) },
		FetchText: func(_ store.TextKey, key []byte) ([]byte, error) {
			if fetchCount.Add(1) <= 2 {
				return nil, errors.New("the other replicas are down")
			}
			return intact.ReadLocalRecord(key)
		},
	})
	f.indexer.Store = f.writer.Reader
	for _, writer := range []*storetest.Writer{f.writer, intact} {
		writer.ApplyOperation(storetest.NewPut(org, "ticket", 1, "text", nil))
	}
	f.reopenGeneration(false)
	f.waitUntil("the generation is built", func() bool { return t.Failed() || f.index.GetStatus().Built })
	f.requireIndexEqualsStore()
}

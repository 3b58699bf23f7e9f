package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestCollectionWaitsForABuildWithinBounds(t *testing.T) {
	const documentCount = 400
	for name, release := range map[string]func(editDocuments func(count int), isBuilding *atomic.Bool){
		"the build ends": func(_ func(int), isBuilding *atomic.Bool) { isBuilding.Store(false) },
		"an hour passes": func(func(int), *atomic.Bool) { time.Sleep(time.Hour) },
		"the garbage grows": func(editDocuments func(int), _ *atomic.Bool) {
			editDocuments(documentCount)
			editDocuments(documentCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.RunTest(t, func(t *testing.T) {
				var isBuilding atomic.Bool
				isBuilding.Store(true)
				filesystem, version := vfs.NewMem(), int64(0)
				writer := storetest.OpenWriterWithConfig(t, store.Config{
					FS: filesystem, Directory: "store", TextFileBytes: 8 << 10, IsBuilding: isBuilding.Load, OnFatalError: func(err error) { t.Error(err) },
				})
				editDocuments := func(count int) {
					version++
					for id := range count {
						writer.ApplyOperation(newLongPut(id, version))
					}
					require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
				}
				editDocuments(documentCount)
				_, names := readTextFiles(t, filesystem)
				editDocuments(documentCount / 3)
				time.Sleep(time.Minute)
				_, remaining := readTextFiles(t, filesystem)
				require.Contains(t, remaining, names[0])

				release(editDocuments, &isBuilding)
				time.Sleep(time.Minute)
				_, remaining = readTextFiles(t, filesystem)
				require.NotContains(t, remaining, names[0])
			})
		})
	}
}

package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// Pebble queues a batch of over half a memtable beside the memtables, and flushes without being asked.
// Its own tests cover neither without a write-ahead log.
func TestCrashDuringFlushKeepsPrefixOfLargeAndSmallBatches(t *testing.T) {
	const batchCount, documentCount = 7, 40
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	writer := storetest.OpenWriter(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "MANIFEST-") && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileSync) {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}))
		}
		return nil
	})))
	countCrashes := func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return len(crashes)
	}
	initialCount := countCrashes()
	for version := range int64(batchCount) {
		batch := writer.NewBatch(storetest.Partition)
		for i := range documentCount {
			put := storetest.NewPut("o", fmt.Sprint(i), version+1, fmt.Sprint("text", version), nil)
			if version%3 == 1 {
				put.Content.Attributes = make([]byte, 9<<20/documentCount)
			}
			writer.State.Clock++
			_, err := batch.ApplyOperation(put, keyspace.Timestamp(writer.State.Clock))
			require.NoError(t, err)
		}
		writer.State.AppliedIndex++
		require.NoError(t, errors.Join(batch.Commit(writer.State), batch.Close()))
	}
	// A flush that has not started yet would take all batches at once.
	require.Eventually(t, func() bool { return countCrashes() > initialCount }, time.Minute, time.Millisecond)
	require.NoError(t, writer.Sync())

	mutex.Lock()
	defer mutex.Unlock()
	var hasPartialPrefix bool
	for _, crash := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
		recovered, currentCount := storetest.OpenWriter(t, crash), 0
		appliedIndex := recovered.State.AppliedIndex
		require.NoError(t, recovered.ScanDocuments(keyspace.FullRange, func(document store.Document) (err error) {
			var put *pb.Operation
			if put, err = recovered.BuildPut(document); uint64(put.Version) != appliedIndex {
				t.Fatalf("version of %s = %d, expected the applied index %d", document.ID, put.Version, appliedIndex)
			}
			currentCount++
			return err
		}))
		if appliedIndex > 0 && currentCount != documentCount {
			t.Fatalf("document count at applied index %d = %d, expected %d", appliedIndex, currentCount, documentCount)
		}
		hasPartialPrefix = hasPartialPrefix || appliedIndex > 1 && appliedIndex < batchCount
	}
	if !hasPartialPrefix {
		t.Fatal("no crash fell between two flushes")
	}
}

package generation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func countStagedFiles(x *Indexer) (count int) {
	for range x.stagedFiles.byPath.Range {
		count++
	}
	return count
}

func TestOpenTakesOverStagedFilesAndIndexesNothing(t *testing.T) {
	set := newReplicaSet(t, 3, 200)
	buildOnReplicas(false, set.replicas[:2]...)
	f := set.replicas[2]
	ix := f.index
	staged := f.indexer.GetStagedSegments(ix.partition)
	var copiedBytes atomic.Int64
	require.NoError(t, staged.CopyIndex(t.Context(), f.peers, ix.key, []NodeID{1, 2}, 0, func(byteCount int) { copiedBytes.Add(int64(byteCount)) }))
	require.InEpsilon(t, set.replicas[0].index.files.getTotalBytes(), copiedBytes.Load(), 0.1)
	require.Positive(t, countStagedFiles(f.indexer))

	require.NoError(t, f.indexer.FS.RemoveAll(f.indexer.getPartitionDirectory(ix.partition)))
	require.NoError(t, staged.Adopt())
	f.reopenGeneration(true)
	require.Zero(t, countStagedFiles(f.indexer))
	require.NoError(t, staged.Discard())
	buildOnReplicas(true, f)
	_, unitCount := countBuiltUnits(f)
	require.Zero(t, unitCount)
}

func TestListedSegmentsAreSentAfterTheyHaveLeftTheIndex(t *testing.T) {
	set := newReplicaSet(t, 2, 200)
	source, f := set.replicas[0], set.replicas[1]
	buildOnReplicas(false, source)
	var copiedBytes atomic.Int64
	copier := segmentCopier{
		peers: f.peers, partition: f.index.partition, key: f.index.key, files: f.index.files, sources: []NodeID{1},
		adoptFile: func(file *storedFile) error {
			copiedBytes.Add(int64(file.GetSize()))
			return nil
		},
	}
	listed, _ := copier.listSegments(t.Context(), []string{org}, 0)
	require.NotEmpty(t, listed)
	// The listing's timeout must not depend on the machine's speed.
	source.indexer.listings.listings[0].expiry.Reset(time.Hour)
	for document := range 200 {
		source.applyOperation(storetest.NewDelete(org, fmt.Sprint(document), 2))
	}
	require.Eventually(t, func() bool { return len(source.index.listPublishedSegments([]string{org})) == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, copier.fetchSegments(t.Context(), listed))
	require.Greater(t, copiedBytes.Load(), int64(listed[0].ByteCount))
}

package generation

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestFilesAheadOfTheStoreCountOnceTheLogIsReplayed(t *testing.T) {
	const documentCount, flushedCount = 100, 40
	var log []*pb.Operation
	for i := range documentCount {
		log = append(log, storetest.NewPut(fmt.Sprint("org", i/80), fmt.Sprint(i), 1, fmt.Sprint("common word", i), nil))
	}
	before := newFixture(t)
	for _, operation := range log {
		before.applyOperation(operation)
	}
	before.reopenGeneration(false)
	before.waitUntilBuilt()
	before.index.Close()

	// The generation is paused, so every indexed document comes from the files.
	after := &fixture{T: t, writer: storetest.OpenWriter(t, vfs.NewMem()), catalog: catalog.New(), indexer: before.indexer, peers: before.peers}
	for _, operation := range log[:flushedCount] {
		after.applyOperation(operation)
	}
	after.reopenGeneration(true)
	defer after.index.Close()
	for _, operation := range log[flushedCount:] {
		after.applyOperation(operation)
	}
	indexedCount := 0
	for _, owner := range after.catalog.GetOrgs() {
		for range after.index.PinIndex(owner).Index.GetDocuments() {
			indexedCount++
		}
	}
	if indexedCount != documentCount {
		t.Fatalf("the index has %d documents, expected %d", indexedCount, documentCount)
	}
}

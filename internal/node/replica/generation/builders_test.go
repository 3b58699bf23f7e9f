package generation

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func generateAttachment(seed byte, lineCount int) string {
	var text []byte
	random, line := rand.NewChaCha8([32]byte{seed}), make([]byte, 57)
	for range lineCount {
		_, _ = random.Read(line)
		text = append(base64.StdEncoding.AppendEncode(text, line), '\n')
	}
	return string(text)
}

func TestSmallTaskWithManyTermsLeavesItsTextsToAWorker(t *testing.T) {
	for name, lineCounts := range map[string][]int{"one text": {5000, 1}, "many texts": {1000, 1000, 1000, 1000, 1000, 1000, 1000}} {
		f, settings := newFixture(t), newSettings(false)
		f.applyOperation(storetest.NewPut(org, "first", 1, "text", nil))
		settings.Scheme = []byte(analysis.Presets[2].SchemeJSON)
		var err error
		f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), settings)
		require.NoError(t, err)
		f.waitUntilBuilt()
		o := f.index.getOrgIndex(f.catalog.GetOrg(org))
		holdRound(o)
		for i, lineCount := range lineCounts {
			f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, generateAttachment(byte(i), lineCount), nil))
		}
		r, tasks := o.planRound()
		require.True(t, tasks[0].isSmall(), name)
		output, err := r.buildSegment(tasks[0], r.view)
		require.NoError(t, err)
		require.NotEmpty(t, output.indexed, name)
		require.NotEmpty(t, output.remainder, name)
		r.runTasks(tasks)
		f.requireIndexEqualsStore()
	}
}

func TestIdleWorkersOfManySchemesStayWithinTheirMemory(t *testing.T) {
	f, _ := newBuiltFixture(t)
	f.indexer.stopIdleWorkers(0)
	f.indexer.workers.maxBytes = 1
	for i := range 3 {
		other := &Index{indexer: f.indexer, schemeKey: fmt.Sprint(i)}
		require.NoError(t, other.runWorker(builder.LowPriority, func(worker *builder.Worker) error {
			_, err := worker.BuildSegments(t.Context(), []byte(analysis.InitialSchemeJSON), func(func(string, builder.Text) error) error { return nil })
			return err
		}))
	}
	idle := f.indexer.workers.takeIdleItems(0)
	for _, worker := range idle {
		worker.Stop()
	}
	require.Len(t, idle, 1)
}

func TestIdleCacheEvictsItsOldestItems(t *testing.T) {
	cache := idleCache[string]{maxBytes: 10}
	require.Empty(t, cache.putItem("scheme", "first", 4))
	require.Empty(t, cache.putItem("other", "second", 6))
	require.Equal(t, []string{"first"}, cache.putItem("scheme", "third", 1))
	require.Equal(t, []string{"second", "third"}, cache.putItem("scheme", "large", 11))
}

package search

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestASegmentIsExtendedOnlyWhileItsQueryRateRepaysIt(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		scheme, random := mustParseScheme(t, analysis.BenchmarkSchemeJSON), rand.New(rand.NewPCG(1, 1))
		documents := make([]reference.Document, 1000)
		for i := range documents {
			documents[i] = generateDocument(random, fmt.Sprint(i))
		}
		index, removedCount := buildIndex(scheme, documents...), 0
		searchAndMerge := func(queryCount int, interval time.Duration, deleteCount int) (isExtended bool) {
			for range queryCount {
				searchView(t, index.GetView(), parser.ParseQuery(scheme, `"the vpn" token`, false), Options{Limit: 10})
				time.Sleep(interval)
				runMerges(t, index)
			}
			for ; deleteCount > 0; deleteCount, removedCount = deleteCount-1, removedCount+1 {
				index.Remove(Ordinal(removedCount))
			}
			runMerges(t, index)
			return index.GetView().sources[0].IsExtended()
		}
		require.False(t, searchAndMerge(500, time.Minute, 0))
		require.True(t, searchAndMerge(500, time.Millisecond, 0))
		require.True(t, searchAndMerge(100, time.Millisecond, 400), "a rewrite under load must keep the extension")
		require.False(t, searchAndMerge(10, 100*time.Hour, 300), "a rewrite without load must drop it")
	})
}

func TestASegmentIsNotExtendedBeyondTheSizeLimit(t *testing.T) {
	for overlap, isExpected := range map[int]bool{4: true, 30: false} {
		scheme := mustParseScheme(t, fmt.Sprintf(`{"analyzer":{"tokenizer":"simple"},"chunker":{"type":"window","size":32,"overlap":%d}}`, overlap))
		documents := make([]reference.Document, minExtendedDocuments)
		for i := range documents {
			documents[i] = reference.Document{ID: fmt.Sprint(i), Body: buildDistinctWords(500)}
		}
		index := buildIndex(scheme, documents...)
		only := index.slots[0]
		only.searchWork.Store(1 << 40)
		index.maxMergeBytes = only.estimateLiveBytes()
		require.Equal(t, isExpected, index.PlanMerge() != nil, "overlap=%d", overlap)
		require.Equal(t, isExpected, extendSegment(t, only.segment).GetSize() < maxExtendedSizeRatio*index.maxMergeBytes)
	}
}

package parser

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func parseTechnicalQuery(t *testing.T, text string, environment Environment) *Query {
	scheme, err := analysis.ParseScheme([]byte(analysis.Presets[2].SchemeJSON))
	require.NoError(t, err)
	return ParseRequest(scheme, &pb.SearchRequest{Query: text}, environment)
}

func TestThesauriStayWithinTheirCache(t *testing.T) {
	const maxBytes = 4 << 20
	encodeSets := func(seed int) *synonym.Value {
		var sets synonym.Sets
		for i := range 1000 {
			sets = append(sets, []string{fmt.Sprint("first", seed, i), fmt.Sprint("second", i), fmt.Sprint("third word ", i)})
		}
		encoded, err := sets.Encode()
		require.NoError(t, err)
		return &synonym.Value{Encoded: encoded}
	}
	cache, query := NewThesaurusCache(maxBytes), parseTechnicalQuery(t, "word", Environment{})
	require.Same(t, cache.loadThesaurus(query, encodeSets(0), nil), cache.loadThesaurus(query, encodeSets(0), nil))
	cache = NewThesaurusCache(maxBytes)
	var start, end runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&start)
	var values []*synonym.Value
	for seed := range 12 {
		values = append(values, encodeSets(seed))
		parseTechnicalQuery(t, "word", Environment{Synonyms: values[seed], Thesauri: cache})
	}
	runtime.GC()
	runtime.ReadMemStats(&end)
	require.Less(t, int64(end.HeapAlloc)-int64(start.HeapAlloc), int64(2*maxBytes))
	require.NotZero(t, cache.entries.EstimatedSize())
	runtime.KeepAlive(values)
}

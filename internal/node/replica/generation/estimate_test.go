package generation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestEstimateIsNearTheSizeOfTheBuiltGeneration(t *testing.T) {
	for _, vocabularySize := range []int{10, 1_000_000} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
		for document := range 600 {
			var body strings.Builder
			for range 300 {
				fmt.Fprintf(&body, "w%d ", random.IntN(vocabularySize))
			}
			f.applyOperation(storetest.NewPut(fmt.Sprint("org", random.IntN(1+random.IntN(30))), fmt.Sprint(document), 1, body.String(), nil))
		}
		f.reopenGeneration(true)
		estimate, err := f.indexer.EstimateBuild(t.Context(), f.generation.GetSettings().Scheme, []*catalog.Catalog{f.generation.catalog}, 1)
		require.NoError(t, err)
		require.Zero(t, f.generation.files.getTotalBytes())
		buildOnReplicas(false, f)
		require.InEpsilon(t, f.generation.files.getTotalBytes(), estimate.DiskBytes, 0.1, "vocabularySize=%d", vocabularySize)
		require.Positive(t, estimate.Seconds)
	}
}

package generation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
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
		f.indexer.diskSampleTimeout = time.Hour // After a timeout, the estimate uses no sample.
		estimate, err := f.indexer.EstimateBuild(t.Context(), &pb.EstimateBuildRequest{Scheme: f.index.GetSettings().Scheme, IsDiskOnly: true},
			[]*catalog.Catalog{f.index.catalog}, 1)
		require.NoError(t, err)
		require.Zero(t, f.index.files.getTotalBytes())
		buildOnReplicas(false, f)
		require.InEpsilon(t, f.index.files.getTotalBytes(), estimate.DiskBytes, 0.1, "vocabularySize=%d", vocabularySize)
		require.Positive(t, estimate.Seconds)
	}
}

func TestEstimateLeavesOutSharedIndexes(t *testing.T) {
	f := newReplicaSet(t, 1, 40).replicas[0]
	planned := &pb.Generation{Id: 2, Scheme: f.index.GetSettings().Scheme, Indexes: []*pb.IndexUse{{Id: 1}, {Id: 2, Orgs: []string{"small4"}}}}
	request := &pb.EstimateBuildRequest{Generation: planned, IsDiskOnly: true}
	estimate, err := f.indexer.EstimateBuild(t.Context(), request, []*catalog.Catalog{f.catalog}, 1)
	require.NoError(t, err)
	require.EqualValues(t, f.catalog.GetView("small4").Size.TextBytes, estimate.TextBytes)
	require.Positive(t, estimate.DiskBytes)
	require.Less(t, estimate.DiskBytes, estimate.TextBytes)
	planned.Indexes = planned.Indexes[:1]
	estimate, err = f.indexer.EstimateBuild(t.Context(), request, []*catalog.Catalog{f.catalog}, 1)
	require.NoError(t, err)
	require.Zero(t, estimate.DiskBytes)
}

func TestEachWorkerPaysForItsColdStartOnce(t *testing.T) {
	samples := []sample{{cost: 10, cpuSeconds: 4}, {cost: 10, cpuSeconds: 1}}
	for cost, expected := range map[float64]float64{5: 2, 20: 5, 120: 15} {
		require.InDelta(t, expected, extrapolateSeconds(samples, cost), 1e-9, "cost=%v", cost)
	}
}

func TestSamplesStartInProportionToText(t *testing.T) {
	f := newFixture(t)
	for document := range 1000 {
		f.applyOperation(storetest.NewPut("org", fmt.Sprint(document), 1, strings.Repeat("ticket ", 1+document/998*10_000), nil))
	}
	f.reopenGeneration(true)
	indexes, _, err := listNewIndexes(&pb.Generation{Scheme: f.index.GetSettings().Scheme}, []*catalog.Catalog{f.catalog})
	require.NoError(t, err)
	// Each sample is one document, and the last two documents are two thirds of the cost.
	samples, err := f.indexer.buildSamples(t.Context(), indexes[0], 20*70_000, 1)
	require.NoError(t, err)
	require.InDelta(t, 30, len(samples), 2, "expected 20 large documents, and half as many small ones")
}

func TestSlowSampleIsReplacedByHalfOfTheNewIndexesText(t *testing.T) {
	f := newReplicaSet(t, 1, 40).replicas[0]
	f.indexer.diskSampleTimeout = 0
	planned := &pb.Generation{Id: 2, Scheme: f.index.GetSettings().Scheme, Indexes: []*pb.IndexUse{{Id: 1}, {Id: 2, Orgs: []string{"small4"}}}}
	estimate, err := f.indexer.EstimateBuild(t.Context(), &pb.EstimateBuildRequest{Generation: planned, IsDiskOnly: true}, []*catalog.Catalog{f.catalog}, 1)
	require.NoError(t, err)
	require.EqualValues(t, f.catalog.GetView("small4").Size.TextBytes/2, estimate.DiskBytes)
}

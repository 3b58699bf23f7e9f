package cut

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// simulationWithGap has a later map, from which the second partition has been removed.
type simulationWithGap struct {
	*simulation
	startsWithEarlierMap bool
}

func (s simulationWithGap) FollowSplits(ctx context.Context, keys keyspace.Range, attempt func(*clustermap.Map) error) error {
	return s.simulation.FollowSplits(ctx, keys, func(earlier *clustermap.Map) error {
		if s.startsWithEarlierMap {
			if err := attempt(earlier); !apierror.HasCode(err, apierror.WrongRange) {
				return err
			}
		}
		encoded := earlier.Encoded.CloneVT()
		encoded.RemovedPartitionIds = []uint32{encoded.Partitions[1].Id}
		encoded.Partitions = slices.Delete(encoded.Partitions, 1, 2)
		current, err := clustermap.Decode(encoded)
		if err != nil {
			return err
		}
		return attempt(current)
	})
}

func TestRouterWithEarlierMapContinuesSectionWithGap(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulation(seed)
		later, earlier := Coordinator{Cluster: simulationWithGap{s, false}}, Coordinator{Cluster: simulationWithGap{s, true}}
		parts, err := later.BeginCut(t.Context(), simulatedOrg, 0)
		require.NoError(t, err)
		parts, err = earlier.AdvanceSection(t.Context(), parts, parts[0].CutId, true)
		require.NoError(t, err)
		for _, part := range parts {
			part.ReadTimestamp = part.MarkerClock
		}
		require.NoError(t, earlier.SealSection(t.Context(), parts))
	}
}

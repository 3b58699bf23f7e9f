package router

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

func TestFeedResumesFromAnyPosition(t *testing.T) {
	for seed := range uint64(10) {
		m, random := newFeedModel(seed), rand.New(rand.NewPCG(seed, 1))
		m.org, m.maxWritesPerCall = []string{"o", splitOrg}[seed%2], 4
		f := startFixture(t, &m.fakeNode)
		replayed, after, provisionalCount := map[string]int64{}, "", 0
		for pageIndex := range 31 {
			isLast := pageIndex == 30
			if isLast {
				m.runLocked(func() { m.maxWritesPerCall = 0 })
			}
			page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after})
			require.NoError(t, err)
			if !isLast {
				page.Changes = page.Changes[:max(len(page.Changes)-random.IntN(3), 0)]
			}
			for _, change := range page.Changes {
				require.Greater(t, change.Position, after)
				require.GreaterOrEqual(t, page.Next, change.Position)
				if after, replayed[change.ID] = change.Position, change.Version; len(after) > len(keyspace.Position{}.String()) {
					provisionalCount++
				}
			}
		}
		m.runLocked(func() { require.Equal(t, m.versions, replayed, "seed %d", seed) })
		require.Positive(t, provisionalCount, "seed %d", seed)
	}
}

func TestFeedDeliversIndependentWritesOnce(t *testing.T) {
	m := newFeedModel(1)
	m.idsPerPartition, m.maxWritesPerCall = math.MaxInt, 4
	f := startFixture(t, &m.fakeNode)
	isDelivered, after := map[string]bool{}, ""
	for range 30 {
		page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after})
		require.NoError(t, err)
		require.True(t, page.CaughtUp)
		for _, change := range page.Changes {
			require.False(t, isDelivered[change.ID], "%+v", change)
			isDelivered[change.ID] = true
		}
		after = page.Next
	}
	require.NotEmpty(t, isDelivered)
}

// The position is from a reader of other partitions, so next cannot advance.
func TestIdleFeedCatchesUpAfterProvisionalPosition(t *testing.T) {
	after := keyspace.FeedPosition{Complete: keyspace.Position{Timestamp: 5, Partition: math.MaxUint32}, Change: keyspace.Position{Timestamp: 9}}.String()
	page, err := startFixture(t, &newFeedModel(1).fakeNode).client.ReadChanges(t.Context(), client.ChangesRequest{After: after})
	require.NoError(t, err)
	require.True(t, page.CaughtUp)
	require.Equal(t, after, page.Next)
}

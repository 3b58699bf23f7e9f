package generation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/sharing"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestIndexKeepsNothingForOrganizationsOutsideItsScope(t *testing.T) {
	f, settings := newFixture(t), newSettings(false)
	for i := range 20 {
		f.applyOperation(storetest.NewPut(fmt.Sprint("org", i), "first", 1, "text", nil))
	}
	settings.Scope = sharing.Layout{Uses: []*pb.IndexUse{{}, {Orgs: []string{org}}}}.GetScope(1)
	var err error
	f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), settings)
	require.NoError(t, err)
	f.waitUntilBuilt()
	for _, name := range []string{org, "org1", "new"} {
		f.applyOperation(storetest.NewPut(name, "second", 1, "text", nil))
		edited, clock := f.catalog.GetOrg(name), keyspace.Timestamp(f.writer.State.Clock)
		f.index.NotifyEdit(edited, clock, 4)
		f.index.WaitForWatermark(t.Context(), edited, clock)
		require.Zero(t, f.index.GetReplayLag(edited))
		require.False(t, f.index.CancelsIndexing(edited, 1, 0))
	}
	_, err = f.index.PinView(t.Context(), "org1", time.Millisecond)
	require.ErrorIs(t, err, ErrCatchingUp)
	require.Len(t, f.index.getOrgIndexes(), 1)
	f.requireIndexEqualsStore()
}

func TestRunningIndexHasNoLagForAScopeWithoutItsBacklog(t *testing.T) {
	f, o := newBuiltFixture(t)
	holdRound(o)
	f.applyOperation(storetest.NewPut(org, "new", 1, "ticket", nil))
	layout := sharing.Layout{Uses: []*pb.IndexUse{{}, {Orgs: []string{org}}}}
	f.index.mutex.Lock()
	f.index.busy[o] = struct{}{}
	f.index.mutex.Unlock()
	require.Zero(t, f.index.GetStatusForScope(layout.GetScope(0)).LagSeconds)
	require.Positive(t, f.index.GetStatusForScope(layout.GetScope(1)).LagSeconds)
}

func TestStatusMeasuresItsScopeOnlyAfterTheCatalogHasGrown(t *testing.T) {
	const orgCount = 2 * remeasureDivisor
	f, settings := newFixture(t), newSettings(false)
	settings.Ready = true
	for i := range orgCount {
		f.applyOperation(storetest.NewPut(fmt.Sprint("org", i), "first", 1, "text", nil))
	}
	settings.Scope = sharing.Layout{Uses: []*pb.IndexUse{{}, {Orgs: []string{org}}}}.GetScope(1)
	var err error
	f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), settings)
	require.NoError(t, err)
	f.waitUntilBuilt()
	for i, expectedCount := range []uint64{1, 1, 1, 4} {
		require.Equal(t, expectedCount, f.index.GetStatus().DocumentsTotal, "after %d puts", i)
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, "text", nil))
	}
}

package generation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestOnlyAnIdleMachineConsolidatesALargeIndexAndDerivesItsMaps(t *testing.T) {
	const segmentCount = 13
	f := newFixture(t)
	f.stopMaintenance()
	// This filesystem reports no usage, so the test does not depend on the free space.
	f.indexer.Pressure = pressure.New(vfs.NewMem(), "")
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	body := strings.Repeat("first second third fourth ", 300)
	for i := range segmentCount {
		f.index.SetSettings(newSettings(true))
		for j := range 100 {
			f.applyOperation(storetest.NewPut(org, fmt.Sprint(i, " ", j), 1, body, &pb.ACL{Version: 1}))
		}
		f.index.SetSettings(newSettings(false))
		f.pinFreshView()
	}
	o := f.index.getOrgIndex(f.catalog.GetOrg(org))
	countSegments := func() int { return len(slices.Collect(o.published.Load().index.GetSegments())) }
	require.Equal(t, segmentCount, countSegments())
	// Three segments fit in a merge. A document has 1,200 positions, and each counts as a byte.
	o.mutex.Lock()
	o.index.LimitMergeMemory(3 * 320 * 1200)
	o.mutex.Unlock()
	runMaintenances := func(count int, endsLoads bool) {
		for range count {
			f.indexer.startIdleWork([]*Index{f.index}, endsLoads)
			f.waitUntilIdle(consolidationClass, derivationClass)
		}
	}

	runMaintenances(minIdleIntervals, false)
	building := newSettings(false)
	building.Ready = false
	f.index.SetSettings(building)
	runMaintenances(minIdleIntervals, true)
	f.index.SetSettings(newSettings(false))
	runMaintenances(minIdleIntervals-1, true)
	f.indexer.listings.listings = []*pinnedListing{{index: f.index}}
	runMaintenances(minIdleIntervals, true)
	f.indexer.listings.listings = nil
	require.Equal(t, segmentCount, countSegments())
	require.False(t, o.published.Load().index.HasImpactMaps())

	f.waitUntil("the index has maps", func() bool {
		runMaintenances(1, true)
		return o.published.Load().index.HasImpactMaps()
	})
	require.Equal(t, 5, countSegments())
	f.requireIndexEqualsStore()
}

package build

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// catalogOrg is an organization without an index.
type catalogOrg struct {
	Org
	org *catalog.Org
}

func (o catalogOrg) GetCatalog() *catalog.Org    { return o.org }
func (o catalogOrg) GetDocuments() *catalog.View { return o.org.GetView() }

// drawPlannedOrgs gives each text its timestamp as its ordinal.
func drawPlannedOrgs(random *rand.Rand) []PlannedOrg {
	orgs := make([]PlannedOrg, 1+random.IntN(60))
	for i := range orgs {
		orgs[i].org = catalogOrg{org: &catalog.Org{Hash: random.Uint64()}}
	}
	sizes, maxTextBytes := rand.NewZipf(random, 1.2, 1, uint64(len(orgs)-1)), uint32(1)<<(10+random.IntN(13))
	for number := range random.IntN(2000) {
		planned, text := &orgs[sizes.Uint64()], plannedText{keyspace.Timestamp(number + 1), catalog.Ordinal(number + 1), 1 + random.Uint32N(maxTextBytes)}
		planned.texts, planned.bytes = append(planned.texts, text), planned.bytes+int64(text.bytes)
	}
	return orgs
}

func mapOrdinalsToUnits(t *testing.T, units []*unit) map[catalog.Ordinal]UnitID {
	ids := map[catalog.Ordinal]UnitID{}
	for _, filled := range units {
		require.Less(t, filled.bytes, int64(maxPieceBytes*3/2))
		for _, part := range filled.parts {
			for _, ordinal := range part.ordinals {
				require.Zero(t, ids[ordinal], "ordinal %d is in two units", ordinal)
				ids[ordinal] = filled.id
			}
		}
	}
	return ids
}

func TestEachTextIsInOneUnitAndStaysThereAfterDeletes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		orgs, textCount := drawPlannedOrgs(random), 0
		ids := planUnits(orgs, defaultMinUnitBytes)
		before := mapOrdinalsToUnits(t, fillUnits(ids, orgs))
		for _, planned := range orgs {
			textCount += len(planned.texts)
		}
		require.Len(t, before, textCount)
		for i := range orgs {
			orgs[i].texts = slices.DeleteFunc(orgs[i].texts, func(text plannedText) bool {
				if random.IntN(3) > 0 {
					return false
				}
				delete(before, text.ordinal)
				return true
			})
		}
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		require.Equal(t, before, mapOrdinalsToUnits(t, fillUnits(ids, orgs)))
	}
}

func TestUnitStaysWithinItsLimitWhenTextsGrow(t *testing.T) {
	writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
	putTexts := func(version int64, body string) {
		for i := range 128 {
			_, updates := writer.ApplyOperation(storetest.NewPut("org", fmt.Sprint(i), version, body, nil))
			for _, update := range updates {
				documents.ApplyUpdate(update)
			}
		}
	}
	putTexts(1, "short")
	org := catalogOrg{org: documents.GetOrg("org")}
	orgs := []PlannedOrg{ListDocuments(org, org.GetDocuments())}
	units := fillUnits(planUnits(orgs, defaultMinUnitBytes), orgs)
	require.Len(t, units, 1)
	const textBytes = 512 << 10
	putTexts(2, "grown"+strings.Repeat(" ", textBytes))

	texts, _ := listTexts(units[0].parts, units[0].bytes)
	require.NotEmpty(t, texts)
	require.LessOrEqual(t, len(texts), maxUnitBytes/textBytes+1)
}

func TestLargeUnitsAreDueEarlyAlsoBesideSmallOnes(t *testing.T) {
	var units []*unit
	for _, byteCount := range append(slices.Repeat([]int64{maxPieceBytes}, 20), 1<<20) {
		units = append(units, &unit{bytes: byteCount})
	}
	costs, dueCost := computeUnitCosts(units), int64(0)
	for _, cost := range costs[:20] {
		dueCost += cost
	}
	require.Less(t, dueCost, (dueCost+costs[20])*2/3)
	require.Less(t, dueCost+costs[20], 2*computeUnitCosts([]*unit{{bytes: 1 << 20}, {bytes: 1 << 20}})[1]*2/3, "a large pass ends before a small one")
}

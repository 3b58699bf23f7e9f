package generation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// drawPlannedOrgs gives each text its timestamp as its ordinal.
func drawPlannedOrgs(random *rand.Rand) []plannedOrg {
	orgs := make([]plannedOrg, 1+random.IntN(60))
	for i := range orgs {
		orgs[i].orgIndex = &orgIndex{org: &catalog.Org{Hash: random.Uint64()}}
	}
	sizes, maxTextBytes := rand.NewZipf(random, 1.2, 1, uint64(len(orgs)-1)), uint32(1)<<(10+random.IntN(13))
	for number := range random.IntN(2000) {
		planned, text := &orgs[sizes.Uint64()], plannedText{keyspace.Timestamp(number + 1), catalog.Ordinal(number + 1), 1 + random.Uint32N(maxTextBytes)}
		planned.texts, planned.bytes = append(planned.texts, text), planned.bytes+int64(text.bytes)
	}
	return orgs
}

func mapOrdinalsToUnits(t *testing.T, units []*unit) map[catalog.Ordinal]unitID {
	ids := map[catalog.Ordinal]unitID{}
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

package sharing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// testOrgs ends with a name that no override has.
var testOrgs = []string{"a", "b", "c", "d", "unlisted"}

// newGeneration uses the window size as the identity of an analysis.
func newGeneration(id uint64, defaultSize int, sizes map[string]int) *pb.Generation {
	var overrides []string
	for org, size := range sizes {
		overrides = append(overrides, fmt.Sprintf(`{"orgs":[%q],"chunker":{"type":"window","size":%d}}`, org, size))
	}
	const format = `{"analyzer":{"tokenizer":"simple"},"chunker":{"type":"window","size":%d},"scorer":{"type":"bm25","title_boost":%d},"overrides":[%s]}`
	return &pb.Generation{Id: id, Uuid: make([]byte, 16), Scheme: fmt.Appendf(nil, format, defaultSize, id, strings.Join(overrides, ","))}
}

func formatKey(use *pb.IndexUse) string { return fmt.Sprintf("%d-%x", use.Id, use.Uuid) }

func TestOrgSharesExactlyTheReadyIndexesWithItsAnalysis(t *testing.T) {
	for seed := range uint64(60) {
		random, configuration := rand.New(rand.NewPCG(seed, 0)), &pb.Configuration{}
		sizesByIndex := map[string]int{}
		for id := uint64(1); id <= 20; id++ {
			sizes := map[string]int{}
			for range random.IntN(4) {
				sizes[testOrgs[random.IntN(len(testOrgs)-1)]] = 1 + random.IntN(3)
			}
			generation, sources := newGeneration(id, 1+random.IntN(3), sizes), configuration
			if random.IntN(8) == 0 {
				sources = nil
			}
			require.NoError(t, PlanIndexes(generation, sources))
			layout, err := ParseLayout(generation)
			require.NoError(t, err)
			for _, org := range testOrgs {
				position, size := layout.FindUse(org), layout.Scheme.ResolveOrg(org).Chunker.Size
				use, candidates := layout.Uses[position], []string{}
				for _, existing := range sources.GetGenerations() {
					source := Layout{Uses: ListUses(existing)}
					if key := formatKey(source.Uses[source.FindUse(org)]); existing.Ready && sizesByIndex[key] == size {
						candidates = append(candidates, key)
					}
				}
				if len(candidates) > 0 {
					require.Contains(t, candidates, formatKey(use), "seed %d", seed)
				} else {
					require.Equal(t, id, use.Id, "seed %d", seed)
				}
				require.Contains(t, []int{0, size}, sizesByIndex[formatKey(use)], "seed %d", seed)
				sizesByIndex[formatKey(use)] = size
				require.Contains(t, string(layout.EncodeIndexScheme(position)), fmt.Sprintf(`"size":%d`, size))
				for other := range layout.Uses {
					require.Equal(t, other == position, layout.GetScope(other).ContainsOrg(org))
				}
			}
			generation.Ready = random.IntN(4) > 0
			configuration.Generations = slices.DeleteFunc(append(configuration.Generations, generation), func(*pb.Generation) bool { return random.IntN(3) == 0 })
		}
	}
}

func TestTFIDFSharesNoIndexOfBM25(t *testing.T) {
	for types, isShared := range map[[2]string]bool{{"bm25", "tfidf"}: false, {"tfidf", "bm25"}: true, {"tfidf", "tfidf"}: true} {
		var generations [2]*pb.Generation
		for i, scorerType := range types {
			scheme := fmt.Appendf(nil, `{"analyzer":{"tokenizer":"simple"},"scorer":{"type":%q}}`, scorerType)
			generations[i] = &pb.Generation{Id: uint64(i + 1), Uuid: make([]byte, 16), Scheme: scheme, Ready: true}
		}
		require.NoError(t, PlanIndexes(generations[1], &pb.Configuration{Generations: generations[:1]}))
		require.Equal(t, isShared, ListUses(generations[1])[0].Id == 1, types)
	}
}

func TestScopeOperationsEqualThoseOfSets(t *testing.T) {
	var scopes []Scope
	for _, orgs := range [][]string{nil, {"a"}, {"b"}, {"a", "b"}, {"b", "c"}} {
		scopes = append(scopes, Scope{true, orgs}, Scope{false, orgs})
	}
	for _, first := range scopes {
		for _, second := range scopes {
			isSubset := true
			for _, org := range testOrgs {
				require.Equal(t, first.ContainsOrg(org) || second.ContainsOrg(org), first.Union(second).ContainsOrg(org))
				isSubset = isSubset && (first.ContainsOrg(org) || !second.ContainsOrg(org))
			}
			require.Equal(t, isSubset, first.ContainsScope(second), "%v, %v", first, second)
		}
	}
}

func TestAccumulatedIndexesAreJoinedWithoutAFullBuild(t *testing.T) {
	configuration := &pb.Configuration{}
	for id := uint64(1); id <= 3*maxIndexCount; id++ {
		generation := newGeneration(id, 1, map[string]int{fmt.Sprint(id): 2})
		require.NoError(t, PlanIndexes(generation, configuration))
		require.LessOrEqual(t, len(generation.Indexes), maxIndexCount)
		layout, err := ParseLayout(generation)
		require.NoError(t, err)
		require.EqualValues(t, 1, layout.Uses[layout.FindUse("unlisted")].Id)
		for org := uint64(1); org <= id; org++ {
			position := layout.FindUse(fmt.Sprint(org))
			require.NotZero(t, position, "the first index has lost the organization %d", org)
			require.Equal(t, org == id, strings.Contains(string(layout.EncodeIndexScheme(position)), `"size":2`))
		}
		generation.Ready, configuration.Generations = true, []*pb.Generation{generation}
	}
}

func TestAccumulatedNamesRequireAFullBuild(t *testing.T) {
	configuration := &pb.Configuration{}
	for id := uint64(1); id <= maxListedBytes/256+1; id++ {
		generation := newGeneration(id, 1, map[string]int{fmt.Sprintf("%0256d", id): 2})
		if err := PlanIndexes(generation, configuration); err != nil {
			require.ErrorContains(t, err, "set full")
			require.NoError(t, PlanIndexes(generation, nil))
			require.Len(t, generation.Indexes, 2)
			return
		}
		generation.Ready, configuration.Generations = true, []*pb.Generation{generation}
	}
	t.Fatal("the listed names have no limit")
}

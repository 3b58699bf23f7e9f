package guess

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

var testKey = Key{"acme", 7}

// listEntries takes "member>group" for an addition, and "member<group" for a removal.
func listEntries(timestamp uint64, texts ...string) *pb.MembershipList {
	list := &pb.MembershipList{Timestamp: timestamp}
	for _, text := range texts {
		index := strings.IndexAny(text, "<>")
		list.Entries = append(list.Entries, &pb.MembershipEntry{Member: text[:index], Group: text[index+1:], IsRemoved: text[index] == '<'})
	}
	return list
}

func newTestSource(t *testing.T, texts ...string) (*pb.HomeCopy, *analysis.Scheme) {
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	require.NoError(t, err)
	return &pb.HomeCopy{Table: &pb.StatisticsTable{Id: 1, DocumentCount: 10, RareFrequency: 2}, Memberships: listEntries(10, texts...)}, scheme
}

func TestCopyFollowsNestedGroupsAndChangesThatArriveOutOfOrder(t *testing.T) {
	source, scheme := newTestSource(t, "user:ann>group:a", "group:a>group:b", "group:b>group:a", "user:bob>group:c")
	guesser := newCopy(testKey, source, scheme, nil).NewGuesser(2)
	requireNames := func(expected string) {
		t.Helper()
		query, principals := guesser.GuessSearch(&pb.SearchRequest{Org: testKey.Org, User: "ann", Query: "vpn"})
		require.Equal(t, strings.Fields(expected), principals.Names)
		require.Equal(t, []uint64{testKey.GenerationID, 2}, []uint64{query.GenerationId, query.Statistics.ChunkFrequencies[0]})
	}
	requireNames("everyone group:a group:b user:ann")
	guesser.RecordHomeAnswer(&pb.SearchResponse{MembershipChanges: listEntries(12, "user:ann>group:c", "user:ann<group:c", "group:a<group:b")})
	guesser.RecordHomeAnswer(&pb.SearchResponse{MembershipChanges: listEntries(11, "user:ann>group:c")})
	requireNames("everyone group:a user:ann")
	require.EqualValues(t, 12, guesser.GetTimestamp())
}

func TestCopyGuessesNothingCostly(t *testing.T) {
	var texts []string
	for i := range maxPrincipals {
		texts = append(texts, fmt.Sprint("user:many>group:", i))
	}
	source, scheme := newTestSource(t, texts...)
	for name, query := range map[string]*pb.SearchRequest{"many groups": {User: "many"}, "long query": {Query: strings.Repeat("a ", maxQueryBytes)}} {
		guessed, _ := newCopy(testKey, source, scheme, nil).NewGuesser(2).GuessSearch(query)
		require.Nil(t, guessed, name)
	}
}

func TestBusyNodesMakeARankedSearchAskTheHomePartitionFirst(t *testing.T) {
	source, scheme := newTestSource(t)
	copied := newCopy(testKey, source, scheme, nil)
	listUnguessed := func() (names []string) {
		for name, test := range map[string]struct {
			termCount, frequency, partitionCount int
			countsTotal                          bool
		}{
			"short": {2, minHomeFirstPostings, 8, false}, "long": {40, minHomeFirstPostings, 8, false}, "rare": {2, 10, 8, false},
			"few partitions": {2, minHomeFirstPostings, minHomeFirstPartitions - 1, false}, "total": {2, minHomeFirstPostings, 8, true},
		} {
			statistics := &pb.Statistics{TableId: 1, ChunkFrequencies: slices.Repeat([]uint64{uint64(test.frequency)}, test.termCount)}
			query := &pb.SearchRequest{After: &pb.SearchAfter{}, Statistics: statistics, CountTotal: test.countsTotal}
			if guessed, _ := copied.NewGuesser(test.partitionCount).GuessSearch(query); guessed == nil {
				names = append(names, name)
			}
		}
		return names
	}
	// Each search has one node with load, and seven idle ones.
	for _, test := range []struct {
		load     float32
		expected []string
	}{{2, nil}, {5, nil}, {20, []string{"short", "long"}}, {1, nil}} {
		for i := range 8 * 20 {
			copied.RecordReport(&pb.NodeReport{CoreCount: 8, Load: []float32{test.load, 0}[min(i%8, 1)]})
		}
		require.ElementsMatch(t, test.expected, listUnguessed(), "load %v", test.load)
	}
}

func TestCacheFetchesOnceAndDropsACopyThatIsOutdatedOrOld(t *testing.T) {
	source, scheme := newTestSource(t)
	fakeclock.RunTest(t, func(t *testing.T) {
		var cache Cache
		fetchCopy := func() *Copy {
			fetchCount := 0
			for range 100 * searchesPerFetch {
				cache.SampleSearch(testKey, func(context.Context) (*pb.HomeCopy, *analysis.Scheme, error) {
					fetchCount++
					time.Sleep(time.Second)
					return source, scheme, nil
				})
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			require.Equal(t, 1, fetchCount)
			return cache.FindCopy(testKey)
		}
		fetchCopy().NewGuesser(2).RecordHomeAnswer(&pb.SearchResponse{})
		require.Nil(t, cache.FindCopy(testKey))
		require.NotNil(t, fetchCopy())
		time.Sleep(copyLifetime)
		require.Nil(t, cache.FindCopy(testKey))
	})
}

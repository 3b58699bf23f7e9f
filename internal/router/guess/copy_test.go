package guess

import (
	"context"
	"fmt"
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
	guesser := newCopy(testKey, source, scheme, nil)
	requireNames := func(expected string) {
		t.Helper()
		query, principals, _ := guesser.GuessSearch(&pb.SearchRequest{Org: testKey.Org, User: "ann", Query: "vpn"})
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
		guessed, _, _ := newCopy(testKey, source, scheme, nil).GuessSearch(query)
		require.Nil(t, guessed, name)
	}
}

func TestCacheFetchesOnceAndDropsAnOutdatedCopyButKeepsAnOldOne(t *testing.T) {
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
		fetchCopy().RecordHomeAnswer(&pb.SearchResponse{})
		require.Nil(t, cache.FindCopy(testKey))
		copied := fetchCopy()
		require.False(t, copied.NeedsFetch())
		time.Sleep(copyLifetime)
		require.Same(t, copied, cache.FindCopy(testKey))
		require.True(t, copied.NeedsFetch())
		require.False(t, fetchCopy().NeedsFetch())
	})
}

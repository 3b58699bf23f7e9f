package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestSearchesAreRepeatedOnAGenerationThatDoesNotAnswer(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1000)
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Revision++
	configuration.Generations = append(configuration.Generations, &pb.Generation{Id: 2, Scheme: []byte(analysis.BenchmarkSchemeJSON)})
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	request := &pb.SearchRequest{PartitionId: 1, Org: splitOrg, User: "u", Query: "ticket", MatchAny: true, Limit: 10}
	for i := range 400 {
		request.Query += fmt.Sprint(" ", i)
	}
	server, current := n.newQueryServer(isNeverPaging), r.state.Load()
	// A check for merges is due once searches have looked up enough terms.
	hasBeenSearched := func() bool {
		pinned := current.generations[2].GetIndex(splitOrg).PinIndex(current.catalog.GetOrg(splitOrg))
		defer pinned.Release()
		return pinned.Index.ClaimMergeCheck()
	}
	// The pause leaves the organization's slot idle.
	for deadline := time.Now().Add(time.Minute); !hasBeenSearched(); time.Sleep(time.Millisecond) {
		answer, err := server.Search(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, answer.GenerationId)
		require.True(t, time.Now().Before(deadline), "no search was repeated on generation 2")
	}
}

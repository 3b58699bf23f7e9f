package search

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// The digests in testdata/version1_answers.txt were printed by this test and tickets_test.go in a checkout of commit 5489277e, which
// has only version 1. They cover all that replicas and routers exchange: expansions, statistics and the bits of scores.
func TestVersion1AnswersEqualThoseOfItsRelease(t *testing.T) {
	expected, err := os.ReadFile("testdata/version1_answers.txt")
	require.NoError(t, err)
	visitTicketCorpora(t, 2, func(c *ticketCorpus) {
		digest := sha256.New()
		for range 400 {
			request := &pb.SearchRequest{Query: c.generateQuery(2), MatchAny: c.random.IntN(3) == 0, CorrectsTypos: c.random.IntN(3) > 0, IsPlain: c.random.IntN(10) == 0}
			if c.random.IntN(4) == 0 {
				request.Query = c.insertCondition(request.Query, selectOne(c.random, "status:open", "-status:new", "status:(new OR open)", "status:(OR , printr)", "AND status:open"))
			}
			hits, query := c.runSearch(request)
			statistics, err := c.view.NewLookup(query).CollectStatistics()
			require.NoError(c.t, err)
			expansion, err := query.GetExpansion().MarshalVT()
			require.NoError(c.t, err)
			digest.Write(fmt.Appendln(nil, convertHits(hits), statistics, expansion, query.conditions, query.err, FormatCorrectedQuery(request, query.GetExpansion())))
		}
		require.Contains(c.t, string(expected), fmt.Sprintf("%s %x", c.t.Name(), digest.Sum(nil)[:12]))
	})
}

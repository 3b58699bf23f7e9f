package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// correctingCluster has one candidate in its last partition. It can change the user's memberships after the first round.
type correctingCluster struct {
	*rankedCluster
	membershipTimestamps []uint64
}

func (*correctingCluster) GuessSearch(query *pb.SearchRequest) (_ *pb.SearchRequest, _ *pb.Principals, words []*pb.Correction) {
	guessed := query.CloneVT()
	if guessed.GenerationId, guessed.Statistics = 1, (&pb.Statistics{TableId: 1, Expansion: query.Expansion}); query.Expansion == nil {
		words = []*pb.Correction{{Word: "secert"}}
	}
	return guessed, &pb.Principals{}, words
}

func (c *correctingCluster) Score(request *pb.ScoreRequest) ([]*pb.SearchResponse, error) {
	answers, err := c.rankedCluster.Score(request)
	for i, answer := range answers {
		answer.GenerationId, answer.Principals.MembershipTimestamp = 1, c.membershipTimestamps[0]
		for _, word := range request.Words {
			answer.Corrections = append(answer.Corrections, word.CloneVT())
			if i == len(answers)-1 {
				answer.Corrections[0].Candidates = []*pb.Candidate{{Text: "secret", Terms: []string{"secret"}, DocumentCount: 1}}
			}
		}
	}
	c.membershipTimestamps = c.membershipTimestamps[min(1, len(c.membershipTimestamps)-1):]
	return answers, err
}

func TestGuessedCorrectionsStandOnlyIfTheMembershipsAreUnchanged(t *testing.T) {
	for _, secondTimestamp := range []uint64{0, 1} {
		c, memory := &correctingCluster{newRankedCluster(), []uint64{0, secondTimestamp}}, &Memory{}
		memory.getPartitionLocked(0).tableGenerationIDs[0] = 1
		search := NewSearch(c, c.partitions, &pb.SearchRequest{Limit: 10, CorrectsTypos: true})
		search.Guesser = c
		page, err := search.FindPageFromTable(memory, 1)
		if require.NoError(t, err); secondTimestamp == 0 {
			require.Equal(t, "secret", page.Statistics.Expansion.Corrections[0].Candidates[0].Text)
		} else {
			require.Nil(t, page)
		}
	}
}

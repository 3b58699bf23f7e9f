package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// revokingCluster changes the user's memberships before each of its first changeCount counts of candidates. Only the outdated
// principals can read the candidate, as after a removal from a group that then gets a document.
type revokingCluster struct {
	busyCluster
	changeCount int
}

func (c *revokingCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	word := &pb.Correction{Word: "secert"}
	if request.Candidates != nil && c.changeCount > 0 {
		c.clock, c.changeCount = c.clock+1, c.changeCount-1
		word.Candidates = []*pb.Candidate{{Text: "secret", Terms: []string{"secret"}, DocumentCount: 1}}
	}
	statistics := &pb.Statistics{Expansion: request.Search.Expansion}
	return []*pb.PartitionStatistics{{Timestamp: c.clock, Principals: c.getPrincipals(), Statistics: statistics, Corrections: []*pb.Correction{word}}}, nil
}

func TestCorrectionsOfOutdatedPrincipalsAreDiscarded(t *testing.T) {
	for _, changeCount := range []int{1, 1000} {
		cluster := &revokingCluster{busyCluster{clock: 1, changesMemberships: true, isOverdue: true}, changeCount}
		plan, err := NewSearch(cluster, []*clustermap.Partition{{}}, &pb.SearchRequest{CorrectsTypos: true}).CollectStatistics(0)
		require.NoError(t, err)
		require.Empty(t, plan.Statistics.GetExpansion().GetCorrections())
		require.Equal(t, changeCount > 1, plan.Stale)
	}
}

// typoCluster records the requests for statistics. Its home partition lists rareWords.
type typoCluster struct {
	Cluster
	rareWords []*pb.Correction
	requests  []*pb.StatisticsRequest
}

func (c *typoCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	c.requests = append(c.requests, request)
	for range request.Partitions {
		answers = append(answers, &pb.PartitionStatistics{Timestamp: 7, Principals: &pb.Principals{}, Statistics: &pb.Statistics{}, Corrections: c.rareWords})
	}
	return answers, nil
}

func TestOnlyARareWordCostsARoundAndItsCountsFollowThePrincipals(t *testing.T) {
	for _, rareWords := range [][]*pb.Correction{nil, {{Word: "printr"}}} {
		cluster := &typoCluster{rareWords: rareWords}
		_, err := NewSearch(cluster, []*clustermap.Partition{{ID: 0}, {ID: 1}}, &pb.SearchRequest{CorrectsTypos: true}).CollectStatistics(0)
		require.NoError(t, err)
		require.Len(t, cluster.requests, 1+len(rareWords))
		require.Zero(t, cluster.requests[len(rareWords)].Partitions[1].MinTimestamp)
	}
}

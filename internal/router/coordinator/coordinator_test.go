package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// busyCluster has, in each partition, the document "settled", and one that is written in each of the first editCount rounds.
type busyCluster struct {
	clock, editCount   uint64
	changesMemberships bool
	isOverdue          bool
	// maxFacetPartitions is the number of partitions whose facets fit in one message.
	maxFacetPartitions int
}

func (c *busyCluster) findPage(t *testing.T, partitionCount int, query *pb.SearchRequest) *pb.SearchResponse {
	partitions := make([]*clustermap.Partition, partitionCount)
	for i := range partitions {
		partitions[i] = &clustermap.Partition{ID: keyspace.PartitionID(i)}
	}
	c.clock, query.User, query.Limit = 1, "u", 100
	page, err := NewSearch(c, partitions, query).FindPage(0)
	require.NoError(t, err)
	return page
}

func (c *busyCluster) IsOverdue() bool { return c.isOverdue }

func (c *busyCluster) getPrincipals() *pb.Principals {
	if c.changesMemberships {
		return &pb.Principals{MembershipTimestamp: c.clock}
	}
	return &pb.Principals{}
}

func (c *busyCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	for range request.Partitions {
		answers = append(answers, &pb.PartitionStatistics{Timestamp: c.clock, Principals: c.getPrincipals()})
	}
	return answers, nil
}

func (c *busyCluster) Score(request *pb.ScoreRequest) (answers []*pb.SearchResponse, _ error) {
	if c.clock++; c.clock > 100 {
		return nil, apierror.New(apierror.Unavailable, "the search has timed out")
	} else if len(request.Search.Facets) > 0 && len(request.Partitions) > c.maxFacetPartitions {
		return nil, apierror.New(apierror.TooLarge, "the answers exceed a message")
	}
	for _, read := range request.Partitions {
		answer := &pb.SearchResponse{Timestamp: c.clock, Facets: []*pb.Facet{{Values: [][]byte{{1}}, Counts: []uint64{1}}}}
		for _, hit := range []*pb.Hit{{Id: "edited", WriteTimestamp: min(c.clock, c.editCount)}, {Id: "settled", WriteTimestamp: 1}} {
			if read.MaxWriteTimestamp != 0 && hit.WriteTimestamp > read.MaxWriteTimestamp {
				answer.OmitsRecentWrites = true
				continue
			}
			if len(request.Search.Attributes) > 0 && hit.Id == "edited" {
				hit.Reference = &pb.TextReference{AttributesTimestamp: hit.WriteTimestamp}
			}
			answer.Hits, answer.Total, answer.CountTimestamp = append(answer.Hits, hit), answer.Total+1, max(answer.CountTimestamp, hit.WriteTimestamp)
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func (c *busyCluster) FetchTexts(request *pb.FetchTextsRequest) (answers []*pb.PartitionTexts, _ error) {
	c.clock++
	for _, read := range request.Partitions {
		answer := &pb.PartitionTexts{Principals: c.getPrincipals()}
		for _, reference := range read.References {
			isSuperseded := reference != nil && reference.AttributesTimestamp != min(c.clock, c.editCount)
			answer.Texts = append(answer.Texts, &pb.HitText{IsSuperseded: isSuperseded})
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func TestCountIsExactUnderMembershipWritesAlone(t *testing.T) {
	page := (&busyCluster{editCount: 1, changesMemberships: true}).findPage(t, 2, &pb.SearchRequest{CountTotal: true})
	require.False(t, page.Stale)
	require.EqualValues(t, 4, page.Total)
}

func TestOverdueSearchOmitsConstantlyWrittenDocuments(t *testing.T) {
	for _, query := range []*pb.SearchRequest{{}, {CountTotal: true}, {Attributes: []string{"a"}}} {
		page := (&busyCluster{editCount: 1000, changesMemberships: query.Attributes == nil, isOverdue: true}).findPage(t, 1, query)
		require.True(t, page.Stale)
		require.Len(t, page.Hits, 1)
		require.Equal(t, "settled", page.Hits[0].Id)
	}
}

func TestSupersededAttributesRepeatTheRound(t *testing.T) {
	page := (&busyCluster{editCount: 5}).findPage(t, 1, &pb.SearchRequest{Attributes: []string{"a"}})
	require.False(t, page.Stale)
	require.Len(t, page.Hits, 2)
}

func TestFacetsThatExceedAMessageAreCountedInBatches(t *testing.T) {
	page := (&busyCluster{editCount: 1, maxFacetPartitions: 2}).findPage(t, 9, &pb.SearchRequest{CountTotal: true, Facets: []string{"a"}})
	require.Equal(t, []uint64{9}, page.Facets[0].Counts)
	require.EqualValues(t, 18, page.Total)
}

// restoredCluster has two generations with one ID: each partition's UUID is its ID.
type restoredCluster struct{ busyCluster }

func (c *restoredCluster) CollectStatistics(request *pb.StatisticsRequest) ([]*pb.PartitionStatistics, error) {
	answers, err := c.busyCluster.CollectStatistics(request)
	for i, read := range request.Partitions {
		answers[i].GenerationUuid, answers[i].HasNoMatch = []byte{byte(read.PartitionId)}, read.PartitionId > 0
	}
	return answers, err
}

func (c *restoredCluster) Score(request *pb.ScoreRequest) ([]*pb.SearchResponse, error) {
	answers, err := c.busyCluster.Score(request)
	for i, answer := range answers {
		answer.GenerationUuid = []byte{byte(request.Partitions[i].PartitionId)}
	}
	return answers, err
}

// The second partition contributes only statistics to a first page, and only hits to the page of a cursor.
func TestPageNeverMixesGenerationsThatShareAnID(t *testing.T) {
	for _, cursorStatistics := range []*pb.Statistics{nil, {}} {
		query := &pb.SearchRequest{User: "u", Limit: 100, Statistics: cursorStatistics}
		_, err := NewSearch(&restoredCluster{}, []*clustermap.Partition{{ID: 0}, {ID: 1}}, query).FindPage(0)
		require.ErrorContains(t, err, "partition 1 answered from generation 0 with UUID 01, expected 0 with UUID 00")
	}
}

// quietCluster resolves the user again and returns texts with the scores.
type quietCluster struct {
	busyCluster
	fetchCount int
}

func (c *quietCluster) Score(request *pb.ScoreRequest) ([]*pb.SearchResponse, error) {
	answers, err := c.busyCluster.Score(request)
	answers[0].MembershipTimestamp = new(request.Principals.MembershipTimestamp)
	for _, answer := range answers {
		for _, hit := range answer.Hits {
			hit.Text = &pb.HitText{}
		}
	}
	return answers, err
}

func (c *quietCluster) FetchTexts(request *pb.FetchTextsRequest) ([]*pb.PartitionTexts, error) {
	c.fetchCount++
	return c.busyCluster.FetchTexts(request)
}

func TestThirdRoundRunsOnlyIfAHitWasWrittenAfterTheFirst(t *testing.T) {
	for editCount, expectedFetchCount := range map[uint64]int{1: 0, 2: 1} {
		cluster := &quietCluster{busyCluster: busyCluster{clock: 1, editCount: editCount}}
		page, err := NewSearch(cluster, []*clustermap.Partition{{ID: 0}, {ID: 1}}, &pb.SearchRequest{User: "u", Limit: 10}).FindPage(0)
		require.NoError(t, err)
		require.Len(t, page.Hits, 4)
		require.Equal(t, expectedFetchCount, cluster.fetchCount)
	}
}

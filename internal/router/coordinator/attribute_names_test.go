package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

// churningCluster changes the user's memberships before every round. Only partition 1 has the attribute status.
type churningCluster struct {
	Cluster
	t          *testing.T
	partitions []*clustermap.Partition
	roundCount uint64
	// maxWriteTimestamp is that of the last read of partition 1 with principals, which are from principalsRound.
	maxWriteTimestamp, principalsRound uint64
	// readRounds lists the rounds that read partition 1.
	readRounds []uint64
}

func (*churningCluster) IsOverdue() bool { return true }

func (c *churningCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	c.roundCount++
	require.LessOrEqual(c.t, c.roundCount, uint64(5*minExactRounds))
	for _, read := range request.Partitions {
		answer := &pb.PartitionStatistics{
			Range: c.partitions[read.PartitionId].Range.Encode(), GenerationId: 1, Timestamp: c.roundCount, Statistics: &pb.Statistics{Expansion: request.Search.Expansion},
		}
		if read.PartitionId == 1 {
			c.readRounds = append(c.readRounds, c.roundCount)
		}
		if answers = append(answers, answer); read.PartitionId == 0 {
			answer.Principals = &pb.Principals{MembershipTimestamp: c.roundCount}
		} else if answer.Statistics.Expansion = (&pb.Expansion{AttributeNames: []string{"status"}}); request.Principals != nil {
			c.maxWriteTimestamp, c.principalsRound = read.MaxWriteTimestamp, request.Principals.MembershipTimestamp
		}
	}
	return answers, nil
}

func TestAttributeNamesComeFromEarlierWritesUnderConstantMembershipChanges(t *testing.T) {
	cluster := &churningCluster{t: t, partitions: []*clustermap.Partition{{ID: 0}, {ID: 1}}}
	plan, err := NewSearch(cluster, cluster.partitions, &pb.SearchRequest{Query: "status:open"}).CollectStatistics(1)
	require.NoError(t, err)
	require.True(t, plan.Stale)
	require.Equal(t, []string{"status"}, plan.Statistics.Expansion.AttributeNames)
	laterIndex, _ := slices.BinarySearch(cluster.readRounds, cluster.principalsRound)
	require.Equal(t, cluster.readRounds[laterIndex-1], cluster.maxWriteTimestamp, "expected the partition's last token before the principals")
}

// parsingCluster parses each request as nodes do. Only the home partition has the synonyms, and only the other the attribute status.
type parsingCluster struct {
	Cluster
	scheme     *analysis.Scheme
	partitions []*clustermap.Partition
	synonyms   *synonym.Value
}

type statusAttribute struct{}

func (statusAttribute) HasAttribute(name string) bool { return name == "status" }

func (*parsingCluster) IsOverdue() bool { return false }

func (c *parsingCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	for _, read := range request.Partitions {
		environment := []parser.Environment{{Synonyms: c.synonyms}, {Attributes: statusAttribute{}}}[read.PartitionId]
		query := parser.ParseRequest(c.scheme, request.Search, environment)
		answer := &pb.PartitionStatistics{
			Range: c.partitions[read.PartitionId].Range.Encode(), GenerationId: 1, Timestamp: 1, Principals: &pb.Principals{},
			Statistics: &pb.Statistics{Expansion: query.GetExpansion()}, Corrections: query.ListCorrectableWords(),
		}
		if answers = append(answers, answer); request.Candidates != nil {
			answer.Corrections = request.Candidates.CloneVT().Words
			for _, word := range answer.Corrections {
				word.Candidates = []*pb.Candidate{{Text: word.Word + "s", Terms: []string{word.Word + "s"}, DocumentCount: 1}}
			}
		}
	}
	return answers, nil
}

func TestConditionThatOnlyAnotherPartitionKnowsKeepsTheSynonymsAroundIt(t *testing.T) {
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	require.NoError(t, err)
	encoded, err := synonym.Sets{{"sso", "single sign on"}}.Encode()
	require.NoError(t, err)
	cluster := &parsingCluster{scheme: scheme, partitions: []*clustermap.Partition{{ID: 0}, {ID: 1}}, synonyms: &synonym.Value{Encoded: encoded}}
	for correctsTypos, expected := range map[bool]string{false: "", true: "single status:open sign on errors"} {
		request := &pb.SearchRequest{Query: "single status:open sign on error", CorrectsTypos: correctsTypos, QueryVersion: 2}
		plan, err := NewSearch(cluster, cluster.partitions, request).CollectStatistics(1)
		require.NoError(t, err)
		expansion := plan.Statistics.Expansion
		require.Equal(t, []string{"status"}, expansion.AttributeNames)
		require.Len(t, expansion.Synonyms, 1)
		require.Equal(t, expected, parser.FormatCorrectedQuery(request, expansion))
	}
}

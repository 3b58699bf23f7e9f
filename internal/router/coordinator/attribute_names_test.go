package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// churningCluster changes the user's memberships before every round. Only partition 1 has the attribute status.
type churningCluster struct {
	Cluster
	t          *testing.T
	partitions []*clustermap.Partition
	roundCount uint64
	// maxWriteTimestamp is that of the last read of partition 1 with principals, which are from principalsRound.
	maxWriteTimestamp, principalsRound uint64
}

func (*churningCluster) IsOverdue() bool { return true }

func (c *churningCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	c.roundCount++
	require.LessOrEqual(c.t, c.roundCount, uint64(3*minExactRounds))
	for _, read := range request.Partitions {
		answer := &pb.PartitionStatistics{
			Range: c.partitions[read.PartitionId].Range.Encode(), GenerationId: 1, Timestamp: c.roundCount, Statistics: &pb.Statistics{Expansion: request.Search.Expansion},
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
	require.Equal(t, cluster.principalsRound-2, cluster.maxWriteTimestamp, "expected the partition's last token before the principals")
}

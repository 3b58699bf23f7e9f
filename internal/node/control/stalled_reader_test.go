package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestOnlyAReaderThatStaysBehindWithoutProgressIsRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		appliedIndex        uint64
		progressingLearners []uint64
		expectedCount       int
	}{"current": {7, nil, 1}, "catching up": {5, []uint64{4}, 1}, "disconnected": {5, nil, 0}} {
		encoded := buildTestMap(t, 5, Layout{}).Encoded
		placement := getPlacement(encoded, 1)
		placement.NodeIds, placement.ReaderNodeIds = []uint64{1, 2, 3}, []uint64{4}
		m, err := clustermap.Decode(encoded.CloneVT())
		require.NoError(t, err)
		info := &pb.GroupInfo{
			LeaderNodeId: 1, Voters: placement.NodeIds, CommitIndex: 7, AppliedIndex: test.appliedIndex, ProgressingLearners: test.progressingLearners,
		}
		descriptions := clustermap.Descriptions{}
		for _, node := range m.Nodes {
			descriptions[node.ID] = map[keyspace.PartitionID]*pb.GroupInfo{1: info}
		}
		var o observer
		var observed *observation
		for round := range time.Duration(2) {
			info.ReadCount += 100 * hotReadsPerCoreSecond
			observed = o.buildObservation(m, &survey{clustermap.NewSurvey(nil), m}, descriptions, time.Now().Add(round*learnerTimeout))
		}
		planPlacement(encoded, observed)
		require.Len(t, getPlacement(encoded, 1).ReaderNodeIds, test.expectedCount, name)
	}
}

package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestMapIsTooOldUnlessItPrecedesTheOriginOfThePartition(t *testing.T) {
	encoded := &pb.ClusterMap{Version: 10, Branches: []*pb.MapBranch{{Id: 1}}}
	for firstVersion, expected := range map[uint64]bool{11: false, 10: true} {
		origin := &pb.MapOrigin{Version: 12, Branches: []*pb.MapBranch{{Id: 1}, {Id: 2, FirstVersion: firstVersion}}}
		require.Equal(t, expected, isTooOld(&clustermap.Map{Version: encoded.Version, Encoded: encoded}, &pb.GetRevisionResponse{Origin: origin}))
	}
}

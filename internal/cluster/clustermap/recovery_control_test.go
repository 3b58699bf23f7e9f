package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRecoveryIsSuggestedWithoutAnyControlReplica(t *testing.T) {
	nodes := []Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}}
	m := &Map{Encoded: &pb.ClusterMap{}, Nodes: nodes, Control: &Partition{Replicas: nodes[:1]}}
	require.Contains(t, m.suggestRecovery(Descriptions{2: {}}), "--lost a")
	require.Empty(t, m.suggestRecovery(Descriptions{1: {}, 2: {}}))
	require.Empty(t, m.suggestRecovery(Descriptions{}))
}

package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitializationRefusesFewerNodesThanReplicas(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 3)
	for _, config := range []InitializeConfig{
		{Join: c.addresses[:1]},
		{Join: []string{c.addresses[0], c.addresses[1], c.addresses[0]}, ReplicaCount: 3},
		{Join: c.addresses, ReplicaCount: 5},
	} {
		config.Credentials = c.credentials
		_, err := InitializeCluster(c.newContext(), config)
		require.ErrorAs(t, err, new(*RefusalError))
	}
	result := c.initializeCluster()
	require.Equal(t, &InitializeResult{Created: true, NodeCount: 3, PartitionCount: 2, ReplicaCount: 3, ClusterID: result.ClusterID}, result)
}

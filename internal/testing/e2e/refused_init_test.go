package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestLocalClusterStartsOnceTheCauseOfARefusedInitIsRemoved(t *testing.T) {
	testcluster.RunInParallel(t)
	config := localcluster.Config{Binary: testcluster.GetBinary(t), DataDirectory: testcluster.CreateDirectory(t), NodeCount: 1, RouterCount: 1, PartitionCount: 1}
	credentialsDirectory := filepath.Join(config.DataDirectory, localcluster.CredentialsDirectoryName)
	clusterIDPath := filepath.Join(credentialsDirectory, transport.ClusterIDFileName)
	require.NoError(t, transport.CreateCredentials(credentialsDirectory))
	require.NoError(t, os.WriteFile(clusterIDPath, []byte("9f2c41d07be35a18"), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := localcluster.Start(ctx, config)
	require.ErrorContains(t, err, "names the cluster 9f2c41d07be35a18")

	require.NoError(t, os.Remove(clusterIDPath))
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	require.NoError(t, cluster.Stop())
}

package e2e

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// A defect makes one replica apply an ACL that a revocation has superseded.
func TestDivergedReplicaStopsAnsweringAndIsReported(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, diverged := f.newOrganization("acme"), f.Nodes[0]
	put := org.newPut("d")
	org.writeOperations(put, org.newRevocation("d"))
	f.injectBugs(f.Nodes[:1], fault.ApplyOlderVersions)
	_, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) { return f.api.SetACL(f.ctx, org.name, "d", *put.ACL) })
	require.NoError(t, err)
	waitUntilReported := func() {
		waitUntil(t, "only the diverged replica is unhealthy", func() error {
			cluster, err := f.api.GetCluster(f.ctx)
			if err != nil {
				return err
			}
			for _, replica := range cluster.Partitions[0].Replicas {
				isExpected := replica.Address == diverged.Address
				if cluster.Healthy || isExpected != (replica.State == "diverged") || isExpected == replica.Healthy {
					return fmt.Errorf("partition status: %+v", cluster.Partitions[0])
				}
			}
			return nil
		})
	}
	requireNoHits := func() {
		for range 30 {
			org.requireMatchingIDs(f.api, client.SearchRequest{Query: commonTerm})
		}
	}
	waitUntilReported()
	requireNoHits()

	f.injectBugs(f.Nodes[:1])
	f.killProcesses(diverged)
	f.restartProcesses(diverged)
	requireNoHits()
	waitUntilReported()
	f.runOnReplica(diverged, func(api *client.Client) {
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		if response, err := api.Search(ctx, org.name, client.SearchRequest{Query: commonTerm, User: readerUser}); err == nil {
			t.Fatalf("the diverged replica answered %+v", response)
		}
	})

	f.killProcesses(diverged)
	require.NoError(t, os.RemoveAll(diverged.DataDirectory))
	f.restartProcesses(diverged)
	f.waitUntilHealthy()
	f.runOnReplica(diverged, func(api *client.Client) { org.requireMatchingIDs(api, client.SearchRequest{Query: commonTerm}) })
}

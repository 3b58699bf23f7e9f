package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// The first round goes to a replica that has loaded its catalog since a repair has discarded an ACL. The scoring round fails over.
func TestScoringAfterFailoverNeverPrecedesRevocation(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}, PartitionCount: 2})
	org, node, id := f.newOrganization("acme"), f.Nodes[0], formatID(3)
	org.loadDocuments(20)
	org.requireActiveAnswers(oldGeneration)
	revocation := org.newRevocation(id)
	org.writeOperations(revocation)
	org.beginRepair(revocation.Version, revocation)
	// With an empty disk, the node loads its catalog from a snapshot.
	require.NoError(t, node.Terminate())
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	f.restartProcesses(node)
	f.waitUntilHealthy()
	f.runOnReplica(node, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })

	// The node answers the first round, and is killed while that reply is delayed.
	f.setFaults(f.Routers[:1], fault.Plan{Links: map[string]fault.Link{
		fault.AnyAddress: fault.BlockedLink, node.Address: {Receive: fault.Direction{Delay: time.Second}},
	}})
	var faults errgroup.Group
	faults.Go(func() error {
		time.Sleep(600 * time.Millisecond)
		return node.Kill()
	})
	faults.Go(func() error {
		time.Sleep(1500 * time.Millisecond)
		return f.Routers[0].SetFaults(fault.Plan{})
	})
	org.searchUntilFresh(f.routerClients[0], client.SearchRequest{Query: commonTerm, User: readerUser, Limit: 100})
	require.NoError(t, faults.Wait())
}

// One bit of a segment file changes after its verification, and turns a readable ID into a revoked one.
func TestDamagedHitIDIsNeverReturned(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, node := f.newOrganization("acme"), f.Nodes[0]
	org.loadDocuments(20)
	org.writeOperations(org.newRevocation(formatID(3)))
	// A build writes its segments to a file at once.
	f.buildNewGeneration()
	pattern := fmt.Sprintf("state/replicas/segments/*/%d-*/*.seg", f.getNewGeneration().ID)
	var paths []string
	waitUntil(t, "a segment file exists", func() (err error) {
		if paths, err = filepath.Glob(filepath.Join(node.DataDirectory, pattern)); len(paths) == 0 {
			return fmt.Errorf("no file, error = %v", err)
		}
		return nil
	})
	f.runOnReplica(node, func(api *client.Client) {
		org.requireReferenceAnswers(api, newGeneration, false)
		data, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		offset := bytes.Index(data, []byte(formatID(2)))
		if offset < 0 {
			t.Fatalf("%s does not contain %s", paths[0], formatID(2))
		}
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte(formatID(3)), int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		request := client.SearchRequest{Query: commonTerm, User: readerUser, Limit: 97, Generation: newGeneration, Profile: true}
		hits := org.searchUntilFresh(api, request).Hits
		org.requireHits(org.applyLastStatistics(org.buildReference(newGeneration)), request, hits, request.Limit)
	})
}

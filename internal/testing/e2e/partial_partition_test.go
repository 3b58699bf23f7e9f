package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func blockLinks(f *fixture, process *localcluster.Process, peers ...*localcluster.Process) {
	f.t.Helper()
	links := map[string]fault.Link{}
	for _, peer := range peers {
		links[peer.Address] = fault.BlockedLink
	}
	require.NoError(f.t, process.SetFaults(fault.Plan{Links: links}))
}

func TestRouterServesThroughAnyReplicaThatReachesMajority(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 3, SplitOrgs: map[string]int{"acme": 3}})
	nodeA, nodeB, nodeC := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	org := f.newOrganization("acme")
	org.loadDocuments(80)
	f.api = client.New(f.GetRouterURLs()[:1], f.Token, client.WithoutRetries())
	defer f.api.Close()
	revokeDocuments := func(start, end int) {
		for index := start; index < end; index++ {
			revocation := org.newRevocation(formatID(index))
			response, err := f.api.WriteBulk(f.ctx, []client.Operation{revocation})
			require.NoError(t, err)
			require.NoError(t, response.Items[0].GetError())
			org.recordOperations(revocation)
		}
		org.requireReferenceAnswers(f.api, oldGeneration, true)
	}

	blockLinks(f, nodeA, nodeB)
	blockLinks(f, nodeB, nodeA)
	blockLinks(f, f.Routers[0], nodeB)
	revokeDocuments(0, 30)
	blockLinks(f, f.Routers[0], nodeB, nodeC)
	revokeDocuments(30, 60)
	_, err := f.api.ListTokens(f.ctx)
	require.NoError(t, err)
}

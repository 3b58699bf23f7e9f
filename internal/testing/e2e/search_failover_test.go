package e2e

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// The router's own retries must suffice, so the client makes none.
func TestOneFaultyNodeFailsNoSearch(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3}})
	orgs := []*organization{f.newOrganization("whole"), f.newOrganization("split")}
	for _, org := range orgs {
		org.loadDocuments(20)
		org.requireActiveAnswers(oldGeneration)
	}
	api := client.New(f.GetRouterURLs()[:1], f.Token, client.WithoutRetries())
	defer api.Close()
	node, others := f.Nodes[0], f.Nodes[1:]
	setLinks := func(link fault.Link) func() error {
		return func() error {
			f.setFaults(others, fault.Plan{Links: map[string]fault.Link{node.Address: link}})
			return node.SetFaults(fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: link}})
		}
	}
	for _, test := range []struct {
		name       string
		start, end func() error
	}{
		{"paused", node.Pause, node.Resume},
		{"slowed", setLinks(fault.Link{Receive: fault.Direction{Delay: 400 * time.Millisecond}}), setLinks(fault.Link{})},
		{"cut off from the other nodes", setLinks(fault.BlockedLink), setLinks(fault.Link{})},
		{"killed", node.Kill, node.Restart},
	} {
		f.waitUntilHealthy()
		var searches errgroup.Group
		var isOver atomic.Bool
		for _, org := range slices.Repeat(orgs, 2) {
			searches.Go(func() error {
				for ; !isOver.Load(); time.Sleep(pollInterval) {
					page, err := api.Search(f.ctx, org.name, client.SearchRequest{Query: commonTerm, User: readerUser, Limit: 100})
					if err != nil || len(page.Hits) != 20 && !page.Stale {
						return fmt.Errorf("a node is %s: org=%s, page = %+v, error = %v", test.name, org.name, page, err)
					}
				}
				return nil
			})
		}
		err := test.start()
		time.Sleep(1500 * time.Millisecond)
		isOver.Store(true)
		require.NoError(t, errors.Join(err, searches.Wait(), test.end()))
	}
}

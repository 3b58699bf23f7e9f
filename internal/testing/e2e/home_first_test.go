package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func listRoundNames(response *client.SearchResponse) (names []string) {
	for _, round := range response.Profile.Rounds {
		names = append(names, round.Name)
	}
	return names
}

// waitForTwoRounds returns once router answers request from the home partition and then from the others.
func (o *organization) waitForTwoRounds(router *client.Client, request client.SearchRequest) (response *client.SearchResponse) {
	o.t.Helper()
	request.Profile = true
	waitUntil(o.t, "a search of two rounds", func() error {
		response = o.searchUntilFresh(router, request)
		if names := listRoundNames(response); len(names) != 2 || names[0] != api.RoundHome {
			return fmt.Errorf("the rounds are %v", names)
		}
		return nil
	})
	return response
}

func TestHomeFirstSearchEqualsTheReferenceAndTheOtherRounds(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 4}, NodeArguments: tableArguments})
	o := f.newOrganization("acme")
	o.loadDocuments(600)
	o.writeRange(0, 40, o.newChange)
	// The table of the new generation has seen all documents, and so is not replaced.
	f.buildNewGeneration()
	f.cutOver()
	for _, request := range sampleQueries {
		request.Passages, request.TitleHighlights = 1, true
		homeFirst := o.waitForTwoRounds(f.api, request)
		request.Total, request.Profile = true, true
		counted := o.searchUntilFresh(f.api, request)
		require.Equal(t, api.RoundStatistics, counted.Profile.Rounds[0].Name)
		require.Equal(t, counted.Hits, homeFirst.Hits)

		request.Total, request.Cursor = false, counted.NextCursor
		o.waitForTwoRounds(f.api, request)
	}
	o.requireActiveAnswers(newGeneration)
}

// The writes commit while the home partition's reply is delayed, so the other partitions apply the earlier principals to later ACLs.
func TestHomeFirstSearchNeverMixesEarlierMembershipsWithLaterACLs(t *testing.T) {
	const movedCount, replyDelay = 12, 400 * time.Millisecond
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, SplitOrgs: map[string]int{"acme": 3}, NodeArguments: tableArguments})
	delayed, o := f.routerClients[0], f.newOrganization("acme")
	f.api = f.routerClients[1]
	o.loadDocuments(600)
	setACLs := func(groups ...string) {
		o.writeRange(0, movedCount, func(index int) client.Operation {
			write := o.newOperation(client.OpSetACL, fmt.Sprint("moved-", index))
			write.Allow = groups
			return write
		})
	}
	setMembership := func(op, group string) { o.writeOperations(o.newMembership(op, group, "user:mover")) }
	o.writeRange(0, movedCount, func(index int) client.Operation {
		put := o.newPut(fmt.Sprint("moved-", index))
		put.Body += " needle"
		return put
	})
	request := client.SearchRequest{Query: "needle", User: "mover", Limit: 2 * movedCount}
	searchDuring := func(write func()) *client.SearchResponse {
		for range 30 { // The router gets a token from each replica that it uses.
			o.waitForTwoRounds(delayed, request)
		}
		f.setFaults(f.Routers[:1], fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: {Receive: fault.Direction{Delay: replyDelay}}}})
		defer f.setFaults(f.Routers[:1], fault.Plan{})
		var response *client.SearchResponse
		result := make(chan error)
		go func() {
			var err error
			response, err = callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) { return delayed.Search(f.ctx, o.name, request) })
			result <- err
		}()
		time.Sleep(replyDelay / 2)
		write()
		require.NoError(t, <-result)
		return response
	}

	setMembership(client.OpAddMember, "first")
	setACLs("group:first")
	response := searchDuring(func() {
		setMembership(client.OpAddMember, "second")
		setACLs("group:second")
	})
	require.True(t, response.Stale || len(response.Hits) == movedCount, "%d of the documents that were always readable are hits", len(response.Hits))

	setACLs()
	response = searchDuring(func() {
		setMembership(client.OpRemoveMember, "second")
		setACLs("group:second")
	})
	require.Empty(t, response.Hits, "the documents were never readable")
}

package e2e

import (
	"fmt"
	"slices"
	"strings"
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

var homeFirstRounds, guessedRounds = []string{api.RoundHome, api.RoundScore}, []string{api.RoundSearch}

// unguessedPadding makes a query too long for a router to parse, and so to guess.
var unguessedPadding = strings.Repeat(" ", 4<<10)

// waitForRounds returns once router answers request in the expected rounds.
func (o *organization) waitForRounds(router *client.Client, request client.SearchRequest, expected []string) (response *client.SearchResponse) {
	o.t.Helper()
	request.Profile = true
	waitUntil(o.t, fmt.Sprint("a search with the rounds ", expected), func() error {
		response = o.searchUntilFresh(router, request)
		if names := listRoundNames(response); !slices.Equal(names, expected) {
			return fmt.Errorf("the rounds are %v", names)
		}
		return nil
	})
	return response
}

func TestSearchesFromATableEqualTheReferenceAndEachOther(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"guessed": 4, "home-first": 4}, NodeArguments: tableArguments})
	guessed, homeFirst := f.newOrganization("guessed"), f.newOrganization("home-first")
	for _, o := range []*organization{guessed, homeFirst} {
		o.writeRange(0, 600, func(index int) client.Operation {
			put := o.newPut(formatID(index))
			put.Attributes = client.Attributes{"priority": index % 5}
			return put
		})
		o.writeRange(0, 40, o.newChange)
	}
	// The tables of the new generation have seen all documents, and so are not replaced.
	f.buildNewGeneration()
	f.cutOver()
	for o, rounds := range map[*organization][]string{guessed: guessedRounds, homeFirst: homeFirstRounds} {
		for _, request := range sampleQueries {
			if request.Passages, request.TitleHighlights = 1, true; o == homeFirst {
				request.Query += unguessedPadding
			}
			response := o.waitForRounds(f.api, request, rounds)
			o.requireEqualAfterStatistics(request, response)
			request.Cursor = response.NextCursor
			o.waitForRounds(f.api, request, rounds)
		}
		o.requireActiveAnswers(newGeneration)
	}
	// A correct query takes no further round, one edit takes one, and two edits take two.
	for query, rounds := range map[string][]string{
		"reset printer": guessedRounds, "reset pirnter": {api.RoundSearch, api.RoundSearch}, "pasword lpatop": {api.RoundSearch, api.RoundSearch},
		"tiimeoutt": {api.RoundSearch, api.RoundStatistics, api.RoundSearch},
	} {
		request := client.SearchRequest{Query: query, Typos: client.TyposAuto}
		response := guessed.waitForRounds(f.api, request, rounds)
		require.Equal(t, len(rounds) > 1, response.CorrectedQuery != "", query)
		guessed.requireEqualAfterStatistics(request, response)
		request.Cursor = response.NextCursor
		require.NotEmpty(t, guessed.waitForRounds(f.api, request, guessedRounds).Hits)
	}
	byPriority := &client.Sort{Attribute: "priority", Order: client.OrderDescending}
	for _, request := range []client.SearchRequest{
		{Query: "reset vpn", Total: true, Facets: []string{"priority"}},
		{Query: "printer", Sort: byPriority, Attributes: []string{"priority"}},
		{Query: "*", Sort: byPriority, Total: true, Filter: map[string]any{"priority": map[string]any{"lt": 3}}},
	} {
		guessed.requireEqualAfterStatistics(request, guessed.waitForRounds(f.api, request, guessedRounds))
	}
}

// requireEqualAfterStatistics compares response with the answer of the rounds that any search can take.
func (o *organization) requireEqualAfterStatistics(request client.SearchRequest, response *client.SearchResponse) {
	o.t.Helper()
	request.Query, request.Typos, request.Profile = request.Query+unguessedPadding, client.TyposAuto, true
	expected := o.searchUntilFresh(o.api, request)
	require.Equal(o.t, api.RoundStatistics, expected.Profile.Rounds[0].Name)
	require.NotEmpty(o.t, expected.Hits)
	require.Equal(o.t, []any{expected.Hits, expected.Total, expected.Facets, strings.TrimSpace(expected.CorrectedQuery)}, []any{response.Hits, response.Total, response.Facets, response.CorrectedQuery})
}

// Each change goes through another router than the searches, whose copy is then wrong.
func TestWrongGuessChangesNoAnswerAndIsCorrected(t *testing.T) {
	const privateCount = 12
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, SplitOrgs: map[string]int{"acme": 3}, NodeArguments: tableArguments})
	router, o := f.routerClients[0], f.newOrganization("acme")
	f.api = f.routerClients[1]
	o.loadDocuments(600)
	o.writeRange(0, privateCount, func(index int) client.Operation {
		put := o.newPut(fmt.Sprint("private-", index))
		put.Body, put.ACL.Allow = "needle", []string{"group:staff"}
		return put
	})
	o.writeOperations(o.newMembership(client.OpAddMember, "staff", "group:team"))
	request := client.SearchRequest{Query: "needle", User: "agent", Limit: 2 * privateCount}
	requireAnswers := func(expectedGeneration string, expectedHitCount int) {
		t.Helper()
		for _, response := range []*client.SearchResponse{o.searchUntilFresh(router, request), o.waitForRounds(router, request, guessedRounds)} {
			require.Equal(t, expectedGeneration, response.Generation)
			require.Len(t, response.Hits, expectedHitCount)
		}
	}
	requireAnswers(oldGeneration, 0)
	o.writeOperations(o.newMembership(client.OpAddMember, "team", "user:agent"))
	requireAnswers(oldGeneration, privateCount)
	o.writeOperations(o.newMembership(client.OpRemoveMember, "staff", "group:team"))
	requireAnswers(oldGeneration, 0)
	o.writeOperations(o.newMembership(client.OpAddMember, "staff", "user:agent"))
	f.buildNewGeneration()
	f.cutOver()
	requireAnswers(newGeneration, privateCount)
	f.rollBack()
	requireAnswers(oldGeneration, privateCount)

	request.Query = "pin"
	requireAnswers(oldGeneration, 0)
	synonyms := o.newOperation(client.OpSetSynonyms, "")
	synonyms.Sets = [][]string{{"pin", "needle"}}
	o.writeOperations(synonyms)
	requireAnswers(oldGeneration, privateCount)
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
	request := client.SearchRequest{Query: "needle" + unguessedPadding, User: "mover", Limit: 2 * movedCount}
	searchDuring := func(write func()) *client.SearchResponse {
		for range 30 { // The router gets a token from each replica that it uses.
			o.waitForRounds(delayed, request, homeFirstRounds)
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

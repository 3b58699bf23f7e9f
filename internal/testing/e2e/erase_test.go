package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// requireErased requires that org has no hits or documents, refuses writes, and has one change.
func (o *organization) requireErased() {
	o.t.Helper()
	o.requireMatchingIDs(o.api, client.SearchRequest{Query: commonTerm})
	for index := range 20 {
		requireCode(o.t, o.sendOperations(o.newPut(formatID(index))), client.CodeOrgErased)
		_, err := callUntilAnswered(o.ctx, func() (*client.Document, error) { return o.api.GetDocument(o.ctx, o.name, formatID(index)) })
		requireCode(o.t, err, client.CodeNotFound)
	}
	requireCode(o.t, o.sendOperations(o.newMembership(client.OpAddMember, "staff", "user:late")), client.CodeOrgErased)
	if changes, _ := followFeed(o.fixture, o.name, ""); len(changes) != 1 || changes[0].Op != client.OpEraseOrg {
		o.t.Fatalf("the feed has %+v, expected only the erasure", changes)
	}
}

func TestErasureSurvivesSplitsRestartsAndReplay(t *testing.T) {
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	destination := startFixture(t, localcluster.Config{PartitionCount: 1})
	erased, kept := source.newOrganization("erased"), source.newOrganization("kept")
	for _, org := range []*organization{erased, kept} {
		org.loadDocuments(80)
		org.writeRange(0, 20, org.newChange)
		org.writeOperations(org.newMembership(client.OpAddMember, "staff", "user:member"))
	}
	erased.splitInto(3)
	mirrorChanges := func(after string) string {
		changes, next := followFeed(source, "", after)
		for i := range changes {
			changes[i].Position = ""
		}
		destination.newOrganization("").writeOperations(changes...)
		return next
	}
	next := mirrorChanges("")

	eraseOrg := func() *client.WriteResult {
		result, err := callUntilAnswered(source.ctx, func() (*client.WriteResult, error) { return source.api.EraseOrg(source.ctx, erased.name) })
		require.NoError(t, err)
		return result
	}
	position := eraseOrg().Position
	erased.requireErased()
	erased.splitInto(6)
	source.buildNewGeneration()
	source.cutOver()
	source.killProcesses(source.Nodes...)
	source.restartProcesses(source.Nodes...)
	erased.requireErased()
	kept.requireActiveAnswers(newGeneration)
	if result := eraseOrg(); result.Result != client.ResultDuplicate || result.Position != position {
		t.Fatalf("the repeated erasure is %+v, expected a duplicate at %s", result, position)
	}

	mirrorChanges(next)
	erased.fixture, kept.fixture = destination, destination
	erased.requireErased()
	kept.requireActiveAnswers(oldGeneration)
}

// Only one of the routers receives the erasure.
func TestNoRouterListsQueriesOfErasedOrg(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, SplitOrgs: map[string]int{"erased": 2}})
	for _, router := range f.routerClients {
		for _, org := range []string{"erased", "kept"} {
			_, err := callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) {
				return router.Search(f.ctx, org, client.SearchRequest{Query: commonTerm, User: readerUser})
			})
			require.NoError(t, err)
		}
	}
	_, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) { return f.api.EraseOrg(f.ctx, "erased") })
	require.NoError(t, err)
	queries, err := f.api.ListRecentQueries(f.ctx)
	require.NoError(t, err)
	if len(queries) != 2 || slices.ContainsFunc(queries, func(query client.ComparedQuery) bool { return query.Org != "kept" }) {
		t.Fatalf("the recent queries are %+v, expected one of kept from each router", queries)
	}
}

// Writes race with the erasure, and a build that began before it must still pass the gate.
func TestErasureDuringWritesAndBuildLeavesNothing(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"erased": 3}})
	erased := f.newOrganization("erased")
	erased.loadDocuments(1500)
	f.createNewGeneration(false)
	writeError := make(chan error, 1)
	go func() {
		for index := 0; ; index++ {
			if err := erased.sendOperations(erased.newChange(index)); err != nil {
				writeError <- err
				return
			}
		}
	}()
	_, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) { return f.api.EraseOrg(f.ctx, erased.name) })
	require.NoError(t, err)
	requireCode(t, <-writeError, client.CodeOrgErased)
	erased.requireErased()
	f.waitUntilNewGenerationIsReady()
	f.cutOver()
	erased.requireErased()
}

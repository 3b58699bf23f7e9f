package e2e

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/rollout"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestStagedRolloutSurvivesRestart(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 4, SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	org.loadDocuments(60)
	f.buildNewGeneration()
	waitUntilGatePasses(f)
	addStage := func(request client.CutoverRequest) {
		t.Helper()
		route, err := callUntilAnswered(f.ctx, func() (*client.Route, error) { return f.api.CutOver(f.ctx, newGeneration, request) })
		require.NoError(t, err)
		require.NoError(t, checkRoute(route, oldGeneration))
	}
	// Organizations without documents are routed too, and spread over all partitions.
	requireMoved := func(percent float64) {
		t.Helper()
		for i := range 40 {
			other, expected := f.newOrganization(fmt.Sprint("org", i)), oldGeneration
			if rollout.IsInPercent(other.name, newGeneration, percent) {
				expected = newGeneration
			}
			if actual := other.searchUntilFresh(f.routerClients[i%2], sampleQueries[0]).Generation; actual != expected {
				t.Fatalf("%s answered %s at %v%%, expected %s", actual, other.name, percent, expected)
			}
		}
	}

	addStage(client.CutoverRequest{Orgs: []string{org.name}})
	org.requireActiveAnswers(newGeneration)
	requireMoved(0)
	addStage(client.CutoverRequest{Percent: new(40.0)})
	requireMoved(40)
	requireCode(t, f.api.DropGeneration(f.ctx, newGeneration, true), client.CodeGenerationInUse)

	f.killProcesses(f.Nodes...)
	f.restartProcesses(f.Nodes...)
	requireMoved(40)
	org.requireActiveAnswers(newGeneration)

	f.waitUntilHealthy()
	f.rollBack()
	requireMoved(0)
	org.requireActiveAnswers(oldGeneration)
}

func TestExplainAndCompareAgreeWithSearch(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 3, SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	org.loadDocuments(80)
	org.writeOperations(org.newRevocation(formatID(7)), org.newDelete(formatID(8)))
	f.createNewGeneration(true)
	queries := []client.ComparedQuery{{Org: org.name, User: readerUser, Query: "printed"}}
	_, err := f.api.CompareGenerations(f.ctx, client.CompareRequest{Baseline: oldGeneration, Candidate: newGeneration, Queries: queries})
	requireCode(t, err, client.CodeGenerationNotReady)
	_, err = f.api.ResumeGeneration(f.ctx, newGeneration)
	require.NoError(t, err)
	waitUntilGatePasses(f)

	for _, generation := range []string{oldGeneration, newGeneration} {
		for _, query := range sampleQueries {
			query.Generation = generation
			for _, hit := range org.searchUntilFresh(f.api, query).Hits {
				explanation, err := f.api.Explain(f.ctx, org.name, hit.ID,
					client.ExplainRequest{Query: query.Query, User: readerUser, Operator: query.Operator, Generation: generation})
				require.NoError(t, err)
				sum := 0.0
				for _, term := range slices.Concat(explanation.Title.Terms, explanation.Chunk.Terms) {
					sum += term.Score
				}
				if explanation.Score != hit.Score || math.Abs(sum-hit.Score) > 1e-9*hit.Score || explanation.Version != hit.Version {
					t.Fatalf("query %q: %+v sums to %v, expected the hit %+v", query.Query, explanation, sum, hit)
				}
			}
		}
	}
	for _, id := range []string{formatID(7), formatID(8), "absent"} {
		_, err := f.api.Explain(f.ctx, org.name, id, client.ExplainRequest{Query: commonTerm, User: readerUser})
		requireCode(t, err, client.CodeNotFound)
	}
	_, err = f.api.Explain(f.ctx, org.name, formatID(7), client.ExplainRequest{Query: commonTerm})
	requireCode(t, err, client.CodeInvalidRequest)

	// Only this query is sampled, since the others named their generation. Only stemming finds it.
	org.searchUntilFresh(f.routerClients[1], client.SearchRequest{Query: "printed"})
	recent, err := f.api.ListRecentQueries(f.ctx)
	require.NoError(t, err)
	if len(recent) == 0 || slices.ContainsFunc(recent, func(query client.ComparedQuery) bool { return query.Query != "printed" }) {
		t.Fatalf("recent queries are %+v, expected %+v", recent, queries)
	}
	comparison, err := f.api.CompareGenerations(f.ctx, client.CompareRequest{Baseline: oldGeneration, Candidate: newGeneration, Queries: recent[:1]})
	require.NoError(t, err)
	if comparison.NoLongerEmptyCount != 1 || len(comparison.ChangedQueries[0].CandidateIDs) != 10 {
		t.Errorf("comparison is %+v, expected one query that gained 10 hits", comparison)
	}

	queries[0].Judgments = map[string]int{comparison.ChangedQueries[0].CandidateIDs[2]: 1}
	comparison, err = f.api.CompareGenerations(f.ctx, client.CompareRequest{Baseline: newGeneration, Candidate: oldGeneration, Queries: queries})
	require.NoError(t, err)
	require.Equal(t, client.RelevanceMeasures{NDCGAt10: 0.5, RecallAt10: 1}, comparison.Relevance.Baseline)
	require.Len(t, comparison.Relevance.Losses, 1)
}

func TestRollbackOfOneOrganizationHoldsOnEveryRouter(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 3, SplitOrgs: map[string]int{"acme": 2}})
	for _, name := range []string{"acme", "shop"} {
		f.newOrganization(name).loadDocuments(20)
	}
	f.buildNewGeneration()
	requireGenerations := func(acme, shop string) {
		t.Helper()
		for _, router := range f.routerClients {
			for org, expected := range map[string]string{"acme": acme, "shop": shop} {
				response, err := router.Search(f.ctx, org, client.SearchRequest{Query: "*", User: readerUser})
				require.NoError(t, err)
				require.Equal(t, expected, response.Generation, org)
			}
		}
	}
	f.runClientCommand(0, "", "generation", "cutover", newGeneration, "--org", "acme", "--org", "shop")
	require.Contains(t, f.runClientCommand(0, "", "rollback", "--from", newGeneration, "--org", "acme"), "acme to "+oldGeneration)
	requireGenerations(oldGeneration, newGeneration)
	f.runClientCommand(0, "", "generation", "cutover", newGeneration)
	requireGenerations(oldGeneration, newGeneration)
	f.runClientCommand(0, "", "generation", "cutover", newGeneration, "--org", "acme")
	requireGenerations(newGeneration, newGeneration)

	for _, orgs := range []string{"null", "[]", `[""]`} {
		f.requireStatus(http.StatusBadRequest, rawCommand{method: http.MethodPost, url: f.GetRouterURLs()[0] + "/v1/rollback", body: `{"from": "g2", "if_epoch": 5, "orgs": ` + orgs + "}"})
	}
	route, err := f.api.RollBack(f.ctx, client.RollbackRequest{From: newGeneration, Orgs: []string{"shop"}})
	require.NoError(t, err)
	require.Equal(t, []client.Pin{{Generation: oldGeneration, Orgs: []string{"shop"}}}, route.Pins)
	requireGenerations(newGeneration, oldGeneration)
}

func TestStageIsCountedByGenerationAndComparedByGroup(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 3, SplitOrgs: map[string]int{"acme": 2}})
	var operations []client.Operation
	for _, org := range []string{"acme", "shop"} {
		// Only the new generation stems, and so prefers the note.
		for id, body := range map[string]string{"ticket": "printed on the third floor", "note": "printing printing"} {
			operations = append(operations, client.Operation{Op: client.OpPut, Org: org, ID: id, Version: 1, Body: body,
				Attributes: map[string]any{"ticket": 7}, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
		}
	}
	_, err := f.api.WriteBulk(f.ctx, operations)
	require.NoError(t, err)
	f.buildNewGeneration()
	for _, org := range []string{"acme", "shop"} {
		for groupBy, expectedOverlap := range map[string]float64{"": 0.5, "ticket": 1} {
			comparison, err := f.api.CompareGenerations(f.ctx, client.CompareRequest{Baseline: oldGeneration, Candidate: newGeneration,
				Queries: []client.ComparedQuery{{Org: org, User: readerUser, Query: "printed", GroupBy: groupBy, Limit: 1}}})
			require.NoError(t, err)
			require.Equal(t, &expectedOverlap, comparison.OverlapAt10, "%s %q", org, groupBy)
		}
	}
	require.Contains(t, f.runClientCommand(0, "", "explain", `"printed -floor`, "--syntax", "plain", "--org", "shop", "--user", readerUser), "ticket version 1")

	route, err := f.api.CutOver(f.ctx, newGeneration, client.CutoverRequest{Orgs: []string{"acme"}})
	require.NoError(t, err)
	for _, router := range f.routerClients {
		require.Eventually(t, func() bool {
			summary, err := router.GetQuerySummary(f.ctx)
			return err == nil && summary.Epoch == route.Epoch
		}, time.Minute, 10*time.Millisecond)
		for _, org := range []string{"acme", "shop"} {
			for _, request := range []client.SearchRequest{{Query: "prints", GroupBy: "ticket"}, {Query: "floor"}, {Query: "floor", Generation: oldGeneration}} {
				request.User = readerUser
				_, err := router.Search(f.ctx, org, request)
				require.NoError(t, err)
			}
		}
	}
	output := f.runClientCommand(0, "", "generation", "traffic")
	require.Regexp(t, oldGeneration+` +4 +50\.0% `, output)
	require.Regexp(t, newGeneration+` +4 +0\.0% `, output)
	recent, err := f.api.ListRecentQueries(f.ctx)
	require.NoError(t, err)
	require.Contains(t, recent, client.ComparedQuery{Org: "acme", User: readerUser, Query: "prints", GroupBy: "ticket"})
}

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestShrinkingEditLeavesNoOldChunk(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{})
	org := f.newOrganization("acme")
	org.loadDocuments(30)
	ids := []string{"shrunk-during-build", "shrunk-when-ready", "shrunk-when-active"}
	for _, id := range ids {
		put := org.newPut(id)
		put.Body = "firstchunk " + org.generateText(2000) + " lastchunk"
		org.writeOperations(put)
	}
	longIDs := slices.Clone(ids)
	shrinkNextDocument := func() {
		put := org.newPut(longIDs[0])
		put.Body = "firstchunk only"
		org.writeOperations(put)
		longIDs = longIDs[1:]
	}
	requireChunks := func(api *client.Client) {
		t.Helper()
		for _, generation := range []string{oldGeneration, newGeneration} {
			org.requireMatchingIDs(api, client.SearchRequest{Query: "lastchunk", Generation: generation}, longIDs...)
			org.requireMatchingIDs(api, client.SearchRequest{Query: "firstchunk", Generation: generation}, ids...)
		}
		// A leftover chunk would also change the chunk count and the average length in every score.
		org.requireReferenceAnswers(api, newGeneration, false)
	}

	f.createNewGeneration(false)
	shrinkNextDocument()
	f.waitUntilNewGenerationIsReady()
	requireChunks(f.api)
	shrinkNextDocument()
	requireChunks(f.api)
	f.cutOver()
	shrinkNextDocument()
	requireChunks(f.api)
	f.killProcesses(f.Nodes...)
	f.restartProcesses(f.Nodes...)
	f.runOnEachReplica(requireChunks)
}

func TestTagEditDuringScanLosesNoDocument(t *testing.T) {
	const documentCount = 600
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	org.loadDocuments(documentCount)
	var taggedIDs []string
	newTagEdit := func(index int) client.Operation {
		edit := org.documents[formatID(index)]
		edit.Version = org.newOperation(client.OpPut, edit.ID).Version
		edit.Attributes = client.Attributes{"tags": []string{"urgent"}}
		taggedIDs = append(taggedIDs, edit.ID)
		return edit
	}

	f.injectBugs(f.Nodes, fault.StallScan, fault.StallReplay)
	f.createNewGeneration(false)
	// Text from before the snapshot position, with a content version from after it.
	org.writeRange(0, 200, newTagEdit)
	// A text edit that replay has yet to read, followed by a tag edit.
	org.writeRange(200, 300, func(index int) client.Operation { return org.newPut(formatID(index)) })
	org.writeRange(200, 300, newTagEdit)
	if state := f.getNewGeneration().State; state != client.StateBuilding {
		t.Fatalf("state is %s, expected the scan to be unfinished", state)
	}
	f.injectBugs(f.Nodes)
	org.writeRange(300, 400, newTagEdit)

	f.waitUntilNewGenerationIsReady()
	// Before the gate runs, because it would repair a missing document.
	f.runOnEachReplica(func(api *client.Client) {
		org.requireReferenceAnswers(api, newGeneration, false)
		tagged := client.SearchRequest{Query: commonTerm, Generation: newGeneration, Filter: map[string]any{"tags": "urgent"}}
		org.requireMatchingIDs(api, tagged, taggedIDs...)
	})
	f.cutOver()
}

func TestScoresEqualReferenceOnEveryReplica(t *testing.T) {
	const documentCount = 400
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"split": 4}})
	orgs := []*organization{f.newOrganization("single"), f.newOrganization("split")}
	for _, org := range orgs {
		org.loadDocuments(documentCount)
		org.writeRange(0, 100, org.newChange)
	}
	// The restarted replica receives the next changes late, and so has a different segment layout.
	f.killProcesses(f.Nodes[2])
	f.createNewGeneration(false)
	for _, org := range orgs {
		for index := 90; index < 140; index++ {
			org.writeOperations(org.newChange(index))
		}
	}
	f.restartProcesses(f.Nodes[2])
	f.waitUntilHealthy()
	f.waitUntilNewGenerationIsReady()

	if partitionCount := countPartitions(orgs[1]); partitionCount != 4 {
		t.Fatalf("the split organization has documents in %d partitions, expected 4", partitionCount)
	}
	f.runOnEachReplica(func(api *client.Client) {
		for _, org := range orgs {
			org.requireReferenceAnswers(api, oldGeneration, true)
			org.requireReferenceAnswers(api, newGeneration, false)
		}
	})
}

func TestRollbackKeepsEditsMadeWhileNewGenerationServed(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	org.loadDocuments(200)
	f.buildNewGeneration()
	f.cutOver()
	org.requireActiveAnswers(newGeneration)

	// The range includes existing and new documents.
	org.writeRange(100, 300, org.newChange)
	f.rollBack()
	org.requireActiveAnswers(oldGeneration)
	org.requireStoredDocuments()

	routeBeforeRetry, err := f.api.GetRoute(f.ctx)
	require.NoError(t, err)
	route, err := f.api.RollBack(f.ctx, client.RollbackRequest{From: newGeneration})
	require.NoError(t, err)
	if route.Active != oldGeneration || route.Epoch != routeBeforeRetry.Epoch {
		t.Fatalf("a repeated rollback changed the route from %+v to %+v", routeBeforeRetry, route)
	}

	org.writeRange(0, 100, org.newChange)
	f.cutOver()
	org.requireActiveAnswers(newGeneration)
}

func TestCursorKeepsItsGenerationAcrossCutover(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 2}})
	org := f.newOrganization("acme")
	org.loadDocuments(120)
	f.buildNewGeneration()

	request := client.SearchRequest{Query: "reset", Limit: 10}
	firstPage := org.searchUntilFresh(f.routerClients[0], request)
	index := org.applyStatistics(org.buildReference(oldGeneration), request)
	f.cutOver()
	// Later pages check permissions again, and ignore the change of statistics.
	org.writeOperations(org.newRevocation(index.Search(request.Query, false)[25].ID))
	org.writeRange(120, 200, func(index int) client.Operation {
		put := org.newPut(formatID(index))
		put.Title, put.Body = "", "unrelated"
		return put
	})

	request.Cursor = firstPage.NextCursor
	hits := append(firstPage.Hits, org.readAllPages(f.routerClients[1], request, oldGeneration)...)
	org.requireHits(index, request, hits, len(org.documents))

	requireCode(t, f.api.DropGeneration(f.ctx, oldGeneration, false), client.CodeGenerationInUse)
	require.NoError(t, f.api.DropGeneration(f.ctx, oldGeneration, true))
	for _, api := range f.routerClients {
		_, err := org.searchOnce(api, request)
		requireCode(t, err, client.CodeGenerationGone)
	}
	org.requireActiveAnswers(newGeneration)
}

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestLatePutNeverUndoesDeleteOrRevocation(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{})
	org := f.newOrganization("acme")
	org.loadDocuments(20)
	original, revokedID, unseenID := org.documents[formatID(0)], formatID(1), "deleted-before-its-put"
	unseen := org.newPut(unseenID)
	org.writeOperations(org.newDelete(original.ID), org.newDelete(unseenID))
	unseenTombstoneVersion := org.lastVersion
	org.writeOperations(org.newRevocation(revokedID))

	sendLateWrites := func(activeGeneration string) {
		t.Helper()
		unseenAtEqualVersion := unseen
		unseenAtEqualVersion.Version = unseenTombstoneVersion
		for _, put := range []client.Operation{original, unseen, unseenAtEqualVersion} {
			if result := org.putDocument(put); result.Result != client.ResultSuperseded {
				t.Fatalf("late put of %s at version %d: result is %+v, expected superseded", put.ID, put.Version, result)
			}
		}
		// Newer content that still carries the ACL from before the revocation.
		put := org.newPut(revokedID)
		if result := org.putDocument(put); result.Result == client.ResultSuperseded || result.ACLResult != client.ResultSuperseded {
			t.Fatalf("put with an old ACL: result is %+v, expected only the ACL to be superseded", result)
		}
		org.documents[revokedID] = put
		org.requireStoredDocuments()
		org.requireActiveAnswers(activeGeneration)
	}
	restartCluster := func() {
		f.killProcesses(f.GetProcesses()...)
		f.restartProcesses(f.GetProcesses()...)
		f.waitUntilHealthy()
	}

	sendLateWrites(oldGeneration)
	restartCluster()
	sendLateWrites(oldGeneration)
	f.createNewGeneration(false)
	sendLateWrites(oldGeneration)
	f.waitUntilNewGenerationIsReady()
	f.cutOver()
	sendLateWrites(newGeneration)
	restartCluster()
	sendLateWrites(newGeneration)
	f.rollBack()
	sendLateWrites(oldGeneration)
}

// putDocument sends put without recording it.
func (o *organization) putDocument(put client.Operation) *client.WriteResult {
	o.t.Helper()
	document := client.Document{Version: put.Version, Title: put.Title, Body: put.Body, ACL: put.ACL}
	result, err := callUntilAnswered(o.ctx, func() (*client.WriteResult, error) { return o.api.PutDocument(o.ctx, o.name, put.ID, document) })
	require.NoError(o.t, err)
	return result
}

func TestRevocationHoldsOnNextQueryBehindBacklog(t *testing.T) {
	testcluster.MarkLongTest(t)
	const documentCount, backlogRounds, revocationCount, cacheWarmingQueries = 2000, 5, 10, 6
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3}})
	orgs := []*organization{f.newOrganization("single"), f.newOrganization("split")}
	for _, org := range orgs {
		org.loadDocuments(documentCount)
	}
	f.createNewGeneration(true)
	for _, org := range orgs {
		for range backlogRounds {
			org.loadDocuments(documentCount)
		}
	}

	// requireRevocation repeats request so that replicas cache it, revokes its best hit, and requires
	// that the first answer through each router omits that hit, for a cached and for a new query.
	requireRevocation := func(org *organization, request client.SearchRequest, revoke func(id string)) {
		t.Helper()
		var id string
		for _, api := range f.routerClients {
			for range cacheWarmingQueries {
				hits := org.searchUntilFresh(api, request).Hits
				if len(hits) == 0 {
					t.Fatalf("query %q has no hit before the revocation", request.Query)
				}
				id = hits[0].ID
			}
		}
		revoke(id)
		uncached := request
		uncached.Query, uncached.Limit = request.Query+" -unseen"+id, 50
		for _, request := range []client.SearchRequest{request, uncached} {
			for _, api := range f.routerClients {
				response, err := org.searchOnce(api, request)
				require.NoError(t, err)
				if slices.ContainsFunc(response.Hits, func(hit client.Hit) bool { return hit.ID == id }) {
					t.Fatalf("query %q returned %s after its revocation", request.Query, id)
				}
			}
		}
	}
	for _, org := range orgs {
		// The reader reaches this document only through a nested group.
		confidential := org.newPut("confidential")
		confidential.Body, confidential.ACL = "payroll", &client.ACL{Version: 1, Allow: []string{"group:staff"}}
		org.writeOperations(confidential, org.newMembership(client.OpAddMember, "staff", "group:finance"))
		for range revocationCount {
			requireRevocation(org, client.SearchRequest{Query: "vpn"}, func(id string) { org.writeOperations(org.newRevocation(id)) })

			org.writeOperations(org.newMembership(client.OpAddMember, "finance", "user:"+readerUser))
			requireRevocation(org, client.SearchRequest{Query: "payroll"}, func(string) {
				org.writeOperations(org.newMembership(client.OpRemoveMember, "finance", "user:"+readerUser))
			})
		}
		org.revoked[confidential.ID] = true
	}

	if generation := f.getNewGeneration(); !generation.Paused || generation.State == client.StateReady {
		t.Fatalf("generation is %+v, expected it to be paused behind the backlog", generation)
	}
	_, err := orgs[0].searchOnce(f.api, client.SearchRequest{Query: "vpn", Generation: newGeneration})
	requireCode(t, err, client.CodeGenerationNotReady)

	_, err = f.api.ResumeGeneration(f.ctx, newGeneration)
	require.NoError(t, err)
	f.waitUntilNewGenerationIsReady()
	f.cutOver()
	for _, org := range orgs {
		org.requireActiveAnswers(newGeneration)
		org.requireMatchingIDs(f.api, client.SearchRequest{Query: "payroll"})
	}
}

func (o *organization) newMembership(op, group, principal string) client.Operation {
	operation := o.newOperation(op, "")
	operation.Group, operation.Principal = group, principal
	return operation
}

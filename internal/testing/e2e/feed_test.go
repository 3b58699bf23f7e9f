package e2e

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// followFeed reads pages from the position after until the feed has caught up.
func followFeed(f *fixture, orgName, after string) (changes []client.Operation, next string) {
	f.t.Helper()
	lastPosition := after
	for request := (client.ChangesRequest{Org: orgName, After: after, Limit: 64}); ; {
		page, err := callUntilAnswered(f.ctx, func() (*client.ChangesResponse, error) { return f.api.ReadChanges(f.ctx, request) })
		require.NoError(f.t, err)
		for _, change := range page.Changes {
			if change.Position <= lastPosition {
				f.t.Fatalf("position %s follows %s, expected a strictly increasing order", change.Position, lastPosition)
			}
			lastPosition = change.Position
		}
		changes = append(changes, page.Changes...)
		if request.After = page.Next; page.CaughtUp {
			return changes, page.Next
		}
	}
}

// countPartitions returns the number of partitions that hold changes of org.
func countPartitions(org *organization) int {
	org.t.Helper()
	changes, _ := followFeed(org.fixture, org.name, "")
	partitions := map[keyspace.PartitionID]bool{}
	for _, change := range changes {
		position, err := keyspace.ParsePosition(change.Position)
		require.NoError(org.t, err)
		partitions[position.Partition] = true
	}
	return len(partitions)
}

func TestFeedReplayReproducesStateInEmptyCluster(t *testing.T) {
	source := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3}})
	destination := startFixture(t, localcluster.Config{PartitionCount: 2})
	orgs := []*organization{source.newOrganization("single"), source.newOrganization("split")}
	var next string
	replayFeed := func() {
		t.Helper()
		var changes []client.Operation
		changes, next = followFeed(source, "", next)
		for i := range changes {
			changes[i].Position = ""
		}
		destination.newOrganization("").writeOperations(changes...)
	}

	var latePuts []client.Operation
	for _, org := range orgs {
		org.loadDocuments(150)
		latePuts = append(latePuts, org.documents[formatID(1)], org.documents[formatID(101)])
		org.writeRange(0, 60, org.newChange)
		org.writeOperations(
			org.newMembership(client.OpAddMember, "staff", "group:finance"),
			org.newMembership(client.OpAddMember, "finance", "user:current"),
			org.newMembership(client.OpAddMember, "finance", "user:former"))
	}
	replayFeed()
	for _, org := range orgs {
		// Beyond 150, deletes and revocations arrive before their documents.
		org.writeRange(100, 200, org.newChange)
		confidential := org.newPut("confidential")
		confidential.Body, confidential.ACL = "payroll", &client.ACL{Version: 1, Allow: []string{"group:staff"}}
		confidential.Attributes = client.Attributes{"tags": []string{"hr"}, "updated": int64(1)<<62 + 1}
		org.writeOperations(confidential, org.newMembership(client.OpRemoveMember, "finance", "user:former"))
		org.revoked[confidential.ID] = true
	}
	replayFeed()

	// The tombstones, and the ACLs without documents, must have been copied too.
	destination.newOrganization("").writeOperations(latePuts...)
	for _, org := range orgs {
		expected, err := source.api.GetDocument(source.ctx, org.name, "confidential")
		require.NoError(t, err)
		actual, err := destination.api.GetDocument(destination.ctx, org.name, "confidential")
		require.NoError(t, err)
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the copy is %+v, expected %+v", actual, expected)
		}

		org.fixture = destination
		org.writeOperations(org.newPut(formatID(199)))
		org.requireStoredDocuments()
		org.requireActiveAnswers(oldGeneration)
		org.requireMatchingIDs(destination.api, client.SearchRequest{Query: "payroll", User: "current"}, "confidential")
		org.requireMatchingIDs(destination.api, client.SearchRequest{Query: "payroll", User: "former"})
	}
}

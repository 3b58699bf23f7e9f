package e2e

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestAttributeUpdatesFiltersAndPermissionReads(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 3}})
	org := f.newOrganization("acme")
	requireAttributeUpdates(org)
	requirePermissionReads(org)
}

// requireAttributeUpdates ends with the documents a to d, and e deleted.
func requireAttributeUpdates(org *organization) {
	t, api := org.t, org.api
	var lines []client.Operation
	for id, attributes := range map[string]client.Attributes{
		"a": {"status": "open", "tags": []any{"vpn", "urgent"}}, "b": {"status": "closed", "tags": []any{"vpn"}},
		"c": {"status": "open", "tags": []any{}}, "d": {}, "e": {"status": "open"},
	} {
		writes := []client.Operation{org.newPut(id)}
		if writes[0].Attributes = (client.Attributes{"status": "closed", "tags": "old"}); id == "e" {
			writes = append(writes, org.newDelete(id))
		}
		update := org.newOperation(client.OpSetAttributes, id)
		update.Attributes = attributes
		lines = append(lines, update)
		if id == "a" {
			// This update arrives before its document.
			_, err := api.SetAttributes(org.ctx, org.name, id, client.AttributeUpdate{Version: update.Version, Attributes: attributes})
			require.NoError(t, err)
		}
		if org.writeOperations(writes...); id != "e" {
			writes[0].Version, writes[0].Attributes = update.Version, attributes
			org.documents[id] = writes[0]
		}
	}
	writeLines := func(lines []client.Operation) {
		if response, err := api.WriteBulk(org.ctx, lines); err != nil || response.Errors {
			t.Fatalf("bulk response %+v, error %v", response, err)
		}
	}
	writeLines(lines)
	copied := org.newOrganization("copy")
	copied.documents = org.documents
	changes, _ := followFeed(org.fixture, org.name, "")
	for i := range changes {
		changes[i].Org, changes[i].Position = copied.name, ""
	}
	slices.Reverse(changes)
	writeLines(changes)
	for _, o := range []*organization{org, copied} {
		requireMatches := func(name string, condition any, ids ...string) {
			t.Helper()
			o.requireMatchingIDs(api, client.SearchRequest{Query: commonTerm, Filter: map[string]any{name: condition}}, ids...)
		}
		requireMatches("status", "open", "a", "c")
		requireMatches("status", client.Condition{Not: "closed"}, "a", "c", "d")
		requireMatches("tags", client.Condition{Exists: new(false)}, "c", "d")
		requireMatches("tags", client.Condition{All: []any{"urgent", "vpn"}}, "a")
		requireMatches("tags", client.Condition{All: []any{"vpn"}, Not: []string{"urgent"}}, "b")
		document, err := api.GetDocument(o.ctx, o.name, "b")
		require.NoError(t, err)
		if expected := o.documents["b"]; document.Version != expected.Version || document.Body != expected.Body ||
			!reflect.DeepEqual(document.Attributes, expected.Attributes) {
			t.Fatalf("the document is %+v, expected %+v", document, expected)
		}
	}
	_, err := api.SetAttributes(org.ctx, org.name, "b",
		client.AttributeUpdate{Version: org.documents["b"].Version, Attributes: client.Attributes{}})
	requireCode(t, err, client.CodeVersionConflict)
}

func requirePermissionReads(org *organization) {
	const memberCount = 1200
	t, api, revocation := org.t, org.api, org.newRevocation("e")
	org.writeRange(0, memberCount, func(index int) client.Operation {
		return org.newMembership(client.OpAddMember, "staff", fmt.Sprint("user:", index))
	})
	org.writeOperations(revocation, org.newMembership(client.OpRemoveMember, "staff", "user:7"),
		org.newMembership(client.OpAddMember, "staff2", "group:staff"), org.newMembership(client.OpAddMember, "all", "everyone"))
	acl, err := api.GetACL(org.ctx, org.name, "e")
	if require.NoError(t, err); acl.Version != revocation.Version || !slices.Equal(acl.Allow, revocation.Allow) {
		t.Fatalf("the ACL of the deleted document is %+v, expected %+v", acl, revocation)
	}
	_, err = api.GetACL(org.ctx, org.name, "absent")
	requireCode(t, err, client.CodeNotFound)

	var principals []string
	for after, isLast := "", false; !isLast; isLast = after == "" {
		page, err := api.ListMembers(org.ctx, org.name, "staff", after)
		require.NoError(t, err)
		for _, member := range page.Members {
			principals = append(principals, member.Principal)
		}
		after = page.Next
	}
	if len(principals) != memberCount-1 || slices.Contains(principals, "user:7") || len(slices.Compact(principals)) != memberCount-1 {
		t.Fatalf("the group has %d members, expected %d distinct ones without user:7", len(principals), memberCount-1)
	}
	for user, expected := range map[string][]string{"6": {"all", "staff", "staff2"}, "7": {"all"}} {
		list, err := api.ListGroups(org.ctx, org.name, user)
		if require.NoError(t, err); !slices.Equal(list.Groups, expected) {
			t.Fatalf("user %s has the groups %q, expected %q", user, list.Groups, expected)
		}
	}
	_, err = api.ListGroups(org.ctx, org.name, "user:6")
	requireCode(t, err, client.CodeInvalidRequest)

	_, err = api.EraseOrg(org.ctx, org.name)
	require.NoError(t, err)
	_, err = api.GetACL(org.ctx, org.name, "e")
	requireCode(t, err, client.CodeNotFound)
	if page, err := api.ListMembers(org.ctx, org.name, "staff", ""); err != nil || len(page.Members) > 0 {
		t.Fatalf("after the erasure, the members are %v and the error is %v, expected none", page, err)
	}
}

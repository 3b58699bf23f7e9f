package opensearch

import (
	"slices"
	"testing"

	"github.com/genswitch/genswitch/client"
)

func TestOnlyUnacknowledgedChangesReachOpenSearch(t *testing.T) {
	state := newApplicationState()
	acl := &client.ACL{Version: 1, Allow: []string{"user:a"}}
	for i, step := range []struct {
		operation            client.Operation
		isAcknowledged       bool
		isSent, isPresent    bool
		expectedAllowedEntry string
	}{
		{client.Operation{Op: client.OpPut, Version: 2, ACL: acl}, false, true, true, "user:a"},
		{client.Operation{Op: client.OpPut, Version: 2, ACL: acl}, true, true, true, "user:a"},
		{client.Operation{Op: client.OpPut, Version: 1}, false, false, false, ""},
		{client.Operation{Op: client.OpSetACL, Version: 2, Allow: []string{"user:b"}}, true, true, true, "user:b"},
		{client.Operation{Op: client.OpDelete, Version: 2}, true, true, false, "user:b"},
		{client.Operation{Op: client.OpSetACL, Version: 3, Allow: []string{"user:c"}}, false, false, false, ""},
		{client.Operation{Op: client.OpPut, Version: 3, ACL: acl}, true, true, true, "user:c"},
	} {
		_, sent := state.applyOperation(&step.operation)
		if (sent != nil) != step.isSent {
			t.Fatalf("step %d: revision %+v, expected one: %t", i, sent, step.isSent)
		}
		if sent != nil && (sent.isPresent != step.isPresent || sent.acl.Allow[0] != step.expectedAllowedEntry) {
			t.Fatalf("step %d: revision %+v, expected isPresent=%t and allow=%s", i, sent, step.isPresent, step.expectedAllowedEntry)
		}
		if step.isAcknowledged {
			state.acknowledgeRevision(sent)
		}
	}
}

func TestPrincipalsFollowNestedGroupsAndRemovals(t *testing.T) {
	state := newApplicationState()
	for _, operation := range []client.Operation{
		{Op: client.OpAddMember, Version: 1, Group: "team", Principal: "user:a"},
		{Op: client.OpAddMember, Version: 1, Group: "staff", Principal: "group:team"},
		{Op: client.OpAddMember, Version: 1, Group: "team", Principal: "group:staff"},
		{Op: client.OpRemoveMember, Version: 1, Group: "admins", Principal: "user:a"},
		{Op: client.OpAddMember, Version: 1, Group: "admins", Principal: "user:a"},
	} {
		state.applyOperation(&operation)
	}
	expected := []string{"everyone", "group:staff", "group:team", "user:a"}
	if actual := state.listPrincipals("", "a"); !slices.Equal(actual, expected) {
		t.Errorf("principals %q, expected %q", actual, expected)
	}
}

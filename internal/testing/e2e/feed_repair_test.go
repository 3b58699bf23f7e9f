package e2e

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// Each step is what a reader gets that had caught up after the previous one.
func TestFeedReportsClosedAndRepairedRegisters(t *testing.T) {
	const stuckVersion = 1000
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, after := f.newOrganization("acme"), ""
	requireChanges := func(expected ...string) {
		t.Helper()
		var actual []string
		changes, next := followFeed(f, org.name, after)
		for _, change := range changes {
			description := fmt.Sprintf("%s %d/%d", change.Op, change.Epoch, change.Version)
			if acl := change.ACL; acl != nil {
				description += fmt.Sprintf(" acl %d/%d %v", acl.Epoch, acl.Version, acl.Allow)
			}
			actual = append(actual, description)
		}
		after = next
		require.ElementsMatch(t, expected, actual)
	}
	put := client.Operation{Op: client.OpPut, Org: org.name, ID: "t-1"}
	acl := client.Operation{Op: client.OpSetACL, Org: org.name, ID: "t-1", Allow: []string{"everyone"}}
	member := client.Operation{Op: client.OpAddMember, Org: org.name, Group: "agents", Principal: "user:ann"}
	org.writeOperations(setVersion(put, stuckVersion), setVersion(acl, stuckVersion), setVersion(member, stuckVersion))
	putToken, aclToken, memberToken := f.beginRepair(stuckVersion, put), f.beginRepair(stuckVersion, acl), f.beginRepair(stuckVersion, member)
	org.writeOperations(setVersion(put, 1), setVersion(acl, 1), setVersion(member, 1))
	requireChanges("reset_content 1/1", "reset_acl 1/1", "reset_member 1/1")

	_, putErr := f.completeRepair(putToken, setVersion(put, 2))
	_, memberErr := f.completeRepair(memberToken, setVersion(member, 2))
	require.NoError(t, cmp.Or(putErr, memberErr))
	putWithACL := setVersion(put, 3)
	putWithACL.ACL = &client.ACL{Version: 3, Allow: acl.Allow}
	org.writeOperations(putWithACL)
	requireChanges("add_member 1/2", "put 1/3 acl 1/0 []")

	_, err := f.completeRepair(aclToken, setVersion(acl, 4))
	require.NoError(t, err)
	requireChanges("set_acl 1/4")

	putWithACL.Version, putWithACL.ACL = 5, &client.ACL{Version: 5, Allow: acl.Allow, ExactText: true}
	org.writeOperations(putWithACL)
	requireChanges("put 1/5 acl 1/5 [everyone]")
	org.writeOperations(setVersion(put, 6))
	requireChanges("put 1/6 acl 1/0 []")
	org.writeOperations(setVersion(putWithACL, 6))
	requireChanges("set_acl 1/5")
}

// The completion of the repair moves neither register, so no later page has them.
func TestFeedHasACLAndAttributesOfClosedContent(t *testing.T) {
	const stuckVersion = 1000
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org := f.newOrganization("acme")
	put := client.Operation{Op: client.OpPut, Org: org.name, ID: "t-1"}
	org.writeOperations(setVersion(put, stuckVersion))
	f.beginRepair(stuckVersion, put)
	_, after := followFeed(f, org.name, "")

	put.Version, put.ACL = 1, &client.ACL{Version: 2, Allow: []string{"everyone"}, Deny: []string{"user:ann"}}
	update := client.Operation{Op: client.OpSetAttributes, Org: org.name, ID: put.ID, Version: 3, Attributes: client.Attributes{"status": "open"}}
	org.writeOperations(put, update)
	changes, _ := followFeed(f, org.name, after)
	require.Len(t, changes, 2)
	require.Equal(t, client.OpResetContent, changes[0].Op)
	require.Equal(t, put.ACL, changes[0].ACL)
	require.Equal(t, update.Op, changes[1].Op)
	require.Equal(t, update.Attributes, changes[1].Attributes)
}

package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func readGroupFilter(t *testing.T, r *replica) []byte {
	t.Helper()
	taken, err := r.takeFeedSnapshot(r.state.Load(), 0)
	require.NoError(t, err)
	defer taken.releaseReference()
	filter, err := taken.groupFilter.ToBytes()
	require.NoError(t, err)
	return filter
}

func TestRevocationsAreSufficientOnlyIfTheyCannotGrantAccess(t *testing.T) {
	const add, remove = pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	n := openSplitNode(t, t.TempDir())
	home := n.loadParent(1)
	var version int64
	newMembership := func(kind pb.OperationKind, group, principal string) *pb.Operation {
		version++
		return &pb.Operation{Kind: kind, Org: splitOrg, Id: group, Principal: principal, Version: version}
	}
	applyOperations := func(r *replica, operations ...*pb.Operation) (previousClock uint64) {
		previousClock = r.stored.Clock
		require.NoError(t, n.applyRecord(r, &pb.Record{FormatVersion: recordFormatVersion, Operations: operations}).refusal)
		return previousClock
	}
	newRestrictedPut := func(group string, isInChild bool) *pb.Operation {
		for index := 0; ; index++ {
			if id := fmt.Sprint(group, index); childKeys.Contains(keyspace.GetDocumentKey(splitOrg, id)) == isInChild {
				return storetest.NewPut(splitOrg, id, 1, "ticket", &pb.ACL{Version: 1, Allow: []string{"group:" + group}, Deny: []string{"group:" + group, "group:suspended"}})
			}
		}
	}
	beforeSplit := applyOperations(home, newRestrictedPut("before_split", true), newMembership(add, "before_split", "group:nested"))
	n.splitParent(home)
	child := n.openReplica(splitChildID)
	applyOperations(child, newRestrictedPut("in_child", true))
	afterPut := applyOperations(home, newRestrictedPut("in_home", false))
	readRevocations := func(afterTimestamp uint64) *pb.ReadRevocationsResponse {
		filters := [][]byte{readGroupFilter(t, home), readGroupFilter(t, child)}
		response, err := home.readRevocations(home.state.Load(), &pb.ReadRevocationsRequest{AfterTimestamp: afterTimestamp, GroupFilters: filters})
		require.NoError(t, err)
		return response
	}
	require.False(t, readRevocations(afterPut).HasChanged)
	require.False(t, readRevocations(beforeSplit).IsSufficient)

	suspension, removal := newMembership(add, "suspended", "user:ann"), newMembership(remove, "agents", "user:ann")
	beforeRemoval := applyOperations(home, suspension, removal, newMembership(remove, "suspended", "user:ann"), newMembership(add, "agents", "user:ann"))
	response := readRevocations(beforeRemoval)
	require.Len(t, response.Revocations, 2)
	require.True(t, response.IsSufficient && response.Revocations[0].Operation.EqualVT(suspension) && response.Revocations[1].Operation.EqualVT(removal), "%v", response)
	home.recentMemberships.discardExpired(time.Now().Add(2 * membershipLogRetention))
	require.False(t, readRevocations(beforeRemoval).IsSufficient)

	beforeJoin := applyOperations(home, newMembership(add, "nested", "user:bob"), newMembership(remove, "nested", "user:bob"), newMembership(add, "agents", "user:ann"))
	request := &pb.ResolveUserRequest{Org: splitOrg, User: "bob", ChangedAfterTimestamp: &beforeJoin}
	require.ElementsMatch(t, []string{"group:nested", "group:before_split"}, home.findChangedGroups(home.state.Load(), request).GetLost())
	request.ChangedAfterTimestamp = &beforeRemoval
	require.Nil(t, home.findChangedGroups(home.state.Load(), request))

	stuckVersion := version

	// A group counts until its last document is deleted or gets another ACL.
	first, second := newRestrictedPut("former", true), newRestrictedPut("second", true)
	second.Acl = first.Acl.CloneVT()
	applyOperations(child, first, second)
	applyOperations(child, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: splitOrg, Id: first.Id, Version: 2})
	beforeFormer := applyOperations(home, newMembership(add, "former", "user:ann"))
	require.False(t, readRevocations(beforeFormer).IsSufficient)
	applyOperations(child, newACLWrite(second.Id, 2, "group:former"))
	require.True(t, readRevocations(beforeFormer).IsSufficient)

	response = readRevocations(applyOperations(home, newMembership(add, "former", "group:team"), newMembership(add, "suspended", "group:team")))
	require.True(t, response.IsSufficient)
	require.Len(t, response.Revocations, 1)
	require.Equal(t, "suspended", response.Revocations[0].Operation.Id)

	repair := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_BEGIN_MEMBER_REPAIR, Org: splitOrg, Id: "agents", Principal: "user:ann", StuckVersion: stuckVersion}
	for _, operations := range [][]*pb.Operation{
		{repair},
		{newMembership(add, "team", "user:ann"), newMembership(remove, "former", "group:team"), newMembership(remove, "suspended", "group:team")},
		{newMembership(add, "before_split", "user:ann")},
		{newMembership(remove, "in_child", "user:ann")},
		{newMembership(remove, "in_home", "user:ann")},
		{newMembership(add, "nested", "user:ann")},
		{newMembership(remove, "nested", "user:ann"), newMembership(remove, "before_split", "group:nested")},
		{{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: splitOrg, Version: 1}},
	} {
		require.False(t, readRevocations(applyOperations(home, operations...)).IsSufficient, "%v", operations)
	}
	require.Empty(t, home.recentMemberships.entries)
}

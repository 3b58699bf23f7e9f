package register_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

var content, acl, membership = storetest.Register{}, storetest.Register{Kind: storetest.ACLKind}, storetest.Register{Kind: storetest.MembershipKind}

func newPut(version int64) *pb.Operation {
	put := storetest.NewPut("", "", version, "text", nil)
	put.Content.Attributes = newUpdate(version).Content.Attributes
	return put
}

func newUpdate(version int64) *pb.Operation { return storetest.NewAttributeUpdate("", "", version) }
func newDelete(version int64) *pb.Operation { return storetest.NewDelete("", "", version) }
func newAwait(version int64) *pb.Operation  { return storetest.NewAwaitText("", "", version) }

func newACL(version int64, principal string, awaitedVersion int64) *pb.Operation {
	operation := storetest.NewACL("", "", version, principal)
	operation.AwaitedVersion = awaitedVersion
	return operation
}

func newPutWithACL(version, aclVersion int64, principal string) *pb.Operation {
	put := newPut(version)
	put.Acl = newACL(aclVersion, principal, 0).Acl
	return put
}

func setEpoch(operation *pb.Operation, epoch uint64) *pb.Operation {
	operation.Epoch = epoch
	return operation
}

func setExactText(operation *pb.Operation) *pb.Operation {
	operation.ExactText = true
	return operation
}

func setPrecedesGrant(operation *pb.Operation) *pb.Operation {
	operation.PrecedesGrant = true
	return operation
}

func setInvalid(operation *pb.Operation) *pb.Operation {
	operation.IsInvalid = true
	return operation
}

func setWithheld(operation *pb.Operation) *pb.Operation {
	operation.IsWithheld = true
	return operation
}

func setIgnoresEqualLists(operation *pb.Operation) *pb.Operation {
	operation.IgnoresEqualLists = true
	return operation
}

// setRefusedPut names a put whose content equals no stored one.
func setRefusedPut(operation *pb.Operation, version int64) *pb.Operation {
	operation.RefusedEdits = []*pb.RefusedEdit{{Version: version, ContentHash: document.InvalidContentHash}}
	return operation
}

func setMinStuckVersion(operation *pb.Operation, version int64) *pb.Operation {
	operation.MinStuckVersion = version
	return operation
}

// newOldInstall returns the restore of a put from a backup without epochs, or of a reset if version is 0.
func newOldInstall(version int64) *pb.Operation {
	state := &pb.RegisterState{InfersFences: true, Content: &pb.ContentState{Version: version, Content: newPut(version).Content}}
	if version == 0 {
		state.Content.Content, state.Attributes = nil, &pb.AttributesState{}
	}
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, State: state}
}

// newRedaction returns a put whose text and attributes differ from those of newPut.
func newRedaction(version int64) *pb.Operation {
	return storetest.NewPut("", "", version, "redacted", nil)
}

func TestScenarios(t *testing.T) {
	const readable, hidden = true, false
	// A step's timestamp, and so the token of a begin, is its number from 1.
	complete := storetest.NewCompletion
	for name, steps := range map[string][]struct {
		operation  *pb.Operation
		outcome    pb.Outcome
		isReadable bool
	}{
		"begin is a compare-and-set, and both steps can be repeated": {
			{newPut(900), applied, readable}, {content.NewBegin(0, 899), versionConflict, readable}, {content.NewBegin(1, 900), epochConflict, readable},
			{content.NewBegin(0, 900), applied, hidden}, {content.NewBegin(0, 900), duplicate, hidden}, {complete(newPut(8), 5), epochConflict, hidden},
			{complete(newPut(8), 4), applied, readable}, {complete(newPut(8), 4), duplicate, readable}, {content.NewBegin(0, 900), epochConflict, readable},
		},
		"a delete during the repair supersedes the completion": {
			{newPut(900), applied, readable}, {content.NewBegin(0, 900), applied, hidden}, {newDelete(9), applied, hidden},
			{complete(newPut(8), 2), superseded, hidden}, {newPut(10), applied, readable},
		},
		"an attribute update has the epoch and the fences of the content": {
			{newPut(7), applied, readable}, {newUpdate(900), applied, readable}, {content.NewBegin(0, 900), applied, hidden}, {newUpdate(9), applied, hidden},
			{complete(newPut(8), 3), applied, readable}, {newUpdate(9), duplicate, readable}, {newUpdate(900), fenced, readable}, {newPut(900), fenced, readable},
			{setEpoch(newUpdate(900), 1), applied, readable},
		},
		"a fenced delete closes the register until its version is reached": {
			{newPut(9), applied, readable}, {content.NewBegin(0, 9), applied, hidden}, {complete(newPut(7), 2), applied, readable}, {newDelete(9), fenced, hidden},
			{complete(newPut(7), 2), duplicate, hidden}, {newPut(8), applied, hidden}, {newUpdate(10), applied, hidden}, {newPut(11), applied, readable},
			{newDelete(9), superseded, readable},
		},
		"a repeated put does not reopen the register after a fenced delete of its version": {
			{newPut(9), applied, readable}, {content.NewBegin(0, 9), applied, hidden}, {complete(newPut(9), 2), applied, readable}, {newDelete(9), fenced, hidden},
			{setEpoch(newPut(9), 1), duplicate, hidden}, {content.NewBegin(1, 0), applied, hidden}, {complete(newPut(9), 6), duplicate, readable},
		},
		"a fenced ACL closes the register unless it is the discarded one, and refuses its text": {
			{newPutWithACL(1, 9, "user:mistake"), applied, readable}, {acl.NewBegin(0, 9), applied, hidden}, {complete(newACL(8, "user:a", 0), 2), applied, readable},
			{newACL(9, "user:mistake", 0), fenced, readable}, {newPutWithACL(2, 9, "user:b"), fenced, hidden},
			{setEpoch(newACL(9, "user:b", 2), 1), applied, hidden}, {newPut(2), applied, readable},
		},
		"a repair of the content clears the stuck version that the ACL awaits": {
			{newPutWithACL(7, 1, "user:a"), applied, readable}, {newACL(2, "user:b", 900), applied, hidden}, {newPut(900), applied, readable},
			{content.NewBegin(0, 900), applied, hidden}, {complete(newPutWithACL(8, 3, "user:c"), 4), applied, readable},
			{newACL(2, "user:b", 900), superseded, readable}, {newPutWithACL(900, 2, "user:b"), fenced, readable}, {newAwait(900), fenced, readable},
		},
		"an awaited version can be the only stuck one": {
			{newPut(7), applied, readable}, {newAwait(900), applied, hidden}, {content.NewBegin(0, 900), applied, hidden},
			{complete(newPut(7), 3), applied, readable}, {newPut(900), fenced, readable},
		},
		"the new ACL of a fenced put awaits that put": {
			{newPut(9), applied, readable}, {content.NewBegin(0, 9), applied, hidden}, {complete(newPut(8), 2), applied, readable},
			{newPutWithACL(9, 1, "user:a"), fenced, hidden}, {newACL(1, "user:a", 0), duplicate, hidden}, {setEpoch(newPut(9), 1), applied, readable},
		},
		"a repair of the ACL keeps the version that a superseded ACL awaits": {
			{newPutWithACL(1, 900, "user:a"), applied, readable}, {newACL(2, "user:b", 2), superseded, hidden}, {acl.NewBegin(0, 900), applied, hidden},
			{complete(newACL(2, "user:b", 0), 3), applied, hidden}, {newPut(2), applied, readable},
		},
		"exact_text hides a stuck text until its repair, and the next one too": {
			{setExactText(newPutWithACL(900, 1, "user:a")), applied, readable}, {content.NewBegin(0, 900), applied, hidden}, {complete(newPut(7), 2), applied, readable},
			{setExactText(newPutWithACL(900, 1, "user:a")), fenced, readable}, {newPut(800), applied, hidden},
			{setExactText(newPutWithACL(8, 2, "user:b")), superseded, hidden}, {newACL(3, "user:c", 0), applied, hidden},
			{content.NewBegin(1, 800), applied, hidden}, {complete(newPut(9), 8), applied, readable},
		},
		"the upper bound does not depend on the order of puts, and a new ACL without exact_text removes it": {
			{setExactText(newPutWithACL(3, 1, "user:a")), applied, readable}, {setExactText(newPutWithACL(2, 1, "user:a")), superseded, readable},
			{newPutWithACL(4, 2, "user:a"), applied, readable}, {newPut(5), applied, readable},
		},
		"version 4: a put with a conflicting ACL is awaited only before a grant": {
			{newPutWithACL(1, 1, "user:a"), applied, readable}, {newPutWithACL(2, 1, "user:b"), versionConflict, readable},
			{setPrecedesGrant(newPutWithACL(1, 1, "user:b")), versionConflict, readable},
			{setPrecedesGrant(newPutWithACL(2, 1, "user:b")), versionConflict, hidden}, {newPut(2), applied, readable},
		},
		"version 4: after an edit that reuses a version, a grant awaits the next version": {
			{newPut(2), applied, readable}, {setPrecedesGrant(newRedaction(2)), versionConflict, hidden}, {newPut(2), duplicate, hidden},
			{newRedaction(3), applied, readable}, {setPrecedesGrant(newUpdate(3)), versionConflict, hidden}, {newUpdate(4), applied, readable},
		},
		"version 4: a grant awaits a fenced put unless it is the discarded one": {
			{newPut(9), applied, readable}, {content.NewBegin(0, 9), applied, hidden}, {complete(newPut(8), 2), applied, readable},
			{setPrecedesGrant(newPut(9)), fenced, readable}, {setPrecedesGrant(newRedaction(9)), fenced, hidden}, {setEpoch(newRedaction(9), 1), applied, readable},
		},
		"version 4: a grant awaits a fenced version whose content is unknown, but no discarded attribute update": {
			{newPut(8), applied, readable}, {newUpdate(9), applied, readable}, {content.NewBegin(0, 9), applied, hidden}, {complete(newPut(8), 3), applied, readable},
			{setPrecedesGrant(newUpdate(9)), fenced, readable}, {setPrecedesGrant(newAwait(9)), fenced, hidden}, {newPut(10), applied, readable},
		},
		"a mistaken put that is repeated between two completions is not awaited": {
			{newPutWithACL(900, 3, "user:a"), applied, readable}, {newACL(800, "user:a", 0), applied, readable},
			{content.NewBegin(0, 900), applied, hidden}, {acl.NewBegin(0, 800), applied, hidden}, {complete(newPut(8), 3), applied, hidden},
			{newPutWithACL(900, 3, "user:a"), fenced, hidden}, {complete(newACL(4, "user:a", 0), 4), applied, readable},
		},
		"a fence covers its range, which a further repair can change": {
			{newPut(1010), applied, readable}, {newPut(4000), applied, readable}, {setMinStuckVersion(content.NewBegin(0, 4000), 9), applied, hidden},
			{complete(newPut(8), 3), applied, readable}, {newPut(9), fenced, readable}, {setMinStuckVersion(content.NewBegin(1, 4000), 9), versionConflict, readable},
			{setMinStuckVersion(content.NewBegin(1, 4000), 1000), applied, hidden}, {complete(newPut(8), 7), duplicate, readable}, {newDelete(9), applied, hidden},
			{newPut(1010), fenced, hidden}, {newPut(4000), fenced, hidden}, {newPut(999), applied, readable}, {setEpoch(newPut(1000), 2), applied, readable},
		},
		"an old backup fences the version that it lowers, and none that it keeps": {
			{newOldInstall(900), applied, readable}, {newOldInstall(0), applied, hidden}, {newOldInstall(8), applied, readable},
			{newOldInstall(0), applied, hidden}, {newOldInstall(8), applied, readable}, {newDelete(8), applied, hidden}, {newPut(900), fenced, hidden},
			{setEpoch(newPut(900), 1), applied, readable},
		},
		"version 4: an invalid ACL closes its register until a newer one": {
			{newPutWithACL(1, 5, "user:a"), applied, readable}, {setInvalid(newACL(4, "user:b", 0)), omitted, readable},
			{setInvalid(newACL(5, "user:a", 0)), omitted, readable}, {setInvalid(newACL(5, "user:b", 0)), omitted, hidden}, {newACL(5, "user:a", 0), duplicate, hidden},
			{newACL(6, "user:b", 0), applied, readable}, {setInvalid(newACL(0, "user:c", 0)), omitted, hidden}, {newACL(7, "user:c", 0), applied, readable},
		},
		"a withheld ACL closes its register only if it revokes, or if that is closed": {
			{newPutWithACL(1, 5, "user:a"), applied, readable}, {setWithheld(newACL(6, "user:a", 0)), withheld, readable},
			{setWithheld(newACL(4, "user:b", 0)), withheld, readable}, {setWithheld(newACL(6, "user:b", 0)), withheld, hidden},
			{setWithheld(newACL(7, "user:a", 0)), withheld, hidden}, {newACL(6, "user:b", 0), applied, hidden}, {newACL(7, "user:a", 0), applied, readable},
		},
		"a withheld ACL outlasts a repair's completion that was read before it": {
			{newPutWithACL(1, 900, "user:a"), applied, readable}, {acl.NewBegin(0, 900), applied, hidden}, {setWithheld(newACL(6, "user:b", 0)), withheld, hidden},
			{complete(newACL(5, "user:a", 0), 2), applied, hidden}, {newACL(6, "user:b", 0), applied, readable},
		},
		"a set_acl awaits its edit even if it repeats the lists": {
			{newPutWithACL(1, 1, "user:a"), applied, readable}, {newACL(2, "user:a", 3), applied, hidden}, {newPut(2), applied, hidden}, {newPut(3), applied, readable},
		},
		"a set_acl that ignores equal lists awaits its edit if it reopens the register": {
			{newPutWithACL(1, 1, "user:a"), applied, readable}, {setIgnoresEqualLists(newACL(2, "user:a", 3)), applied, readable},
			{setWithheld(newACL(3, "user:b", 0)), withheld, hidden}, {setIgnoresEqualLists(newACL(4, "user:a", 3)), applied, hidden}, {newPut(3), applied, readable},
		},
		"a set_acl only revokes after a refused edit that reuses a version": {
			{newPutWithACL(2, 1, "user:a"), applied, readable}, {setRefusedPut(newACL(2, "user:a", 0), 2), contentRequired, readable},
			{setRefusedPut(newACL(3, "user:b", 0), 2), contentRequired, hidden}, {newACL(3, "user:b", 0), applied, readable},
		},
		"a put and an attribute update of one version conflict in either order": {
			{newUpdate(2), applied, hidden}, {storetest.NewPut("", "", 2, "text", nil), versionConflict, hidden},
			{storetest.NewPut("", "", 3, "text", nil), applied, readable}, {newUpdate(3), versionConflict, readable}, {newDelete(3), applied, hidden},
			{newUpdate(3), superseded, hidden},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var state register.State
			for index, step := range steps {
				var result *pb.WriteResult
				state, result = mergeOperation(state, step.operation, uint64(index+1))
				require.Equal(t, step.outcome, result.Outcome, "step %d", index+1)
				require.Equal(t, step.isReadable, isReadable(state), "step %d", index+1)
			}
		})
	}
}

func TestResultsDescribeTheRegister(t *testing.T) {
	var state register.State
	for index, step := range []struct {
		operation *pb.Operation
		expected  *pb.WriteResult
	}{
		{newUpdate(9), &pb.WriteResult{Outcome: applied, Version: 9, Timestamp: 1}},
		{newPut(7), &pb.WriteResult{Outcome: applied, Version: 7, Timestamp: 2}},
		{newPutWithACL(6, 4, "user:a"), &pb.WriteResult{Outcome: superseded, Version: 9, Timestamp: 2, AclOutcome: applied, AclVersion: 4}},
		{content.NewBegin(0, 8), &pb.WriteResult{Outcome: versionConflict, Version: 9, Timestamp: 2}},
		{membership.NewWrite(9), &pb.WriteResult{Outcome: applied, Version: 9, Timestamp: 5}},
		{membership.NewBegin(0, 9), &pb.WriteResult{Outcome: applied, Timestamp: 6, Epoch: 1, IsClosed: true, RepairToken: 6}},
		{membership.NewBegin(0, 9), &pb.WriteResult{Outcome: duplicate, Timestamp: 6, Epoch: 1, IsClosed: true, RepairToken: 6}},
		{storetest.NewCompletion(membership.NewWrite(6), 6), &pb.WriteResult{Outcome: applied, Version: 6, Timestamp: 8, Epoch: 1}},
		{storetest.NewMembership("", "", "user:u", 9, true), &pb.WriteResult{Outcome: fenced, Version: 6, Timestamp: 9, Epoch: 1, IsClosed: true}},
		{membership.NewBegin(1, 0), &pb.WriteResult{Outcome: applied, Version: 6, Timestamp: 10, Epoch: 2, IsClosed: true, RepairToken: 10}},
		{storetest.NewCompletion(membership.NewWrite(7), 10), &pb.WriteResult{Outcome: applied, Version: 7, Timestamp: 11, Epoch: 2}},
		// The discarded removal may have overwritten this addition, which now changes nothing.
		{storetest.NewMembership("", "", "user:u", 9, true), &pb.WriteResult{Outcome: fenced, Version: 7, Timestamp: 11, Epoch: 2}},
	} {
		var result *pb.WriteResult
		state, result = mergeOperation(state, step.operation, uint64(index+1))
		require.True(t, step.expected.EqualVT(result), "step %d: result is %v, expected %v", index+1, result, step.expected)
	}
}

func TestRegisterKeepsItsLatestFences(t *testing.T) {
	var state register.State
	for epoch := range uint64(100) {
		state, _ = mergeOperation(state, newPut(int64(1000+epoch)), 2*epoch+1)
		state, _ = mergeOperation(state, content.NewBegin(epoch, int64(1000+epoch)), 2*epoch+2)
	}
	require.Len(t, state.Content.Repair.Fences, 64)
	require.EqualValues(t, 1036, state.Content.Repair.Fences[0].Version)
}

func TestMergeIsIdempotentAndModifiesNoArgument(t *testing.T) {
	random, outcomes := rand.New(rand.NewPCG(1, 1)), map[pb.Outcome]bool{}
	for range 300 {
		var state register.State
		for step := range uint64(40) {
			target := storetest.Register{Kind: random.IntN(3)}
			repair := [...]*pb.RepairState{state.Content.Repair, state.ACL.Repair, state.Membership.Repair}[target.Kind]
			operation := target.DrawOperation(random, repair)
			originalOperation, originalRepair := operation.CloneVT(), repair.CloneVT()
			next, result := mergeOperation(state, operation, 2*step+1)
			require.True(t, originalOperation.EqualVT(operation) && originalRepair.EqualVT(repair), "%v", operation)
			repeated, repeatedResult := mergeOperation(next, operation, 2*step+2)
			require.Equal(t, next, repeated, "%v", operation)
			require.Equal(t, isAcknowledged(result.Outcome), isAcknowledged(repeatedResult.Outcome), "%v", operation)
			state, outcomes[result.Outcome] = next, true
		}
	}
	require.Len(t, outcomes, 7)
}

// A record that Merge rejects would stop every replica of its partition.
func TestLeaderProposesExactlyTheKindsThatCanBeApplied(t *testing.T) {
	for kind := range pb.OperationKind(len(pb.OperationKind_name) + 1) {
		_, _, err := register.Merge(register.State{}, &pb.Operation{Kind: kind}, 1)
		isAppliedByStore := kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG || kind == pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE
		require.Equal(t, err == nil || isAppliedByStore, store.CanApplyKind(kind), "kind %s", kind)
	}
}

package register_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const maxChangeCount, stuckTextVersion = 3, 9

var modelACLs = [...]*pb.ACL{{}, {Allow: []string{"user:u"}}, {Allow: []string{"group:g"}}, {Allow: []string{"everyone"}, Deny: []string{"group:g"}}}

// boundsModel is one document, one user and one group. The source makes every sequence of up to maxChangeCount changes. Permission
// changes apply in order. An edit can be refused any number of times, so edits apply late and in any order. The user must read only
// a text and attributes that the source once allowed. The document must be visible once every change has applied, and at all
// times if no permission has changed. variant is "" for the design, and otherwise weakens one rule.
type boundsModel struct {
	// With usesExactText, every put of the source has an ACL, and the text can be stuck.
	usesExactText bool
	variant       string
	// Only in record version 4, an ACL that repeats its lists awaits nothing, and so is no change.
	isVersion4 bool
}

// sourceState is the source after one change.
type sourceState struct {
	aclIndex, aclVersion, textVersion, visibleVersion int8
	isMember, isDeleted                               bool
}

func (s sourceState) isAllowed() bool {
	return !s.isDeleted && (s.aclIndex == 1 || s.aclIndex == 2 && s.isMember || s.aclIndex == 3 && !s.isMember)
}

func (s sourceState) buildACL() *pb.ACL {
	return &pb.ACL{Version: int64(s.aclVersion), Allow: modelACLs[s.aclIndex].Allow, Deny: modelACLs[s.aclIndex].Deny}
}

// boundsState is comparable, so it has the fields of register.State that the model uses.
type boundsState struct {
	// history starts with the initial state.
	history     [maxChangeCount + 1]sourceState
	changeCount int8
	// The permissions of the first permissionCount changes have applied. pendingEdits has a bit for each change.
	permissionCount, pendingEdits int8
	textVersion, visibleVersion   int8
	isDeleted                     bool
	bounds                        [3]int8
}

func (s boundsState) buildRegisters() (state register.State) {
	state.Content.Value = register.Value{Version: int64(s.textVersion), IsPresent: !s.isDeleted}
	if s.visibleVersion > s.textVersion {
		state.Attributes.Value = register.NewAttributesValue(int64(s.visibleVersion), nil)
	}
	state.ACL.Value = register.NewACLValue(s.history[s.permissionCount].buildACL())
	state.Bounds = register.Bounds{AwaitedVersion: int64(s.bounds[0]), AwaitedAttributesVersion: int64(s.bounds[1]), ExactTextVersion: int64(s.bounds[2])}
	return state
}

func (s boundsState) applyOperation(operation *pb.Operation) boundsState {
	next, _ := mergeOperation(s.buildRegisters(), operation, 1)
	s.textVersion, s.visibleVersion, s.isDeleted = int8(next.Content.Version), int8(max(next.Content.Version, next.Attributes.Version)), !next.Content.IsPresent
	s.bounds = [3]int8{int8(next.Bounds.AwaitedVersion), int8(next.Bounds.AwaitedAttributesVersion), int8(next.Bounds.ExactTextVersion)}
	return s
}

func newEmptyPut(version int8) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_PUT, Version: int64(version), Content: &pb.Content{}}
}

func (boundsModel) getKey(state boundsState) boundsState { return state }

func (m boundsModel) visitSourceChanges(state boundsState, visit func(string, boundsState)) {
	source := state.history[state.changeCount]
	addChange := func(step string, changed sourceState) {
		next := state
		next.changeCount++
		if next.history[next.changeCount] = changed; changed.visibleVersion > source.visibleVersion && !changed.isDeleted {
			next.pendingEdits |= 1 << next.changeCount
		}
		visit(step, next)
	}
	toggled, updated := source, source
	toggled.isMember = !source.isMember
	updated.visibleVersion++
	put := updated
	put.textVersion, put.isDeleted = put.visibleVersion, true
	addChange("source toggles the membership", toggled)
	addChange("source deletes", put)
	if put.isDeleted = false; !m.usesExactText {
		if addChange("source puts", put); !source.isDeleted {
			addChange("source updates the attributes", updated)
		}
	}
	withACL := source
	for index := range int8(len(modelACLs)) {
		put.aclIndex, put.aclVersion, withACL.aclIndex, withACL.aclVersion = index, source.aclVersion+1, index, source.aclVersion+1
		if addChange("source puts with an ACL", put); !m.usesExactText {
			addChange("source sets the ACL", withACL)
		}
	}
}

// applyPermissions applies the part of the next change that is never refused.
func (m boundsModel) applyPermissions(state boundsState) boundsState {
	previous, source := state.history[state.permissionCount], state.history[state.permissionCount+1]
	await := storetest.NewAwaitText("", "", int64(source.textVersion))
	if await.AwaitedAttributesVersion = int64(source.visibleVersion); m.variant == "the text awaits an attribute update" {
		await.Version = await.AwaitedAttributesVersion
	} else if m.variant == "attributes are not awaited" {
		await.AwaitedAttributesVersion = 0
	}
	switch isUnchanged := source.aclIndex == previous.aclIndex; {
	case source.isDeleted && source.textVersion > previous.textVersion:
		state = state.applyOperation(storetest.NewDelete("", "", int64(source.textVersion)))
	case source.isMember != previous.isMember && m.variant != "a membership passes an edit":
		state = state.applyOperation(await)
	case source.aclVersion > previous.aclVersion:
		if isUnchanged && m.variant == "an unchanged ACL waits" {
			state = state.applyOperation(await)
		}
		// A sender may omit a version that an earlier ACL has named.
		if await.Version <= int64(state.bounds[0]) && !m.usesExactText {
			await.Version = 0
		}
		if isUnchanged && m.variant == "an unchanged ACL clears the bound" || !isUnchanged && m.variant == "a changed ACL replaces the bound" {
			state.bounds = [3]int8{}
		}
		if source.visibleVersion == source.textVersion {
			await.AwaitedAttributesVersion = 0
		}
		state = state.applyOperation(&pb.Operation{
			PrecedesGrant: m.isVersion4, Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Acl: source.buildACL(), ExactText: m.usesExactText && m.variant != "no upper bound",
			AwaitedVersion: await.Version, AwaitedAttributesVersion: await.AwaitedAttributesVersion,
		})
	}
	state.permissionCount++
	return state
}

func (m boundsModel) visitSuccessors(state boundsState, visit func(string, boundsState)) {
	if state.changeCount < maxChangeCount {
		m.visitSourceChanges(state, visit)
	}
	if state.permissionCount < state.changeCount {
		visit("apply permissions", m.applyPermissions(state))
	}
	if m.usesExactText {
		visit("mistaken put", state.applyOperation(newEmptyPut(stuckTextVersion)))
	}
	for index := range state.changeCount + 1 {
		if state.pendingEdits>>index&1 != 0 && (index <= state.permissionCount || m.variant == "an edit passes a permission change") {
			edit := newEmptyPut(state.history[index].visibleVersion)
			if edit.Version > int64(state.history[index].textVersion) {
				edit.Kind = pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
			}
			next := state.applyOperation(edit)
			next.pendingEdits &^= 1 << index
			visit("apply edit", next)
		}
	}
}

func (m boundsModel) findViolation(state boundsState) string {
	registers, permissions := state.buildRegisters(), state.history[state.permissionCount]
	if m.variant == "the bound is compared with an attribute update" {
		registers.Content.Version = int64(state.visibleVersion)
	}
	if bounds := &registers.Bounds; m.variant == "the text must equal the awaited version" {
		bounds.ExactTextVersion = max(1, bounds.AwaitedVersion)
	} else if m.variant == "the text must equal the upper bound" {
		bounds.AwaitedVersion = bounds.ExactTextVersion
	}
	var wasTextAllowed, wereAttributesAllowed, hasPermissionChange bool
	for _, source := range state.history[:state.changeCount+1] {
		wasTextAllowed = wasTextAllowed || source.isAllowed() && source.textVersion == state.textVersion
		wereAttributesAllowed = wereAttributesAllowed || source.isAllowed() && source.visibleVersion == state.visibleVersion
		hasPermissionChange = hasPermissionChange || source.isDeleted || source.aclIndex != state.history[0].aclIndex || source.isMember != state.history[0].isMember ||
			!m.isVersion4 && source.aclVersion != state.history[0].aclVersion
	}
	permissions.isDeleted = !isReadable(registers)
	switch {
	case permissions.isAllowed() && (!wasTextAllowed || !wereAttributesAllowed):
		return fmt.Sprintf("the user reads text %d with attributes %d", state.textVersion, state.visibleVersion)
	case permissions.isAllowed() || !state.history[state.changeCount].isAllowed() || state.textVersion == stuckTextVersion:
		return ""
	case !hasPermissionChange || state.permissionCount == state.changeCount && state.pendingEdits == 0:
		return "the document is hidden without a pending reason"
	default:
		return ""
	}
}

func TestBoundsAreSafeAndNoWeakerVariantIs(t *testing.T) {
	for _, rule := range []struct {
		usesExactText bool
		variant       string
	}{
		{false, ""}, {false, "an edit passes a permission change"}, {false, "a membership passes an edit"},
		{false, "an unchanged ACL clears the bound"}, {false, "a changed ACL replaces the bound"}, {false, "an unchanged ACL waits"},
		{false, "the text awaits an attribute update"}, {false, "the bound is compared with an attribute update"}, {false, "attributes are not awaited"},
		{true, ""}, {true, "no upper bound"}, {true, "the text must equal the awaited version"}, {true, "the text must equal the upper bound"},
	} {
		models := []boundsModel{{rule.usesExactText, rule.variant, true}}
		if rule.variant == "" {
			models = append(models, boundsModel{usesExactText: rule.usesExactText})
		}
		for _, m := range models {
			stateCount, counterexample := searchStates(m, m.listInitialStates()...)
			t.Logf("%+v: %d states %s", m, stateCount, counterexample)
			require.Equal(t, m.variant == "", counterexample == "")
		}
	}
}

func (m boundsModel) listInitialStates() (initial []boundsState) {
	for index := range int8(2 * len(modelACLs)) {
		state := boundsState{textVersion: 1, visibleVersion: 1}
		if state.history[0] = (sourceState{aclIndex: index / 2, aclVersion: 1, textVersion: 1, visibleVersion: 1, isMember: index%2 == 0}); m.usesExactText {
			state.bounds[2] = 1
		}
		initial = append(initial, state)
	}
	return initial
}

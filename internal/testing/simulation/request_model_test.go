package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/client"
)

// errAmbiguousState is no failure: the documentation allows more than one state after the response.
var errAmbiguousState = errors.New("the response does not determine the state")

func isRefusedEdit(line client.Operation, item client.BulkItem) bool {
	return item.Code == client.CodeOverloaded && (line.Op == client.OpPut || line.Op == client.OpSetAttributes)
}

// checkRequest applies lines and compares their outcomes with items. The cluster chooses which edits get 429, and
// whether to write those of their ACLs that change nobody's access. The model decides everything else.
func (m orgModel) checkRequest(lines []client.Operation, items []client.BulkItem) (mismatch error) {
	refusedEdits := map[string]editVersions{}
	for index, line := range lines {
		item, refused := items[index], refusedEdits[line.ID]
		precedesMembership := slices.ContainsFunc(lines[index+1:], isMembership)
		precedesACL := slices.ContainsFunc(lines[index+1:], func(later client.Operation) bool { return getRegisterName(later) == getACLName(line.ID) })
		expected := outcome{result: client.CodeOverloaded}
		switch {
		case isRefusedEdit(line, item):
			if line.Op == client.OpPut {
				refused.text = max(refused.text, line.Version)
			} else {
				refused.attributes = max(refused.attributes, line.Version)
			}
			refusedEdits[line.ID] = refused
			if line.ACL != nil {
				acl, incoming := m[getACLName(line.ID)], getACLValue(line.ACL)
				changesAccess := m[getContentName(line.ID)].isPresent && incoming.version > acl.version && !acl.hasEqualLists(incoming)
				if changesAccess || precedesMembership || item.ACLResult != "" {
					if result := m.writeACL(line.ID, incoming, line.ACL.Epoch, editVersions{line.Version, refused.attributes}); !isRefusal(result) {
						expected.aclResult = result
					}
				} else if acl.decideWrite(acl.value, incoming, line.ACL.Epoch) == fenced && !slices.Contains(acl.discarded, incoming) {
					return errAmbiguousState // The ACL was omitted, or has closed its register.
				}
			}
			if precedesMembership {
				m[getContentName(line.ID)].awaitEdits(refused)
			}
		case client.IsTransient(item.GetError()):
			return errAmbiguousState
		default:
			line.AwaitedVersion, line.AwaitedAttributesVersion = max(line.AwaitedVersion, refused.text), refused.attributes
			expected = m.writeLine(line, precedesMembership || precedesACL)
		}
		actual := outcome{cmp.Or(item.Code, item.Result), item.ACLResult}
		if expected.result == applied && actual.result == duplicate || expected.aclResult == applied && actual.aclResult == duplicate {
			return errAmbiguousState // The router has repeated a record after a change of leader.
		}
		if actual != expected && mismatch == nil {
			mismatch = fmt.Errorf("line %d has the outcome %+v, expected %+v", index+1, actual, expected)
		}
	}
	return mismatch
}

// checkCompletion applies the second step of a repair, and compares its outcome with item.
func (m orgModel) checkCompletion(step completion, item client.BulkItem) error {
	if isRefusedEdit(step.line, item) {
		return nil
	}
	register := m[getRegisterName(step.line)]
	if step.token != register.token {
		if item.Code == client.CodeEpochConflict || client.IsTransient(item.GetError()) {
			return nil
		}
		return fmt.Errorf("the completion with the outdated token %s has the outcome %+v, expected epoch_conflict", step.token, item)
	}
	step.line.Epoch = register.epoch
	register.isRepairing = register.isRepairing && item.Code != ""
	return m.checkRequest([]client.Operation{step.line}, []client.BulkItem{item})
}

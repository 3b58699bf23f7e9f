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

func isEdit(line client.Operation) bool {
	return line.Op == client.OpPut || line.Op == client.OpSetAttributes
}

func isRefusedEdit(line client.Operation, item client.BulkItem) bool {
	return item.Code == client.CodeOverloaded && isEdit(line)
}

// appendRefusedEdit raises the version of an edit whose retry will conflict with that of an earlier one.
func appendRefusedEdit(edits []client.Operation, added client.Operation) []client.Operation {
	if slices.ContainsFunc(edits, func(edit client.Operation) bool {
		return edit.Op == added.Op && compareValues(getLineValue(edit), getLineValue(added)) == conflict
	}) {
		added.Version++
	}
	return append(edits, added)
}

// checkRequest applies lines and compares their outcomes with items. The cluster chooses which edits get 429, and
// whether to write those of their ACLs that change nobody's access. The model decides everything else.
func (m orgModel) checkRequest(lines []client.Operation, items []client.BulkItem) (mismatch error) {
	refusedEdits := map[string][]client.Operation{}
	for index, line := range lines {
		item, lastResult := items[index], ""
		precedesMembership := slices.ContainsFunc(lines[index+1:], isMembership)
		precedesACL := slices.ContainsFunc(lines[index+1:], func(later client.Operation) bool { return getRegisterName(later) == getACLName(line.ID) })
		expected := outcome{result: client.CodeOverloaded}
		switch {
		case isRefusedEdit(line, item):
			refusedEdits[line.ID] = appendRefusedEdit(refusedEdits[line.ID], line)
			refused := m.getRetryVersions(refusedEdits[line.ID]...)
			if line.ACL != nil {
				acl, incoming := m[getACLName(line.ID)], getACLValue(line.ACL)
				changesAccess := m[getContentName(line.ID)].isPresent && incoming.version > acl.version && !acl.hasEqualLists(incoming)
				if changesAccess || precedesMembership || item.ACLResult != "" {
					if lastResult = m.writePutACL(line, refused); !isRefusal(lastResult) {
						expected.aclResult = lastResult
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
			expected = m.writeLine(line, precedesMembership || precedesACL, refusedEdits[line.ID]...)
			lastResult = expected.result
		}
		precedesEdit := slices.ContainsFunc(lines[index+1:], func(later client.Operation) bool { return isEdit(later) && later.ID == line.ID && later.ACL == nil })
		if lastResult == conflict && (precedesMembership || precedesEdit) {
			m.closeConflictingACL(line)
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

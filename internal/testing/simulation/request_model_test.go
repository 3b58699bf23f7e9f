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

// requestModel is what the earlier lines of a request mean for the later ones. Its keys are documents.
type requestModel struct {
	orgModel
	refusedEdits map[string][]client.Operation
	// statuses has the code of the lines that are withheld after a conflict, or after a refused edit that may get one.
	statuses map[string]string
	// hasFailedEdit is set by an edit with 409. Its record was not refused, so no later edit was refused before that failure.
	hasFailedEdit map[string]bool
}

// getWithheldCode returns "" unless line follows such a line. A membership change is then withheld only if it may revoke.
func (r requestModel) getWithheldCode(line client.Operation) (code string) {
	for id, status := range r.statuses {
		if isMembership(line) && r.mayRevoke(line) || id == line.ID && line.Op != client.OpDelete && (line.ACL == nil || status == client.CodeWithheld) {
			code = max(code, status) // withheld outranks overloaded.
		}
	}
	return code
}

func (r requestModel) addStatus(id, code string) { r.statuses[id] = max(r.statuses[id], code) }

// refuseEdit returns the result of the edit's ACL.
func (r requestModel) refuseEdit(line client.Operation, item client.BulkItem, laterLines []client.Operation) (aclResult string, _ error) {
	precedesMembership := slices.ContainsFunc(laterLines, isMembership)
	precedesACL := slices.ContainsFunc(laterLines, func(later client.Operation) bool { return getRegisterName(later) == getACLName(line.ID) })
	precedesPutACL := slices.ContainsFunc(laterLines, func(later client.Operation) bool { return later.ID == line.ID && later.ACL != nil })
	r.refusedEdits[line.ID] = append(r.refusedEdits[line.ID], line)
	refused, mayConflict := r.getRetryVersions(r.refusedEdits[line.ID]...), r.mayConflict(r.refusedEdits[line.ID])
	if line.ACL != nil {
		acl, incoming := r.orgModel[getACLName(line.ID)], getACLValue(line.ACL)
		changesAccess := r.orgModel[getContentName(line.ID)].isPresent && incoming.version > acl.version && !acl.hasEqualLists(incoming)
		isWritten := changesAccess || precedesMembership || precedesACL || item.ACLResult != ""
		switch decided := acl.decideWrite(acl.value, incoming, line.ACL.Epoch); {
		case r.statuses[line.ID] != "":
			r.withholdLine(line)
		case isWritten && mayConflict:
			r.withholdLine(line)
			r.addStatus(line.ID, client.CodeOverloaded)
		case isWritten:
			if aclResult = r.writePutACL(line, refused, true); aclResult == conflict {
				r.addStatus(line.ID, client.CodeOverloaded)
			}
		case mayConflict && r.mayRevoke(line), (mayConflict || decided == conflict) && precedesPutACL, decided == fenced && !slices.Contains(acl.discarded, incoming):
			return "", errAmbiguousState // The ACL was omitted, or has closed its register or withheld later lines.
		}
	}
	if precedesMembership && mayConflict {
		r.addStatus(line.ID, client.CodeOverloaded)
	} else if precedesMembership {
		r.orgModel[getContentName(line.ID)].awaitEdits(refused)
	}
	if isRefusal(aclResult) {
		return "", nil
	}
	return aclResult, nil
}

// checkRequest applies lines and compares their outcomes with items. The cluster chooses which edits get 429, and
// whether to write those of their ACLs that change nobody's access. The model decides everything else.
func (m orgModel) checkRequest(lines []client.Operation, items []client.BulkItem) (mismatch error) {
	r := requestModel{m, map[string][]client.Operation{}, map[string]string{}, map[string]bool{}}
	for index, line := range lines {
		item := items[index]
		expected, err := outcome{result: r.getWithheldCode(line)}, error(nil)
		switch {
		case item.Code != client.CodeOverloaded && client.IsTransient(item.GetError()):
			return errAmbiguousState
		case expected.result != "" && isEdit(line) && slices.ContainsFunc(lines[index+1:], isMembership) && len(r.refusedEdits) > 0:
			return errAmbiguousState // The edit may have been refused, and so awaited, before the earlier line failed.
		case expected.result != "" && line.ACL != nil && (r.hasFailedEdit[line.ID] || !item.Closed):
			// Unless the edit was refused before the earlier line failed, only a narrower ACL closes its register.
			m.withholdLine(buildACLLine(line.Org, line.ID, line.ACL))
		case expected.result != "":
			m.withholdLine(line)
		case isRefusedEdit(line, item):
			expected.result = client.CodeOverloaded
			if expected.aclResult, err = r.refuseEdit(line, item, lines[index+1:]); err != nil {
				return err
			}
		case line.Op == client.OpSetACL && m.mayConflict(r.refusedEdits[line.ID]):
			expected.result = client.CodeOverloaded
			m.withholdLine(line)
			r.addStatus(line.ID, client.CodeOverloaded)
		case client.IsTransient(item.GetError()):
			return errAmbiguousState
		default:
			if expected = m.writeLine(line, r.refusedEdits[line.ID]...); expected.result == conflict || expected.result == fenced && m.getRetryVersions(line) != (editVersions{}) {
				r.addStatus(line.ID, client.CodeWithheld)
				r.hasFailedEdit[line.ID] = isEdit(line)
			}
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

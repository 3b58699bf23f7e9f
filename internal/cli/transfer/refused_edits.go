package transfer

import (
	"cmp"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/client"
)

// refusedEdit is a put or an attribute update that a request has failed to write.
// A later line may pass it, once the lines of listPrerequisites have made sure that nobody gains access to the previous content.
type refusedEdit struct {
	recordKey
	// line is nil if the edit is invalid.
	line []byte
	// conflict is set if the edit got 409. The document may have its version already, so a grant awaits this instead.
	conflict *client.AwaitedEdit
	// aclOutcome is set once the put's ACL has an outcome, and awaitOutcome once an await_text line for the edit has.
	aclOutcome, awaitOutcome atomic.Pointer[client.BulkItem]
}

// awaitedVersions are those of a document's last put and attribute update, or 0.
type awaitedVersions struct{ text, attributes int64 }

func (v awaitedVersions) addEdit(edit recordKey) awaitedVersions {
	if edit.op == client.OpPut {
		v.text = max(v.text, edit.version)
	} else {
		v.attributes = max(v.attributes, edit.version)
	}
	return v
}

// fillAwaitedVersions makes each set_acl in records await the edits of its document that precede it, there or in earlierEdits.
func fillAwaitedVersions(records []record, earlierEdits []*refusedEdit) (err error) {
	versionsByDocument := map[uint64]awaitedVersions{}
	for i := range records {
		if records[i].op == client.OpSetACL {
			versionsByDocument[records[i].documentHash] = awaitedVersions{}
		}
	}
	addEdit := func(edit recordKey) {
		if versions, hasACL := versionsByDocument[edit.documentHash]; hasACL {
			versionsByDocument[edit.documentHash] = versions.addEdit(edit)
		}
	}
	for _, edit := range earlierEdits {
		addEdit(edit.recordKey)
	}
	for i := 0; i < len(records) && err == nil; i++ {
		if next := &records[i]; next.isEdit() {
			addEdit(next.recordKey)
		} else if versions := versionsByDocument[next.documentHash]; next.op == client.OpSetACL && versions != (awaitedVersions{}) {
			next.line, err = addAwaitedVersions(next.line, versions)
		}
	}
	return err
}

// aclLine is a set_acl line. The router validates its fields.
type aclLine struct {
	Op                       string         `json:"op"`
	Org                      jsontext.Value `json:"org"`
	ID                       jsontext.Value `json:"id"`
	AwaitedVersion           jsontext.Value `json:"awaited_version,omitzero"`
	AwaitedAttributesVersion jsontext.Value `json:"awaited_attributes_version,omitzero"`
	Others                   jsontext.Value `json:",embed"`
}

// addAwaitedVersions keeps a version that the line has already.
func addAwaitedVersions(line []byte, versions awaitedVersions) ([]byte, error) {
	var acl aclLine
	if err := json.Unmarshal(line, &acl, verbatimStrings); err != nil {
		return nil, err
	}
	if isAbsent(acl.AwaitedVersion) {
		acl.AwaitedVersion = formatVersion(versions.text)
	}
	if isAbsent(acl.AwaitedAttributesVersion) {
		acl.AwaitedAttributesVersion = formatVersion(versions.attributes)
	}
	return json.Marshal(&acl, verbatimStrings)
}

// listPrerequisites returns the put's ACL, unless it has an outcome. If mustHide, it adds a line that hides the document
// until the edit is written: a membership change can grant access without any change of the ACL.
func (e *refusedEdit) listPrerequisites(needsACL, mustHide bool) (lines []requestLine) {
	appendLine := func(value any, outcome *atomic.Pointer[client.BulkItem]) {
		// An ACL that cannot be encoded is invalid, and the router refuses its put.
		if text, err := json.Marshal(value, verbatimStrings); err == nil && e.version > 0 {
			lines = append(lines, requestLine{text: text, prerequisiteOutcome: outcome})
		}
	}
	var put inputLine
	if needsACL && e.hasACL && e.aclOutcome.Load() == nil && json.Unmarshal(e.line, &put, verbatimStrings) == nil {
		appendLine(&aclLine{Op: client.OpSetACL, Org: put.Org, ID: put.ID, AwaitedVersion: put.Version, Others: put.ACL}, &e.aclOutcome)
	}
	if versions := (awaitedVersions{}).addEdit(e.recordKey); mustHide && e.awaitOutcome.Load() == nil {
		awaited := cmp.Or(e.conflict, &client.AwaitedEdit{Version: versions.text, AwaitedAttributesVersion: versions.attributes})
		appendLine(&client.Operation{
			Op: client.OpAwaitText, Org: e.org, ID: e.id, Version: awaited.Version, AwaitedAttributesVersion: awaited.AwaitedAttributesVersion, Epoch: awaited.Epoch,
		}, &e.awaitOutcome)
	}
	return lines
}

// getACLResult returns the result of the first write of the put's ACL, or lastResult if the put itself was that write.
func (e *refusedEdit) getACLResult(lastResult string) string {
	if outcome := e.aclOutcome.Load(); outcome != nil {
		return cmp.Or(outcome.ACLResult, outcome.Result, lastResult)
	}
	return lastResult
}

// editIndex finds the refused edits that the lines of one request depend on.
type editIndex struct {
	byDocument, byOrg map[uint64][]*refusedEdit
	// hasListedACL has the edits whose ACL is in the request already.
	hasListedACL map[*refusedEdit]bool
}

func newEditIndex(edits []*refusedEdit) editIndex {
	index := editIndex{map[uint64][]*refusedEdit{}, map[uint64][]*refusedEdit{}, map[*refusedEdit]bool{}}
	for _, edit := range edits {
		index.addEdit(edit)
	}
	return index
}

func (x editIndex) addEdit(edit *refusedEdit) {
	x.byDocument[edit.documentHash], x.byOrg[edit.orgHash] = append(x.byDocument[edit.documentHash], edit), append(x.byOrg[edit.orgHash], edit)
}

// takePrerequisites returns the lines that must precede next, other than those that it has returned before.
func (x editIndex) takePrerequisites(next recordKey) (lines []requestLine) {
	editsByHash, hash := x.byDocument, next.documentHash
	if next.isMembershipChange() {
		editsByHash, hash = x.byOrg, next.orgHash
	}
	for _, edit := range editsByHash[hash] {
		mustHide := next.isMembershipChange() || next.op == client.OpSetACL && edit.conflict != nil
		lines = append(lines, edit.listPrerequisites(!x.hasListedACL[edit], mustHide)...)
		x.hasListedACL[edit] = true
	}
	delete(editsByHash, hash)
	return lines
}

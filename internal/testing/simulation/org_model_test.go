package simulation

import (
	"slices"
	"strings"

	"github.com/genswitch/genswitch/client"
)

// Every organization has the same few registers, so that writes collide.
var (
	documentIDs  = []string{"d1", "d2", "d3"}
	users        = []string{"ann", "bob"}
	sectionNames = [...]string{"audit", "notes"}
	// memberships lists the members of a group before the groups that contain it.
	memberships = []client.Register{
		{Kind: client.RegisterMembership, Group: "agents", Principal: "user:ann"},
		{Kind: client.RegisterMembership, Group: "staff", Principal: "user:bob"},
		{Kind: client.RegisterMembership, Group: "staff", Principal: "group:agents"},
	}
)

func getContentName(id string) client.Register {
	return client.Register{Kind: client.RegisterContent, ID: id}
}
func getACLName(id string) client.Register { return client.Register{Kind: client.RegisterACL, ID: id} }

func listRegisterNames() []client.Register {
	names := slices.Clone(memberships)
	for _, id := range documentIDs {
		names = append(names, getACLName(id), getContentName(id))
	}
	return names
}

func isMembership(line client.Operation) bool { return line.Group != "" }

func getRegisterName(line client.Operation) client.Register {
	switch {
	case isMembership(line):
		return client.Register{Kind: client.RegisterMembership, Group: line.Group, Principal: line.Principal}
	case line.Op == client.OpSetACL:
		return getACLName(line.ID)
	default:
		return getContentName(line.ID)
	}
}

func getLineValue(line client.Operation) value {
	status, _ := line.Attributes["status"].(string)
	joinLists := func(allow, deny []string) lists { return lists{strings.Join(allow, " "), strings.Join(deny, " ")} }
	written := value{
		version: line.Version, isPresent: line.Op != client.OpDelete && line.Op != client.OpRemoveMember,
		title: line.Title, status: status, lists: joinLists(line.Allow, line.Deny),
	}
	for index, name := range sectionNames {
		written.sections[index], written.sectionLists[index] = line.Sections.Texts[name], joinLists(line.Sections.ACLs[name].Allow, line.Sections.ACLs[name].Deny)
	}
	return written
}

// buildACLLine returns the set_acl that writes acl.
func buildACLLine(org, id string, acl *client.ACL) client.Operation {
	return client.Operation{
		Op: client.OpSetACL, Org: org, ID: id, Version: acl.Version, Epoch: acl.Epoch, Allow: acl.Allow, Deny: acl.Deny, Sections: client.OperationSections{ACLs: acl.Sections},
	}
}

func getACLValue(acl *client.ACL) value { return getLineValue(buildACLLine("", "", acl)) }

// orgModel is the state of one organization. It is nil after an erasure.
type orgModel map[client.Register]*registerModel

func newOrgModel() orgModel {
	m := orgModel{}
	for _, name := range listRegisterNames() {
		m[name] = &registerModel{}
	}
	return m
}

func (m orgModel) copyModel() orgModel {
	if m == nil {
		return nil
	}
	copied := orgModel{}
	for name, register := range m {
		copied[name] = new(*register)
	}
	return copied
}

// listPrincipals returns what user holds for an allow list, or for a deny list.
func (m orgModel) listPrincipals(user string, isDeny bool) []string {
	held := []string{"everyone", "user:" + user}
	for _, name := range memberships {
		isMember := m[name].isPresent
		if m[name].isClosed() {
			isMember = isDeny
		}
		if isMember && slices.Contains(held, name.Principal) {
			held = append(held, "group:"+name.Group)
		}
	}
	return held
}

// readDocument returns the zero value for a 404. user is empty for a read without one.
func (m orgModel) readDocument(id, user string) value {
	content, acl := m[getContentName(id)], m[getACLName(id)]
	matchesList := func(list string, isDeny bool) bool {
		return slices.ContainsFunc(m.listPrincipals(user, isDeny), func(held string) bool { return slices.Contains(strings.Fields(list), held) })
	}
	passesLists := func(l lists) bool { return matchesList(l.allow, false) && !matchesList(l.deny, true) }
	isAllowed := !content.isAwaiting() && !acl.isClosed() && passesLists(acl.lists)
	if !content.isPresent || content.isClosed() || user != "" && !isAllowed {
		return value{}
	}
	document := content.getAttributes()
	document.title = content.title
	for index, text := range content.sections {
		if user == "" || passesLists(acl.sectionLists[index]) {
			document.sections[index] = text
		}
	}
	return document
}

// outcome has the result or the error code of a line, and the result of a put's ACL.
type outcome struct{ result, aclResult string }

// writeACL awaits versions if the lists change, or if isAlone, which is false for the ACL of a put that is not refused.
func (m orgModel) writeACL(id string, incoming value, epoch int64, awaited, refused editVersions, isAlone bool) string {
	content, acl := m[getContentName(id)], m[getACLName(id)]
	changesLists := !acl.hasEqualLists(incoming)
	result := acl.writePermission(incoming, epoch)
	for _, version := range []*int64{&awaited.text, &awaited.attributes} {
		if result != applied && content.hasFence(*version) {
			*version = 0
		}
	}
	if (changesLists || isAlone) && !isRefusal(result) {
		content.awaitEdits(awaited)
		content.awaitEdits(refused)
	}
	return result
}

func (m orgModel) writePutACL(put client.Operation, refused editVersions, isRefused bool) string {
	awaited := editVersions{text: put.Version}
	if m[getACLName(put.ID)].isRepairing && slices.Contains(m[getContentName(put.ID)].discarded, getLineValue(put)) {
		awaited.text = 0
	}
	return m.writeACL(put.ID, getACLValue(put.ACL), put.ACL.Epoch, awaited, refused, isRefused)
}

// getRetryVersions returns what a grant awaits after the refusal of edits, which are of one document.
func (m orgModel) getRetryVersions(edits ...client.Operation) (retry editVersions) {
	for _, edit := range edits {
		switch content := m[getRegisterName(edit)]; edit.Op {
		case client.OpPut:
			retry.text = max(retry.text, content.getRetryVersion(content.value, getLineValue(edit)))
		case client.OpSetAttributes:
			retry.attributes = max(retry.attributes, content.getRetryVersion(content.getAttributes(), getLineValue(edit)))
		}
	}
	return retry
}

// mayConflict reports whether one of the refused edits of a document has the stored version, or another's, with other content.
func (m orgModel) mayConflict(edits []client.Operation) bool {
	for _, edit := range edits {
		retry, stored := m.getRetryVersions(edit), m[getRegisterName(edit)].value
		if edit.Op == client.OpSetAttributes {
			stored = m[getRegisterName(edit)].getAttributes()
		}
		version, isOutdated := max(retry.text, retry.attributes), compareValues(stored, getLineValue(edit)) == superseded
		if version > edit.Version || slices.ContainsFunc(edits, func(other client.Operation) bool {
			return other.Version == edit.Version && (other.Op != edit.Op && version != 0 || other.Op == edit.Op && getLineValue(other) != getLineValue(edit) && !isOutdated)
		}) {
			return true
		}
	}
	return false
}

// getPermission returns the register of the ACL or the membership that line has, and its value. The register is nil if it has neither.
func (m orgModel) getPermission(line client.Operation) (*registerModel, value) {
	switch {
	case line.ACL != nil:
		return m[getACLName(line.ID)], getACLValue(line.ACL)
	case line.Op == client.OpSetACL || isMembership(line):
		return m[getRegisterName(line)], getLineValue(line)
	default:
		return nil, value{}
	}
}

func (m orgModel) mayRevoke(line client.Operation) bool {
	switch register, incoming := m.getPermission(line); {
	case register == nil:
		return false
	case isMembership(line):
		return register.isClosed() || register.isPresent != incoming.isPresent
	default:
		// The line of a put is here only if its edit was refused.
		awaitsOtherLists := (line.ACL != nil || line.AwaitedVersion != 0) && !register.hasEqualLists(incoming)
		return incoming.version > register.version && (register.isClosed() || awaitsOtherLists || register.losesReaders(incoming))
	}
}

func (m orgModel) withholdLine(line client.Operation) {
	if register, incoming := m.getPermission(line); m.mayRevoke(line) && compareValues(register.value, incoming) == applied {
		epoch := line.Epoch
		if line.ACL != nil {
			epoch = line.ACL.Epoch
		}
		if register.closeUntilReplaced(incoming); epoch == register.epoch {
			register.refusedVersion = max(register.refusedVersion, incoming.version)
		}
	}
}

func (m orgModel) writePut(line client.Operation) outcome {
	content, incoming := m[getContentName(line.ID)], getLineValue(line)
	decided := outcome{result: content.decideWrite(content.value, incoming, line.Epoch)}
	if decided.result == conflict || content.update.version == incoming.version && content.update.status != incoming.status {
		return outcome{result: conflict}
	}
	if line.ACL != nil {
		if decided.aclResult = m.writePutACL(line, editVersions{}, false); isRefusal(decided.aclResult) {
			return outcome{result: decided.aclResult}
		}
	}
	if decided.result == applied {
		content.storeValue(incoming)
	}
	return decided
}

// writeLine applies a line that overload has not refused.
func (m orgModel) writeLine(line client.Operation, refusedEdits ...client.Operation) (decided outcome) {
	register, incoming := m[getRegisterName(line)], getLineValue(line)
	switch line.Op {
	case client.OpPut:
		decided = m.writePut(line)
	case client.OpSetAttributes:
		if decided.result = register.decideWrite(register.getAttributes(), incoming, line.Epoch); decided.result == applied {
			register.update = incoming
		}
	case client.OpSetACL:
		decided.result = m.writeACL(line.ID, incoming, line.Epoch, editVersions{line.AwaitedVersion, line.AwaitedAttributesVersion}, m.getRetryVersions(refusedEdits...), true)
	default:
		decided.result = register.writePermission(incoming, line.Epoch)
	}
	return decided
}

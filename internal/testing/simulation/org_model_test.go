package simulation

import (
	"slices"
	"strings"

	"github.com/genswitch/genswitch/client"
)

// Every organization has the same few registers, so that writes collide.
var (
	documentIDs = []string{"d1", "d2", "d3"}
	users       = []string{"ann", "bob"}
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
	return value{
		version: line.Version, isPresent: line.Op != client.OpDelete && line.Op != client.OpRemoveMember,
		title: line.Title, status: status, allow: strings.Join(line.Allow, " "), deny: strings.Join(line.Deny, " "),
	}
}

func getACLValue(acl *client.ACL) value {
	return getLineValue(client.Operation{Version: acl.Version, Allow: acl.Allow, Deny: acl.Deny})
}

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
	isAllowed := !content.isAwaiting() && !acl.isClosed() && matchesList(acl.allow, false) && !matchesList(acl.deny, true)
	if !content.isPresent || content.isClosed() || user != "" && !isAllowed {
		return value{}
	}
	document := content.getAttributes()
	document.title = content.title
	return document
}

// outcome has the result or the error code of a line, and the result of a put's ACL.
type outcome struct{ result, aclResult string }

func (m orgModel) writeACL(id string, incoming value, epoch int64, awaited, refused editVersions) string {
	content, acl := m[getContentName(id)], m[getACLName(id)]
	changesLists := !acl.hasEqualLists(incoming)
	result := acl.writePermission(incoming, epoch)
	for _, version := range []*int64{&awaited.text, &awaited.attributes} {
		if result != applied && content.hasFence(*version) {
			*version = 0
		}
	}
	if changesLists && !isRefusal(result) {
		content.awaitEdits(awaited)
		content.awaitEdits(refused)
	}
	return result
}

func (m orgModel) writePutACL(put client.Operation, refused editVersions) string {
	awaited := editVersions{text: put.Version}
	if m[getACLName(put.ID)].isRepairing && slices.Contains(m[getContentName(put.ID)].discarded, getLineValue(put)) {
		awaited.text = 0
	}
	return m.writeACL(put.ID, getACLValue(put.ACL), put.ACL.Epoch, awaited, refused)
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

// closeConflictingACL is for a line that got version_conflict, and on whose ACL, if it has one, a later line relies.
func (m orgModel) closeConflictingACL(line client.Operation) {
	acl, incoming := m[getACLName(line.ID)], getLineValue(line)
	if line.ACL != nil {
		incoming = getACLValue(line.ACL)
	}
	if writesRegister(line, getACLName(line.ID)) {
		acl.refusedVersion = max(acl.refusedVersion, acl.getRetryVersion(acl.value, incoming))
	}
}

func (m orgModel) writePut(line client.Operation) outcome {
	content, incoming := m[getContentName(line.ID)], getLineValue(line)
	decided := outcome{result: content.decideWrite(content.value, incoming, line.Epoch)}
	if decided.result == conflict || content.update.version == incoming.version && content.update.status != incoming.status {
		return outcome{result: conflict}
	}
	if line.ACL != nil {
		if decided.aclResult = m.writePutACL(line, editVersions{}); isRefusal(decided.aclResult) {
			return outcome{result: decided.aclResult}
		}
	}
	if decided.result == applied {
		content.storeValue(incoming)
	}
	return decided
}

// writeLine applies a line that overload has not refused.
func (m orgModel) writeLine(line client.Operation, precedesGrant bool, refusedEdits ...client.Operation) (decided outcome) {
	register, incoming := m[getRegisterName(line)], getLineValue(line)
	switch line.Op {
	case client.OpPut:
		decided = m.writePut(line)
	case client.OpSetAttributes:
		if decided.result = register.decideWrite(register.getAttributes(), incoming, line.Epoch); decided.result == applied {
			register.update = incoming
		}
	case client.OpSetACL:
		decided.result = m.writeACL(line.ID, incoming, line.Epoch, editVersions{line.AwaitedVersion, line.AwaitedAttributesVersion}, m.getRetryVersions(refusedEdits...))
	default:
		decided.result = register.writePermission(incoming, line.Epoch)
	}
	if precedesGrant && isRefusal(decided.result) {
		register.awaitEdits(m.getRetryVersions(line))
	}
	return decided
}

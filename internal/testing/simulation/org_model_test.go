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

func (m orgModel) writeACL(id string, incoming value, epoch int64, awaited editVersions) string {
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
	}
	return result
}

func (m orgModel) writePut(line client.Operation) outcome {
	content, incoming := m[getContentName(line.ID)], getLineValue(line)
	decided := outcome{result: content.decideWrite(content.value, incoming, line.Epoch)}
	if decided.result == conflict || content.update.version == incoming.version && content.update.status != incoming.status {
		return outcome{result: conflict}
	}
	if line.ACL != nil {
		awaited := editVersions{text: line.Version}
		if m[getACLName(line.ID)].isRepairing && slices.Contains(content.discarded, incoming) {
			awaited.text = 0
		}
		if decided.aclResult = m.writeACL(line.ID, getACLValue(line.ACL), line.ACL.Epoch, awaited); isRefusal(decided.aclResult) {
			return outcome{result: decided.aclResult}
		}
	}
	if decided.result == applied {
		content.storeValue(incoming)
	}
	return decided
}

// writeLine applies a line that overload has not refused.
func (m orgModel) writeLine(line client.Operation, precedesGrant bool) (decided outcome) {
	register, incoming := m[getRegisterName(line)], getLineValue(line)
	var retry editVersions
	switch line.Op {
	case client.OpPut:
		decided = m.writePut(line)
		retry.text = register.getRetryVersion(register.value, incoming)
	case client.OpSetAttributes:
		if decided.result = register.decideWrite(register.getAttributes(), incoming, line.Epoch); decided.result == applied {
			register.update = incoming
		}
		retry.attributes = register.getRetryVersion(register.getAttributes(), incoming)
	case client.OpSetACL:
		decided.result = m.writeACL(line.ID, incoming, line.Epoch, editVersions{line.AwaitedVersion, line.AwaitedAttributesVersion})
	default:
		decided.result = register.writePermission(incoming, line.Epoch)
	}
	if precedesGrant && isRefusal(decided.result) {
		register.awaitEdits(retry)
	}
	return decided
}

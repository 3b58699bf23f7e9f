package workload

import (
	"slices"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

var (
	repairUsers  = []string{"ann", "bob"}
	repairGroups = []string{"agents", "finance", "legal"}
)

// registerModel is the expected state of a register.
type registerModel struct {
	// current is the write that the register holds, or zero.
	current client.Operation
	// attributesVersion is that of the highest attribute update, and awaitedVersion the least readable one of the text.
	attributesVersion, awaitedVersion int64

	epoch int64
	// repairToken is set while the register is closed. completion is then the source's value at the start of the repair.
	repairToken string
	completion  client.Operation
	// discarded is the mistake of the last repair, or zero.
	discarded client.Operation
}

func (r *registerModel) isStuck() bool  { return r.current.Version >= stuckVersionOffset }
func (r *registerModel) isClosed() bool { return r.completion.Version != 0 }

func (r *registerModel) isAwaiting() bool { return r.current.Version < r.awaitedVersion }

func (r *registerModel) mergeWrite(write client.Operation) {
	if write.Op == client.OpSetAttributes {
		r.attributesVersion = max(r.attributesVersion, write.Version)
	} else if write.Version > r.current.Version {
		r.current = write
	}
}

// orgRegisters is the expected state of an organization, written from docs/api.md.
type orgRegisters map[client.Register]*registerModel

func (m orgRegisters) getRegister(key client.Register) *registerModel {
	if m[key] == nil {
		m[key] = &registerModel{}
	}
	return m[key]
}

func (m orgRegisters) applyLine(key client.Register, line client.Operation) {
	register, awaitedVersion := m.getRegister(key), line.AwaitedVersion
	if line.Op == client.OpAwaitText {
		awaitedVersion = line.Version
	} else {
		register.mergeWrite(line)
	}
	if awaitedVersion != 0 {
		content := m.getRegister(client.Register{Kind: client.RegisterContent, ID: key.ID})
		content.awaitedVersion = max(content.awaitedVersion, awaitedVersion)
	}
}

// canRead lets a closed membership satisfy a deny, and no allow.
func (m orgRegisters) canRead(user string, acl client.Operation) bool {
	isAllowed := slices.Contains(acl.Allow, "everyone") || slices.Contains(acl.Allow, "user:"+user)
	for _, group := range repairGroups {
		membership := m.getRegister(client.Register{Kind: client.RegisterMembership, Group: group, Principal: "user:" + user})
		isMember := membership.current.Op == client.OpAddMember && !membership.isClosed()
		if (isMember || membership.isClosed()) && slices.Contains(acl.Deny, "group:"+group) {
			return false
		}
		isAllowed = isAllowed || isMember && slices.Contains(acl.Allow, "group:"+group)
	}
	return isAllowed
}

func (m orgRegisters) listDocuments() map[string]history.ExpectedDocument {
	documents := map[string]history.ExpectedDocument{}
	for key, content := range m {
		if content.current.Op != client.OpPut {
			continue
		}
		document := history.ExpectedDocument{Version: content.current.Version}
		if content.attributesVersion > document.Version {
			document.Version, document.Attribute = content.attributesVersion, content.attributesVersion
		}
		acl := m.getRegister(client.Register{Kind: client.RegisterACL, ID: key.ID})
		for _, user := range repairUsers {
			if !content.isClosed() && !content.isAwaiting() && !acl.isClosed() && m.canRead(user, acl.current) {
				document.Readers = append(document.Readers, user)
			}
		}
		documents[key.ID] = document
	}
	return documents
}

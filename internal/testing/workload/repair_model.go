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

// registerKey names a register of one organization by the fields of its reset line.
type registerKey struct{ resetOp, id, group, principal string }

// registerModel is the expected state of a register.
type registerModel struct {
	// current is the write that the register holds, or zero.
	current client.Operation
	// superseded is the last write that was acknowledged while the register has been stuck, or zero.
	superseded client.Operation
	// attributesVersion is that of the last update of the attributes after current, or 0.
	attributesVersion int64
	// isAbandoned means that an attempt had an unknown outcome. It can still arrive, so no other write may follow.
	isAbandoned bool
}

func (r *registerModel) isStuck() bool { return r.current.Version >= stuckVersionOffset }

// orgRegisters is the expected state of an organization, written from docs/api.md.
type orgRegisters map[registerKey]*registerModel

func (m orgRegisters) getRegister(key registerKey) *registerModel {
	if m[key] == nil {
		m[key] = &registerModel{}
	}
	return m[key]
}

func (m orgRegisters) listPrincipals(user string) []string {
	principals := []string{"everyone", "user:" + user}
	for _, group := range repairGroups {
		if m.getRegister(registerKey{client.OpResetMember, "", group, "user:" + user}).current.Op == client.OpAddMember {
			principals = append(principals, "group:"+group)
		}
	}
	return principals
}

func (m orgRegisters) listDocuments() map[string]history.ExpectedDocument {
	documents := map[string]history.ExpectedDocument{}
	for key, content := range m {
		if content.current.Op != client.OpPut {
			continue
		}
		document := history.ExpectedDocument{Version: max(content.current.Version, content.attributesVersion)}
		document.Attribute = content.attributesVersion
		acl := m.getRegister(registerKey{resetOp: client.OpResetACL, id: key.id}).current
		for _, user := range repairUsers {
			principals := m.listPrincipals(user)
			isHeld := func(principal string) bool { return slices.Contains(principals, principal) }
			if slices.ContainsFunc(acl.Allow, isHeld) && !slices.ContainsFunc(acl.Deny, isHeld) {
				document.Readers = append(document.Readers, user)
			}
		}
		documents[key.id] = document
	}
	return documents
}

// isRemoval reports whether write is a delete, the removal of a member, or an ACL without principals.
func isRemoval(write client.Operation) bool {
	return write.Op == client.OpDelete || write.Op == client.OpRemoveMember ||
		write.Op == client.OpSetACL && len(write.Allow)+len(write.Deny) == 0
}

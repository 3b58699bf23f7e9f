package legacy

import (
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// write summarizes one value of a register.
type write struct {
	version int64
	// isRemoval is set for a delete, the removal of a member, and an empty ACL.
	isRemoval bool
	// isReplayed means that the write has arrived only from a feed.
	isReplayed bool
}

// register is a document's content, a document's ACL or a membership. Its version is 0 while it is unwritten.
type register struct {
	write
	history *pb.RegisterHistory
	// isACL is set because an empty ACL, unlike other removals, does not win at an equal version.
	isACL bool
	// updates is the attribute updates that the content's register remembers, by ascending version. Only readRegister sets it.
	updates []write
}

func newACLWrite(acl *pb.ACL) write {
	return write{version: acl.GetVersion(), isRemoval: len(acl.GetAllow())+len(acl.GetDeny()) == 0 && len(acl.GetListsDigest()) == 0}
}

func newRegister(current write, history *pb.RegisterHistory, isACL bool) register {
	current.isReplayed = history.GetIsReplayed()
	return register{write: current, history: history, isACL: isACL}
}

func (d storedDocument) getContentRegister() register {
	return newRegister(write{version: d.Version, isRemoval: !d.isLive()}, d.ContentHistory, false)
}

func (d storedDocument) getACLRegister() register {
	return newRegister(newACLWrite(d.Acl), d.AclHistory, true)
}

func (m storedMembership) getRegister() register {
	return newRegister(write{version: m.Version, isRemoval: m.Removed}, m.History, false)
}

// resolveWrite decides a write: the highest version wins, and at equal versions a removal does.
func (r register) resolveWrite(incoming write, hasEqualPayload bool) pb.Outcome {
	wasRemoved, removes := r.isRemoval && !r.isACL, incoming.isRemoval && !r.isACL
	switch {
	case incoming.version > r.version:
		return pb.Outcome_OUTCOME_APPLIED
	case incoming.version < r.version:
		if !removes && (fault.IsInjected(fault.ApplyOlderVersions) && !wasRemoved || fault.IsInjected(fault.ForgetTombstones) && wasRemoved) {
			return pb.Outcome_OUTCOME_APPLIED
		}
		return pb.Outcome_OUTCOME_SUPERSEDED
	case removes && !wasRemoved:
		return pb.Outcome_OUTCOME_APPLIED
	case wasRemoved && !removes:
		return pb.Outcome_OUTCOME_SUPERSEDED
	case wasRemoved || hasEqualPayload:
		return pb.Outcome_OUTCOME_DUPLICATE
	default:
		return pb.Outcome_OUTCOME_VERSION_CONFLICT
	}
}

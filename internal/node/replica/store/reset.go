package store

import (
	"errors"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A register's repair count is also a change of its own, a reset, for readers of the feed that only compare versions.

const (
	resetContent = pb.OperationKind_OPERATION_KIND_RESET_CONTENT
	resetACL     = pb.OperationKind_OPERATION_KIND_RESET_ACL
	resetMember  = pb.OperationKind_OPERATION_KIND_RESET_MEMBER
)

// getResetKind returns the kind that resets the register of an operation.
func getResetKind(kind pb.OperationKind) pb.OperationKind {
	switch kind {
	case pb.OperationKind_OPERATION_KIND_SET_ACL, resetACL:
		return resetACL
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, resetMember:
		return resetMember
	default:
		return resetContent
	}
}

func isReset(operation *pb.Operation) bool { return operation.Kind == getResetKind(operation.Kind) }

// registerID names a register.
type registerID struct {
	resetKind          pb.OperationKind
	org, id, principal string
}

func getRegisterID(operation *pb.Operation) registerID {
	return registerID{getResetKind(operation.Kind), operation.Org, operation.Id, operation.Principal}
}

func (r registerID) newOperation(kind pb.OperationKind, version int64) *pb.Operation {
	return &pb.Operation{Kind: kind, Org: r.org, Id: r.id, Principal: r.principal, Version: version}
}

func (r registerID) newRemoval(version int64) *pb.Operation {
	switch r.resetKind {
	case resetMember:
		return r.newOperation(pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, version)
	case resetACL:
		removal := r.newOperation(pb.OperationKind_OPERATION_KIND_SET_ACL, 0)
		removal.Acl = &pb.ACL{Version: version}
		return removal
	default:
		return r.newOperation(pb.OperationKind_OPERATION_KIND_DELETE, version)
	}
}

func decodeResetKey(key []byte) (registerID, error) {
	var org, id, principal []byte
	err := decodeRegisterKey(key, &org, &id, &principal)
	return registerID{pb.OperationKind(key[len(key)-1]), string(org), string(id), string(principal)}, err
}

func (r Reader) readReset(id registerID) (key []byte, stored *pb.StoredReset, err error) {
	hash, stored := keyspace.GetOperationKey(id.newOperation(id.resetKind, 0)), &pb.StoredReset{}
	key = append(encodeRegisterKey(tableResets, hash, id.org, id.id, id.principal), byte(id.resetKind))
	_, err = r.readMessage(key, stored)
	return key, stored, err
}

func (b *Batch) writeReset(id registerID, count int64, timestamp keyspace.Timestamp) error {
	key, previous, err := b.readReset(id)
	return errors.Join(err, b.deletePosition(previous.Timestamp),
		b.writeRegister(key, &pb.StoredReset{Count: count, Timestamp: uint64(timestamp)}, timestamp))
}

func (r Reader) readRegister(id registerID) (register, error) {
	if id.resetKind == resetMember {
		membership, err := r.getMembership(id.org, id.id, id.principal)
		return membership.getRegister(), err
	}
	document, err := r.readDocument(id.org, id.id)
	if id.resetKind == resetACL {
		return document.getACLRegister(), err
	}
	content := document.getContentRegister()
	content.updates = document.getAttributeRegister().listWrites()
	return content, err
}

// buildReset returns the operation that reproduces the reset at key.
func (r Reader) buildReset(key []byte) (*pb.Operation, error) {
	id, err := decodeResetKey(key)
	if err != nil {
		return nil, err
	}
	current, err := r.readRegister(id)
	reset := id.newOperation(id.resetKind, current.history.GetRepair().GetCount())
	if reset.Repair = current.history.GetRepair(); reset.Repair != nil {
		reset.Repair.HasValue = current.version != 0
	}
	return reset, err
}

// buildPutChange is BuildPut with the repairs. It omits an ACL whose reset comes later in the feed: until then, a reader
// that only compares versions may hold another ACL of the same version.
func (r Reader) buildPutChange(document Document) (*pb.Operation, error) {
	put, err := r.BuildPut(document)
	put.Repair, put.AclRepair = document.ContentHistory.GetRepair(), document.AclHistory.GetRepair()
	if err != nil || put.AclRepair == nil {
		return put, err
	}
	_, reset, err := r.readReset(registerID{resetACL, document.Org, document.ID, ""})
	if reset.Timestamp > document.ContentTimestamp || put.Acl.GetVersion() == 0 {
		put.Acl, put.AclRepair = nil, nil
	}
	return put, err
}

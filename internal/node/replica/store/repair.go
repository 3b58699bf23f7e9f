package store

import (
	"errors"
	"fmt"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A repair replaces a register's value by one with a lower version. A copy that follows the feed
// would refuse that value, so the repair also raises the register's reset count, which is a change of
// its own just before the write. Applying a higher reset count returns a register to its unwritten state.

func getResetKind(write pb.OperationKind) pb.OperationKind {
	switch write {
	case pb.OperationKind_OPERATION_KIND_SET_ACL:
		return pb.OperationKind_OPERATION_KIND_RESET_ACL
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER:
		return pb.OperationKind_OPERATION_KIND_RESET_MEMBER
	default:
		return pb.OperationKind_OPERATION_KIND_RESET_CONTENT
	}
}

// readReset returns the key and the value of the reset count of operation's register.
func (r Reader) readReset(operation *pb.Operation, kind pb.OperationKind) ([]byte, *pb.StoredReset, error) {
	key := append(encodeRegisterKey(tableResets, keyspace.GetOperationKey(operation), operation.Org, operation.Id, operation.Principal), byte(kind))
	stored := &pb.StoredReset{}
	_, err := r.readMessage(key, stored)
	return key, stored, err
}

// applyRepair applies a write with a stuck version. It uses timestamp and the one before it.
func (b *Batch) applyRepair(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	kind := getResetKind(operation.Kind)
	current, err := b.readVersion(operation, kind)
	switch {
	case err != nil:
		return nil, err
	case current == operation.Version:
		// A retry. If the register holds the same write, it is a duplicate.
		return b.mergeOperation(operation, timestamp, 0)
	case current != operation.StuckVersion:
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_VERSION_CONFLICT, Version: current}, nil
	}
	key, reset, err := b.readReset(operation, kind)
	if err != nil {
		return nil, err
	}
	if err := b.writeReset(key, reset, reset.Count+1, timestamp-1); err != nil {
		return nil, err
	}
	return b.mergeOperation(operation, timestamp, current)
}

func (r Reader) readVersion(operation *pb.Operation, kind pb.OperationKind) (int64, error) {
	if kind == pb.OperationKind_OPERATION_KIND_RESET_MEMBER {
		membership, err := r.getMembership(operation.Org, operation.Id, operation.Principal)
		return membership.Version, err
	}
	document, err := r.GetDocument(operation.Org, operation.Id)
	if kind == pb.OperationKind_OPERATION_KIND_RESET_ACL {
		return document.Acl.GetVersion(), err
	}
	return document.Version, err
}

func (b *Batch) writeReset(key []byte, previous *pb.StoredReset, count int64, timestamp keyspace.Timestamp) error {
	return errors.Join(b.deletePosition(previous.Timestamp), b.writeRegister(key, &pb.StoredReset{Count: count, Timestamp: uint64(timestamp)}, timestamp))
}

// applyReset applies a reset from a feed, whose version is a reset count.
func (b *Batch) applyReset(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	key, reset, err := b.readReset(operation, operation.Kind)
	if err != nil {
		return nil, err
	}
	if operation.Version <= reset.Count {
		outcome := resolveWrite(registerValue{version: reset.Count}, registerValue{version: operation.Version}, true)
		return &pb.WriteResult{Outcome: outcome, Version: reset.Count, Timestamp: reset.Timestamp}, nil
	}
	if operation.Kind == pb.OperationKind_OPERATION_KIND_RESET_MEMBER {
		err = b.clearMembership(operation, timestamp)
	} else {
		err = b.clearDocumentRegister(operation, timestamp)
	}
	return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: operation.Version, Timestamp: uint64(timestamp)},
		errors.Join(err, b.writeReset(key, reset, operation.Version, timestamp))
}

func (b *Batch) clearMembership(operation *pb.Operation, timestamp keyspace.Timestamp) error {
	membership, err := b.getMembership(operation.Org, operation.Id, operation.Principal)
	if err != nil {
		return err
	}
	previous := membership.Timestamp
	membership.StoredMembership = &pb.StoredMembership{Timestamp: uint64(timestamp), Removed: true}
	b.Updates = append(b.Updates, Update{Membership: membership, Timestamp: timestamp})
	return errors.Join(b.deletePosition(previous), b.batch.Delete(membership.encodeKey(), nil))
}

// ScanMembershipResets visits the last reset of each membership in keys as a removal. A reset deletes
// the register, so only its count records when the membership last changed.
func (r Reader) ScanMembershipResets(keys keyspace.Range, visit func(Membership)) error {
	return r.scanSpan(getRangeSpan(tableResets, keys), func(key, value []byte) error {
		if pb.OperationKind(key[len(key)-1]) != pb.OperationKind_OPERATION_KIND_RESET_MEMBER {
			return nil
		}
		var org, group, principal []byte
		stored := &pb.StoredReset{}
		if err := errors.Join(decodeRegisterKey(key, &org, &group, &principal), decodeMessage(value, stored)); err != nil {
			return err
		}
		visit(Membership{string(org), string(group), string(principal), &pb.StoredMembership{Timestamp: stored.Timestamp, Removed: true}})
		return nil
	})
}

// clearDocumentRegister writes the zero value, and leaves the position at timestamp to the reset count.
func (b *Batch) clearDocumentRegister(operation *pb.Operation, timestamp keyspace.Timestamp) error {
	document, err := b.takeDocument(operation.Org, operation.Id)
	if err != nil {
		return err
	}
	isACL := operation.Kind == pb.OperationKind_OPERATION_KIND_RESET_ACL
	if err := b.writeDocument(document, &pb.Operation{}, timestamp, !isACL, isACL); err != nil {
		return err
	}
	stored := document.CloneVT()
	if isACL {
		stored.AclTimestamp = 0
	} else {
		stored.ContentTimestamp = 0
	}
	return setMessage(b.batch, document.encodeKey(), stored)
}

// buildReset returns the operation that reproduces the reset count at key.
func (r Reader) buildReset(key []byte) (*pb.Operation, error) {
	var org, id, principal []byte
	if err := decodeRegisterKey(key, &org, &id, &principal); err != nil {
		return nil, err
	}
	stored := &pb.StoredReset{}
	found, err := r.readMessage(key, stored)
	if err == nil && !found {
		err = fmt.Errorf("%w: a position names the absent reset count of %q", ErrCorrupt, id)
	}
	return &pb.Operation{Kind: pb.OperationKind(key[len(key)-1]), Org: string(org), Id: string(id), Principal: string(principal), Version: stored.Count}, err
}

// buildPutChange is BuildPut, but omits an ACL whose reset comes later in the feed. Until that reset, a
// copy may hold another ACL of the same version, and the conflict would refuse the content too.
func (r Reader) buildPutChange(document Document) (*pb.Operation, error) {
	put, err := r.BuildPut(document)
	if err != nil || document.AclTimestamp <= document.ContentTimestamp {
		return put, err
	}
	_, reset, err := r.readReset(put, pb.OperationKind_OPERATION_KIND_RESET_ACL)
	if reset.Timestamp > document.ContentTimestamp {
		put.Acl = nil
	}
	return put, err
}

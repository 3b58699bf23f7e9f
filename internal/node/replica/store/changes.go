package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxScannedPositions bounds the work of one ReadChanges call whose filter matches little.
const maxScannedPositions = 100_000

// skippedPositionsPerChange times the request's Limit bounds the entries of relatives that one ReadChanges call skips.
// Otherwise, a child that owns few shared entries would scan all of them for each page of the feed.
const skippedPositionsPerChange = 64

// ReadChanges returns the registers of the snapshot's partition that changed in the requested
// interval, in position order.
func (s *Snapshot) ReadChanges(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	state, _, err := s.GetPartition(s.partition)
	if err != nil {
		return nil, err
	}
	response := &pb.ReadChangesResponse{Range: state.Range, Clock: state.Clock}
	keys := keyspace.DecodeRange(state.Range)
	response.ErasedOrg, err = s.findErasedContinuation(keys.First, request.FirstTimestamp)
	if err != nil || request.Limit == 0 {
		return response, err
	}
	response.ScannedTimestamp = min(state.Clock, request.LastTimestamp)
	erasedOrgs := map[string]bool{}
	var scannedCount, skippedCount, replyBytes int
	err = s.scanPositions(s.partition, state, keyspace.Timestamp(request.FirstTimestamp), func(key, registerKey []byte) error {
		timestamp := binary.BigEndian.Uint64(key[len(key)-8:])
		if timestamp > request.LastTimestamp {
			return errStopScan
		}
		if !keys.Contains(decodeKeyPrefix(registerKey)) {
			if skippedCount++; skippedCount < skippedPositionsPerChange*int(request.Limit) {
				return nil
			}
			response.ScannedTimestamp = min(response.ScannedTimestamp, timestamp)
			return errStopScan
		}
		var org []byte
		if err := decodeRegisterKey(registerKey, &org); err != nil {
			return err
		}
		isSelected := request.Org == "" || request.Org == string(org)
		if isSelected && registerKey[0] != tableErasures {
			isErased, found := erasedOrgs[string(org)]
			if !found {
				if isErased, err = s.hasErasure(string(org), keys); err != nil {
					return err
				}
				erasedOrgs[string(org)] = isErased
			}
			isSelected = !isErased
		}
		if isSelected {
			operation, err := s.buildChange(registerKey, timestamp, func(byteCount int) error {
				if request.DefersLargeChange && byteCount > int(request.MaxBytes) {
					response.ScannedTimestamp, response.HasDeferredChange = timestamp-1, true
					return errStopScan
				} else if s.ReserveBytes == nil {
					return nil
				}
				return s.ReserveBytes(replyBytes + byteCount)
			})
			if err != nil {
				return err
			}
			response.Changes = append(response.Changes, &pb.Change{Timestamp: timestamp, Operation: operation, AncestorId: uint32(FindAncestor(state.Ancestors, timestamp))})
			replyBytes += operation.SizeVT()
		}
		if scannedCount++; scannedCount == maxScannedPositions || len(response.Changes) == int(request.Limit) || replyBytes > int(request.MaxBytes) {
			response.ScannedTimestamp = timestamp
			return errStopScan
		}
		return nil
	})
	return response, err
}

// buildChange returns the operation that reproduces the register written at timestamp. It passes the size of a
// text or an ACL to admit before it reads them.
func (r Reader) buildChange(registerKey []byte, timestamp uint64, admit func(byteCount int) error) (*pb.Operation, error) {
	if registerKey[0] == tableResets {
		return r.buildReset(registerKey)
	}
	var org, id, principal []byte
	if registerKey[0] == tableErasures {
		err := decodeRegisterKey(registerKey, &org)
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: string(org), Version: 1}, err
	}
	if registerKey[0] == tableMemberships {
		if err := decodeRegisterKey(registerKey, &org, &id, &principal); err != nil {
			return nil, err
		}
		membership, err := r.getMembership(string(org), string(id), string(principal))
		if err != nil {
			return nil, err
		}
		change := membership.buildChange()
		state, err := r.loadRegister(getRegisterID(change), membership.getRegister(), nil)
		change.PastWrites = state.describeHistory(change.Repair, false)
		return change, err
	}
	if err := decodeRegisterKey(registerKey, &org, &id); err != nil {
		return nil, err
	}
	document, err := r.readDocument(string(org), string(id))
	if err != nil {
		return nil, err
	}
	change, err := r.buildDocumentChange(document, timestamp, admit)
	if err != nil {
		return nil, err
	}
	content, contentErr := r.loadContent(document)
	acl, aclErr := r.loadACL(document)
	if change.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL {
		change.PastWrites = acl.describeHistory(change.Repair, false)
	} else if change.PastWrites = content.describeHistory(change.Repair, change.Kind == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES); change.Acl != nil {
		change.AclPastWrites = acl.describeHistory(change.AclRepair, false)
	}
	return change, errors.Join(contentErr, aclErr)
}

func (m Membership) buildChange() *pb.Operation {
	operation := &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_ADD_MEMBER, Org: strings.Clone(m.Org), Id: strings.Clone(m.Group),
		Principal: strings.Clone(m.Principal), Version: m.Version, Repair: m.History.GetRepair(),
	}
	if m.Removed {
		operation.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	}
	return operation
}

// BuildMembershipChange returns an update of a membership as the feed has it, and whether a reset precedes it there.
// The change shares no memory with the record.
func (b *Batch) BuildMembershipChange(update Update) (change *pb.Change, isReset bool) {
	timestamp := uint64(update.Timestamp)
	return &pb.Change{Timestamp: timestamp, Operation: update.Membership.buildChange(), AncestorId: uint32(FindAncestor(b.Ancestors, timestamp))}, update.isReset
}

func (r Reader) buildDocumentChange(document Document, timestamp uint64, admit func(byteCount int) error) (*pb.Operation, error) {
	switch {
	case document.ContentTimestamp == timestamp && document.IsLive():
		if err := admit(document.GetPutBytes()); err != nil {
			return nil, err
		}
		return r.buildPutChange(document)
	case document.ContentTimestamp == timestamp:
		return &pb.Operation{
			Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: document.Org, Id: document.ID,
			Version: document.Version, Repair: document.ContentHistory.GetRepair(),
		}, nil
	case document.AclTimestamp == timestamp:
		if err := admit(document.GetACLBytes()); err != nil {
			return nil, err
		}
		acl, err := r.ReadACL(document)
		return &pb.Operation{
			Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: document.Org, Id: document.ID,
			Acl: acl, Repair: document.AclHistory.GetRepair(),
		}, err
	case document.AttributeUpdate.GetTimestamp() == timestamp:
		update := document.describeAttributeUpdate()
		update.Repair = document.ContentHistory.GetRepair()
		return update, admit(update.SizeVT())
	default:
		return nil, fmt.Errorf("%w: no register of document %q has timestamp %d", ErrCorrupt, document.ID, timestamp)
	}
}

package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// An operation that can change a register's repairs has repairPositionCount timestamps. Its own write takes
// the last, and these are the distances of the others from it.
const (
	updateOffset = iota + 1
	contentOffset
	aclResetOffset
	resetOffset
	repairPositionCount
)

func newUnknownKindError(operation *pb.Operation) error {
	return fmt.Errorf("log record has unknown operation kind %d", operation.Kind)
}

func isRefusal(outcome pb.Outcome) bool {
	return outcome != pb.Outcome_OUTCOME_APPLIED && outcome != pb.Outcome_OUTCOME_DUPLICATE && outcome != pb.Outcome_OUTCOME_SUPERSEDED
}

// needsWrite reports whether an operation with result can have changed the register or its history.
func (r *registerState) needsWrite(result *pb.WriteResult) bool {
	return !isRefusal(result.Outcome) && len(r.writes)+len(r.updates)+len(r.repairs) > 0
}

func (r *Row) updateRegisters(operation *pb.Operation, timestamp keyspace.Timestamp) (result *pb.WriteResult, err error) {
	switch operation.Kind {
	case pb.OperationKind_OPERATION_KIND_PUT, pb.OperationKind_OPERATION_KIND_DELETE, pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, resetContent:
		result, err = r.updateContent(operation, timestamp)
	case pb.OperationKind_OPERATION_KIND_SET_ACL, resetACL:
		result, err = r.updateACL(operation, timestamp)
	case pb.OperationKind_OPERATION_KIND_ADD_MEMBER, pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, resetMember:
		result, err = r.updateMembership(operation, timestamp)
	default:
		err = newUnknownKindError(operation)
	}
	if err != nil || !isReset(operation) {
		return result, err
	}
	reset, err := r.Storage.ReadReset(operation.Kind)
	result.Timestamp = cmp.Or(reset.Timestamp, uint64(timestamp))
	return result, err
}

// decideChange is registerState.decideChange. A change with one of the register's own positions tells of no unknown writes.
func (r *Row) decideChange(state *registerState, operation *pb.Operation, change registerChange, positions [3]uint64) *pb.WriteResult {
	if change.feedTimestamp != 0 && slices.Contains(positions[:], change.feedTimestamp) {
		change.hasUnknownHistory, change.pastWrites = false, nil
	}
	state.recordVersion = r.RecordVersion
	state.detectOwnRepair(operation, positions)
	result := state.decideChange(operation, change, r.FenceTimestamp)
	if r.KeepsLossReports {
		state.updateLossReport(operation, change, result)
	}
	return result
}

func (r *Row) updateContent(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	document := r.readDocument()
	content, err := r.loadContent(document)
	if err != nil {
		return nil, err
	}
	change := newChange(operation, write{version: operation.Version, isRemoval: operation.Kind == pb.OperationKind_OPERATION_KIND_DELETE},
		operation.Repair, &pb.RegisterValue{Version: operation.Version, Content: operation.Content})
	change.isUpdate = operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
	change.pastWrites, change.removedVersion = operation.PastWrites, operation.DeletedVersion
	result := r.decideChange(content, operation, change, document.getPositions())
	var acl *registerState
	if operation.Acl != nil && !isRefusal(result.Outcome) {
		var aclResult *pb.WriteResult
		if acl, aclResult, err = r.decideACL(document, operation, operation.AclRepair, operation.AclPastWrites); err != nil {
			return nil, err
		}
		if isRefusal(aclResult.Outcome) {
			result = aclResult
		}
		result.AclOutcome, result.LostVersion = aclResult.Outcome, max(result.LostVersion, aclResult.LostVersion)
	}
	if content.needsWrite(result) {
		err = r.storeDocument(document, content, acl, change.isUpdate, timestamp)
	}
	if change.isUpdate || result.Outcome == pb.Outcome_OUTCOME_SUPERSEDED {
		result.Version = cmp.Or(result.Version, document.getVisibleVersion())
		result.Timestamp = max(document.ContentTimestamp, document.AttributeUpdate.GetTimestamp())
	} else {
		result.Version, result.Timestamp = cmp.Or(result.Version, document.Version), document.ContentTimestamp
	}
	return result, err
}

func (r *Row) updateACL(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	document := r.readDocument()
	acl, result, err := r.decideACL(document, operation, operation.Repair, operation.PastWrites)
	if err != nil {
		return nil, err
	}
	if acl.needsWrite(result) {
		err = r.storeDocument(document, nil, acl, false, timestamp)
	}
	result.Version, result.Timestamp = cmp.Or(result.Version, document.Acl.GetVersion()), document.AclTimestamp
	return result, err
}

func (r *Row) decideACL(document storedDocument, operation *pb.Operation, repair *pb.Repair, pastWrites []*pb.PastWrite) (*registerState, *pb.WriteResult, error) {
	acl, err := r.loadACL(document)
	if err != nil {
		return nil, nil, err
	}
	change := newChange(operation, newACLWrite(operation.Acl), repair, newACLValue(operation.Acl))
	change.pastWrites, change.removedVersion = pastWrites, operation.EmptyAclVersion
	return acl, r.decideChange(acl, operation, change, document.getPositions()), nil
}

func (r *Row) updateMembership(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	membership := r.readMembership()
	state, err := r.loadRegister(getRegisterID(operation), membership.getRegister(), nil)
	if err != nil {
		return nil, err
	}
	summary := write{version: operation.Version, isRemoval: operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER}
	change := newChange(operation, summary, operation.Repair, nil)
	change.pastWrites = operation.PastWrites
	result := r.decideChange(state, operation, change, [3]uint64{membership.Timestamp})
	if state.needsWrite(result) {
		previous, current := membership.History, state.writes.getHighest()
		// A legacy record may have stored a placeholder for the highest write.
		if membership.History = state.buildHistory(); state.hasNewValue || current.version != membership.Version {
			r.writeMembership(membership, current.write, timestamp)
			err = r.storeReset(state, timestamp-resetOffset)
		} else if !previous.EqualVT(membership.History) {
			r.Membership = membership.StoredMembership
		}
	}
	result.Version, result.Timestamp = cmp.Or(result.Version, membership.Version), membership.Timestamp
	return result, err
}

func (r *Row) storeReset(state *registerState, timestamp keyspace.Timestamp) error {
	if !state.hasNewRepairs {
		return nil
	}
	return r.Storage.WriteReset(state.id.resetKind, state.repairs.getCount(), timestamp)
}

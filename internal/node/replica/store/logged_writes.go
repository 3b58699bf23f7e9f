package store

import (
	"iter"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Legacy records left no trace in the store of some deletes and empty ACLs that a stuck write superseded. While the log
// retains those records, the leader adds such a removal to the repair's operation, so that every replica decides it alike.

// AddLoggedWrites sets repair.PastWrites to the highest removal in the legacy records that supersedes the repair's
// write, and the writes above it. records is the applied log in order. It is read only if the register has an unknown history.
func (r Reader) AddLoggedWrites(repair *pb.Operation, records iter.Seq2[[]byte, error]) error {
	state, err := r.loadStuckRegister(repair)
	if state == nil || err != nil {
		return err
	}
	logged := &registerState{id: state.id}
	for data, err := range records {
		record := &pb.Record{}
		if err == nil {
			err = record.UnmarshalVTUnsafe(data)
		}
		if err != nil {
			return err
		}
		if record.FormatVersion > maxLegacyRecordVersion {
			break
		}
		// A record's positions follow its timestamp, so this skips every write that a repair may have discarded.
		if record.Timestamp > state.resetTimestamp {
			for _, operation := range record.Operations {
				logged.addLoggedWrite(operation, repair)
			}
		}
	}
	for _, known := range slices.Backward(logged.writes) {
		if known.isRemoval {
			repair.PastWrites = slices.DeleteFunc(logged.describeWrites(), func(past *pb.PastWrite) bool { return past.Version < known.version })
			break
		}
	}
	return nil
}

// loadStuckRegister returns nil unless repair names the version of a content or an ACL with an unknown history.
func (r Reader) loadStuckRegister(repair *pb.Operation) (*registerState, error) {
	loadState := r.loadContent
	if resetKind := getResetKind(repair.Kind); resetKind == resetMember {
		return nil, nil
	} else if resetKind == resetACL {
		loadState = r.loadACL
	}
	document, err := r.readDocument(repair.Org, repair.Id)
	if err != nil {
		return nil, err
	}
	state, err := loadState(document)
	if err != nil || state.getHighestVersion() != repair.StuckVersion ||
		!slices.ContainsFunc(slices.Concat(state.writes, state.updates), func(known knownWrite) bool { return known.hasUnknownHistory }) {
		return nil, err
	}
	return state, nil
}

// addLoggedWrite ignores operation unless it is a direct write of the register, from the version of repair to below the stuck one.
func (r *registerState) addLoggedWrite(operation, repair *pb.Operation) {
	id, summary := getRegisterID(operation), write{version: operation.Version, isRemoval: operation.Kind == pb.OperationKind_OPERATION_KIND_DELETE}
	if r.id.resetKind == resetACL && operation.Acl != nil {
		// A put may have been refused for its content, so its empty ACL must not take effect.
		summary = write{version: operation.Acl.Version, isRemoval: id.resetKind == resetACL && newACLWrite(operation.Acl).isRemoval}
		id.resetKind = resetACL
	}
	isDirect := !isReset(operation) && operation.StuckVersion == 0 && operation.FeedTimestamp == 0 && operation.Repair == nil
	if id != r.id || !isDirect || summary.version < repair.Version || summary.version >= repair.StuckVersion {
		return
	}
	writes := &r.writes
	if operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES {
		writes = &r.updates
	}
	*writes = writes.addWrite(knownWrite{write: summary, minVersion: summary.version}).compactWrites(RecordFormatVersion)
}

package store

import (
	"iter"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Legacy records left no trace in the store of some writes below a stuck one. While the log retains those
// records, the leader adds their writes to the repair's operation, so that every replica decides it alike.

// AddLoggedWrites sets repair.PastWrites to the writes in the legacy records from the repair's version to below the stuck one.
// records is the applied log in order. It is read only if the register has the stuck version and an unknown history.
func (r Reader) AddLoggedWrites(repair *pb.Operation, records iter.Seq2[[]byte, error]) error {
	state, err := r.loadRegisterByID(getRegisterID(repair))
	if err != nil || state.getHighestVersion() != repair.StuckVersion ||
		!slices.ContainsFunc(slices.Concat(state.writes, state.updates), func(known knownWrite) bool { return known.hasUnknownHistory }) {
		return err
	}
	logged := &loggedWrites{registerState: registerState{id: state.id}}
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
	repair.PastWrites = logged.describeWrites()
	return nil
}

func (r Reader) loadRegisterByID(id registerID) (*registerState, error) {
	if id.resetKind == resetMember {
		stored, err := r.readRegister(id)
		if err != nil {
			return nil, err
		}
		return r.loadRegister(id, stored, nil)
	}
	document, err := r.readDocument(id.org, id.id)
	if err != nil {
		return nil, err
	} else if id.resetKind == resetACL {
		return r.loadACL(document)
	}
	return r.loadContent(document)
}

// loggedWrites is the writes of a register in the log, which has refused and void ones too. Such a write may refuse a repair
// but must not take effect, so only a direct write that was certainly acknowledged counts as a removal. The exception is
// an empty ACL that the repair would discard instead of being refused.
type loggedWrites struct {
	registerState
	// maxACLVersion is that of the direct set_acl operations so far. An ACL below it was superseded, so it had no conflict.
	maxACLVersion int64
}

// isDiscardedWithoutConflict reports whether repair names version as a mistake, and the log so far has no other value of that version.
func (r *loggedWrites) isDiscardedWithoutConflict(version int64, repair *pb.Operation) bool {
	_, hasConflict := slices.BinarySearchFunc(r.writes, knownWrite{write: write{version: version}}, compareWrites)
	return repair.MinStuckVersion != 0 && version >= repair.MinStuckVersion && version > repair.Version && !hasConflict
}

// addLoggedWrite adds operation if it writes the register, from the version of repair to below the stuck one.
func (r *loggedWrites) addLoggedWrite(operation, repair *pb.Operation) {
	id, summary := getRegisterID(operation), write{version: operation.Version}
	if r.id.resetKind == resetACL && operation.Acl != nil {
		id.resetKind, summary.version = resetACL, operation.Acl.Version
	}
	if id != r.id || isReset(operation) || operation.StuckVersion != 0 {
		return
	}
	if isDirect := operation.FeedTimestamp == 0 && operation.Repair == nil; isDirect && operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ACL {
		r.maxACLVersion = max(r.maxACLVersion, summary.version)
		summary.isRemoval = newACLWrite(operation.Acl).isRemoval && (summary.version < r.maxACLVersion || r.isDiscardedWithoutConflict(summary.version, repair))
	} else if isDirect {
		// A put with an empty ACL may have been refused for its content.
		summary.isRemoval = operation.Kind == pb.OperationKind_OPERATION_KIND_DELETE || operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	}
	if summary.version < repair.Version || summary.version >= repair.StuckVersion {
		return
	}
	writes := &r.writes
	if operation.Kind == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES {
		writes = &r.updates
	}
	*writes = writes.addWrite(knownWrite{write: summary, minVersion: summary.version}).compactWrites(RecordFormatVersion)
}

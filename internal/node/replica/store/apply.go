package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store/legacy"
)

// CanApplyKind reports whether a record of RecordFormatVersion may have an operation of kind.
func CanApplyKind(kind pb.OperationKind) bool {
	isReset := pb.OperationKind_OPERATION_KIND_RESET_CONTENT <= kind && kind <= pb.OperationKind_OPERATION_KIND_RESET_MEMBER
	return pb.OperationKind_OPERATION_KIND_PUT <= kind && kind <= pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE && !isReset
}

// ApplyOperation merges operation into its registers. It uses the CountPositions timestamps that end
// with timestamp, which must be greater than all earlier ones of the partition.
func (b *Batch) ApplyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	if b.isFenced {
		return b.fenceRecord(timestamp), nil
	}
	if operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG {
		b.DependentTimestamp = timestamp
		return b.eraseOrg(operation, timestamp)
	}
	if erasure := b.findErasure(operation); erasure != nil {
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_ORG_ERASED}, schedulePurge(b.batch, erasure)
	}
	if operation.Kind == pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE {
		return b.setStatisticsTable(operation, timestamp)
	}
	operation, err := b.acls.detachIncoming(operation)
	switch {
	case err != nil:
		return nil, err
	case b.RecordVersion <= legacy.MaxRecordVersion:
		return b.applyLegacyOperation(operation, timestamp)
	case b.RecordVersion == version4:
		return b.applyToRow(operation, timestamp, register.MergeVersion4)
	}
	b.operationCount++
	result, err := b.applyToRow(document.RestrictOperation(operation, b.operationCount, &b.failures), timestamp, register.Merge)
	if failure, hasFailed := document.DescribeFailure(operation, b.operationCount, result); hasFailed {
		b.failures.AddFailure(failure)
	}
	return result, err
}

// version4 is the last record version in which a conflict withholds no later operation.
const version4 = 4

type mergeFunction func(register.State, *pb.Operation, uint64) (register.State, *pb.WriteResult, error)

func (b *Batch) applyToRow(operation *pb.Operation, timestamp keyspace.Timestamp, merge mergeFunction) (*pb.WriteResult, error) {
	if operation.Principal != "" {
		return b.applyToMembership(operation, timestamp, merge)
	}
	return b.applyToDocument(operation, timestamp, merge)
}

// MayLoseAccess reports whether the ACL of operation may take access to d away.
func (d Document) MayLoseAccess(operation *pb.Operation) bool {
	return new(d.getRegisters()).MayRevoke(operation)
}

func (m Membership) getRegisters() register.State {
	value := register.Value{Version: m.Version, IsPresent: m.Version != 0 && !m.Removed}
	return register.State{Membership: register.Register{Value: value, Repair: m.GetRepairState(), Timestamp: m.Timestamp}}
}

// omitLegacyHashes modifies converted, which is new unless the row has stored. A record of version 4 stores converted fences without hashes.
func (b *Batch) omitLegacyHashes(converted, stored *pb.RepairState) {
	if b.RecordVersion != version4 || stored != nil {
		return
	}
	for _, fence := range converted.GetFences() {
		fence.ValueHash = document.InvalidContentHash
	}
}

func (b *Batch) applyToMembership(operation *pb.Operation, timestamp keyspace.Timestamp, merge mergeFunction) (*pb.WriteResult, error) {
	previous, err := b.GetMembership(operation.Org, operation.Id, operation.Principal)
	if err != nil {
		return nil, err
	}
	registers := previous.getRegisters()
	b.omitLegacyHashes(registers.Membership.Repair, previous.Repair)
	state, result, err := merge(registers, operation, uint64(timestamp))
	if merged := &state.Membership; merged.Timestamp != previous.Timestamp {
		err = b.storeMembership(previous, &pb.StoredMembership{Version: merged.Version, Timestamp: merged.Timestamp, Removed: !merged.IsPresent, Repair: merged.Repair})
	}
	return result, err
}

func (b *Batch) applyToDocument(operation *pb.Operation, timestamp keyspace.Timestamp, merge mergeFunction) (*pb.WriteResult, error) {
	previous, key, err := b.takeDocument(operation.Org, operation.Id)
	if err != nil {
		return nil, err
	}
	registers := previous.getRegisters()
	b.omitLegacyHashes(registers.Content.Repair, previous.ContentRepair)
	b.omitLegacyHashes(registers.ACL.Repair, previous.AclRepair)
	state, result, err := merge(registers, operation, uint64(timestamp))
	// The hashes alone create no row, since it would have no position.
	hasNewHashes := !slices.Equal(state.InvalidLineHashes, previous.InvalidLineHashes) && previous.GetLastTimestamp() != 0
	if !hasNewHashes && max(state.Content.Timestamp, state.ACL.Timestamp, state.BoundsTimestamp) != uint64(timestamp) && state.Attributes.Timestamp == previous.AttributeUpdate.GetTimestamp() {
		return result, err
	}
	stored := encodeRegisters(&state)
	if state.Content.IsPresent {
		// An unchanged text keeps its identity, so no generation indexes it again.
		stored.TextTimestamp, stored.SectionNames = previous.TextTimestamp, previous.SectionNames
		if !previous.IsLive() || !bytes.Equal(stored.TextDigest, previous.TextDigest) {
			content := operation.Content
			if content == nil {
				content = operation.State.GetContent().GetContent()
			}
			stored.TextTimestamp, stored.SectionNames = uint64(timestamp), document.ListSectionNames(content.GetText())
			b.addText(previous, content.GetText(), timestamp)
		}
	}
	return result, b.storeDocument(previous, key, stored, timestamp)
}

func (b *Batch) addText(document Document, text []byte, timestamp keyspace.Timestamp) {
	b.texts.addText(TextKey{document.Key, timestamp}.encode(tableTexts), appendName(make([]byte, 0, 64), document.ID), text)
}

// storeMembership replaces the row of previous, and derives its position and its Update.
func (b *Batch) storeMembership(previous Membership, stored *pb.StoredMembership) error {
	current, key := Membership{previous.Org, previous.Group, previous.Principal, stored}, previous.encodeKey()
	if current.Timestamp != previous.Timestamp {
		isReset := previous.IsClosed() || current.IsClosed() || !previous.History.GetRepair().EqualVT(current.History.GetRepair())
		b.addUpdate(Update{Membership: current, Timestamp: keyspace.Timestamp(current.Timestamp), isReset: isReset})
	}
	return errors.Join(setMessage(b.batch, key, stored), b.movePositions(key, previous.listPositions(), current.listPositions()))
}

// storeDocument replaces the row of previous at key, and derives its positions, its ACL rows, its superseded texts and its Update.
func (b *Batch) storeDocument(previous Document, key []byte, stored *pb.StoredDocument, timestamp keyspace.Timestamp) error {
	current := Document{previous.Key, previous.Org, previous.ID, stored}
	previousPositions, positions := previous.listPositions(), current.listPositions()
	if positions != previousPositions || current.GetLastTimestamp() != previous.GetLastTimestamp() {
		// In the feed, a put has the document's later ACL.
		b.DependentTimestamp = max(b.DependentTimestamp, previous.GetLastTimestamp())
		b.addUpdate(Update{
			Document: current, PreviousTextTimestamp: keyspace.Timestamp(previous.TextTimestamp), Timestamp: timestamp,
			KeepsACL: previous.IsLive() && document.HaveEqualLists(previous.Acl, current.Acl) && previous.IsHidden() == current.IsHidden() &&
				slices.Equal(previous.SectionNames, current.SectionNames),
		})
	}
	return errors.Join(setMessage(b.batch, key, stored), b.moveACLRows(key, previous.listACLDigests(), current.listACLDigests()),
		b.discardTexts(current.Key, previous.listTexts(), current.listTexts()), b.movePositions(key, previousPositions, positions))
}

// positionList is the timestamps of a row's entries in the position index. They can be equal, and 0 is no entry.
type positionList [4]uint64

func (b *Batch) movePositions(key []byte, previous, current positionList) (err error) {
	for i := range previous {
		if !slices.Contains(current[:], previous[i]) && !slices.Contains(previous[:i], previous[i]) {
			err = errors.Join(err, b.deletePosition(previous[i]))
		}
		if current[i] != 0 && !slices.Contains(previous[:], current[i]) && !slices.Contains(current[:i], current[i]) {
			err = errors.Join(err, b.setPosition(keyspace.Timestamp(current[i]), key))
		}
	}
	return err
}

// discardTexts leaves the texts of previous that are not in current to the sweep.
func (b *Batch) discardTexts(key keyspace.Key, previous, current [2]storedText) (err error) {
	for _, text := range slices.Compact(previous[:]) {
		if text.timestamp != 0 && !slices.Contains(current[:], text) {
			textKey := TextKey{key, keyspace.Timestamp(text.timestamp)}
			b.garbage = append(b.garbage, garbageItem{key: textKey, textBytes: text.byteCount})
			err = errors.Join(err, b.batch.Set(textKey.encode(tableGarbage), nil, nil))
		}
	}
	return err
}

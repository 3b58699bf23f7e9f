package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store/legacy"
)

// This file connects package legacy to the store. Records from version 4 on reach only CountPositions.

// CountPositions returns the number of timestamps that operation may use.
func (b *Batch) CountPositions(operation *pb.Operation) keyspace.Timestamp {
	if b.RecordVersion > version4 && operation.Kind == pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR {
		return 2 // The first is for an attribute update that it keeps.
	} else if b.RecordVersion > legacy.MaxRecordVersion {
		return keyspace.Timestamp(register.CountPositions(operation.State))
	}
	return legacy.CountPositions(operation, b.RecordVersion)
}

// fenceRecord refuses the operation at timestamp, and the rest of its record.
func (b *Batch) fenceRecord(timestamp keyspace.Timestamp) *pb.WriteResult {
	b.isFenced = true
	return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_FENCED, Timestamp: uint64(timestamp)}
}

func (b *Batch) applyLegacyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (_ *pb.WriteResult, err error) {
	if b.CountPositions(operation) > 1 {
		b.DependentTimestamp = timestamp
	}
	storage := &legacyStorage{batch: b, operation: operation}
	var membership Membership
	var key []byte
	if operation.Principal != "" {
		membership, err = b.GetMembership(operation.Org, operation.Id, operation.Principal)
	} else {
		storage.document, key, err = b.takeDocument(operation.Org, operation.Id)
	}
	if err != nil {
		return nil, err
	}
	row := legacy.Row{
		RecordVersion: b.RecordVersion, FenceTimestamp: b.FenceTimestamp, KeepsLossReports: b.KeepsLossReports,
		Document: storage.document.StoredDocument, Membership: membership.StoredMembership, Storage: storage,
	}
	result, err := row.ApplyOperation(operation, timestamp)
	switch {
	case err != nil:
	case result.Outcome == pb.Outcome_OUTCOME_FENCED:
		result = b.fenceRecord(timestamp)
	case row.Document != storage.document.StoredDocument:
		err = b.storeDocument(storage.document, key, row.Document, timestamp)
	case row.Membership != membership.StoredMembership:
		err = b.storeMembership(membership, row.Membership)
	}
	return result, err
}

// legacyStorage implements legacy.Storage for the row that operation names.
type legacyStorage struct {
	batch     *Batch
	operation *pb.Operation
	document  Document
}

func (s *legacyStorage) encodeResetKey(kind pb.OperationKind) []byte {
	return append(encodeRegisterKey(tableResets, keyspace.GetOperationKey(s.operation), s.operation.Org, s.operation.Id, s.operation.Principal), byte(kind))
}

// decodeReset returns the operation of a row of the reset table, whose version is the repair count, and the row's timestamp.
func decodeReset(key, value []byte) (_ *pb.Operation, timestamp uint64, err error) {
	var org, id, principal []byte
	stored := &pb.StoredReset{}
	err = errors.Join(decodeRegisterKey(key, &org, &id, &principal), decodeMessage(value, stored))
	return &pb.Operation{Kind: pb.OperationKind(key[len(key)-1]), Org: string(org), Id: string(id), Principal: string(principal), Version: stored.Count}, stored.Timestamp, err
}

// ReadReset implements legacy.Storage.
func (s *legacyStorage) ReadReset(kind pb.OperationKind) (*pb.StoredReset, error) {
	stored := &pb.StoredReset{}
	_, err := s.batch.readMessage(s.encodeResetKey(kind), stored)
	return stored, err
}

// WriteReset implements legacy.Storage.
func (s *legacyStorage) WriteReset(kind pb.OperationKind, count int64, timestamp keyspace.Timestamp) error {
	previous, err := s.ReadReset(kind)
	key := s.encodeResetKey(kind)
	return errors.Join(err, setMessage(s.batch.batch, key, &pb.StoredReset{Count: count, Timestamp: uint64(timestamp)}),
		s.batch.movePositions(key, positionList{previous.Timestamp}, positionList{uint64(timestamp)}))
}

// WriteText implements legacy.Storage. The source may be a text that the batch has written.
func (s *legacyStorage) WriteText(text []byte, sourceTimestamp, timestamp keyspace.Timestamp) (err error) {
	if sourceTimestamp != 0 {
		source, pending := TextKey{s.document.Key, sourceTimestamp}, &s.batch.texts
		copyText := func(_, stored []byte) error {
			text = bytes.Clone(stored)
			return nil
		}
		if index := slices.IndexFunc(pending.keys, func(key []byte) bool { return bytes.Equal(key, source.encode(tableTexts)) }); index >= 0 {
			err = consumeRecord(pending.records.GetValue(index), copyText)
		} else {
			err = s.batch.ReadText(source, copyText)
		}
	}
	s.batch.addText(s.document, text, timestamp)
	return err
}

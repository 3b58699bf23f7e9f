// Package legacy applies the operations of log records of format versions 0 to 3.
//
// After an upgrade, a replica replays records that its peers have applied with an earlier release. Their outcomes and
// positions enter the partition's digest, so this package is frozen: its results must never change, even where they
// are wrong. No new record reaches it.
package legacy

import (
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// MaxRecordVersion is the last record format version that this package applies.
	MaxRecordVersion = 3
	// minPastWritesRecordVersion is the first record version whose repairs keep hashes and apply a removal without
	// min_stuck_version, and whose ranges of past writes avoid spanning units.
	minPastWritesRecordVersion = 3

	maxRepairIntervals = 100
	maxDiscardedHashes = 8
)

// Storage holds what belongs to a Row but is stored under other keys. A kind is one of OPERATION_KIND_RESET_*.
type Storage interface {
	// ReadReset returns an empty message if the register has never been repaired.
	ReadReset(kind pb.OperationKind) (*pb.StoredReset, error)
	WriteReset(kind pb.OperationKind, count int64, timestamp keyspace.Timestamp) error
	// WriteText stores text at timestamp, or a copy of the text at sourceTimestamp if that is not 0.
	WriteText(text []byte, sourceTimestamp, timestamp keyspace.Timestamp) error
}

// Row is the document or the membership that one operation names.
type Row struct {
	// These are the fields of the operation's record.
	RecordVersion    uint32
	FenceTimestamp   uint64
	KeepsLossReports bool

	// One of Document and Membership is set. ApplyOperation replaces the pointer if the value changes, and never modifies its target.
	Document   *pb.StoredDocument
	Membership *pb.StoredMembership
	Storage    Storage

	org, id string
}

// CountPositions returns the number of timestamps that operation may use in a record of recordVersion.
func CountPositions(operation *pb.Operation, recordVersion uint32) keyspace.Timestamp {
	switch {
	case recordVersion <= maxLegacyRecordVersion:
		return countLegacyPositions(operation)
	case operation.StuckVersion != 0 || operation.Repair != nil || operation.AclRepair != nil || operation.FeedTimestamp != 0 || isReset(operation):
		return repairPositionCount
	default:
		return 1
	}
}

// ApplyOperation uses the CountPositions timestamps that end with timestamp.
func (r *Row) ApplyOperation(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	if r.org, r.id = operation.Org, operation.Id; r.RecordVersion <= maxLegacyRecordVersion {
		return r.applyLegacyOperation(operation, timestamp)
	}
	return r.updateRegisters(operation, timestamp)
}

type storedDocument struct {
	org, id string
	*pb.StoredDocument
}

type storedMembership struct{ *pb.StoredMembership }

// readDocument returns a copy.
func (r *Row) readDocument() storedDocument { return storedDocument{r.org, r.id, r.Document.CloneVT()} }

// readMembership returns a copy.
func (r *Row) readMembership() storedMembership { return storedMembership{r.Membership.CloneVT()} }

// writeMembership updates membership in place and stores it.
func (r *Row) writeMembership(membership storedMembership, value write, timestamp keyspace.Timestamp) {
	membership.Version, membership.Timestamp, membership.Removed = value.version, uint64(timestamp), value.isRemoval
	r.Membership = membership.StoredMembership
}

func (d storedDocument) isLive() bool { return d.TextTimestamp != 0 }

func (d storedDocument) getLastTimestamp() uint64 {
	return max(d.ContentTimestamp, d.AclTimestamp, d.AttributeUpdate.GetTimestamp())
}

// describePut returns the put of a live document, without its text.
func (d storedDocument) describePut() *pb.Operation {
	return &pb.Operation{Version: d.Version, Acl: d.Acl, Content: &pb.Content{TextBytes: d.TextBytes, TextDigest: d.TextDigest, Attributes: d.Attributes}}
}

// getPositions returns the timestamps of the document's entries in the position index, or 0 for none. A
// register that has been reset has the timestamp of the reset, which owns that entry.
func (d storedDocument) getPositions() (timestamps [3]uint64) {
	timestamps[2] = d.AttributeUpdate.GetTimestamp()
	if d.Version != 0 {
		timestamps[0] = d.ContentTimestamp
	}
	// Both registers share one position while they hold the same put.
	if d.Acl.GetVersion() != 0 && d.AclTimestamp != timestamps[0] {
		timestamps[1] = d.AclTimestamp
	}
	return timestamps
}

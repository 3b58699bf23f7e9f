// Package storetest builds stores and operations for tests.
package storetest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Partition is the partition that a Writer writes. It covers the whole key space.
const Partition keyspace.PartitionID = 1

// TextFileBytes is small, so that a test fills many text files.
const TextFileBytes = 4 << 10

// Writer applies operations to a store, one record each.
type Writer struct {
	*store.Store
	State *pb.StoredPartition
	// RecordVersion and KeepsLossReports are those of the next records.
	RecordVersion    uint32
	KeepsLossReports bool
	t                testing.TB
}

// OpenWriter opens the store on filesystem until the end of the test.
func OpenWriter(t testing.TB, filesystem vfs.FS) *Writer {
	t.Helper()
	return OpenWriterWithHandler(t, filesystem, func(err error) { t.Error(err) })
}

// OpenWriterWithHandler is OpenWriter for a test that expects corruption.
func OpenWriterWithHandler(t testing.TB, filesystem vfs.FS, onCorruption func(error)) *Writer {
	t.Helper()
	return OpenWriterWithConfig(t, store.Config{FS: filesystem, Directory: "store", TextFileBytes: TextFileBytes, OnFatalError: onCorruption})
}

// OpenWriterOnDisk opens a new store whose files other processes can read.
func OpenWriterOnDisk(t testing.TB, textFileBytes int64) *Writer {
	t.Helper()
	return OpenWriterWithConfig(t, store.Config{FS: vfs.Default, Directory: t.TempDir(), TextFileBytes: textFileBytes, OnFatalError: func(err error) { t.Error(err) }})
}

// OpenWriterWithConfig sets the Logger of config.
func OpenWriterWithConfig(t testing.TB, config store.Config) *Writer {
	t.Helper()
	config.Logger = slog.New(slog.DiscardHandler)
	opened, err := store.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	state, _, err := opened.GetPartition(Partition)
	require.NoError(t, err)
	state.Range, state.Clock = keyspace.FullRange.Encode(), max(state.Clock, 1000)
	return &Writer{opened, state, store.RecordFormatVersion, true, t}
}

// ApplyOperation commits one operation.
func (w *Writer) ApplyOperation(operation *pb.Operation) (*pb.WriteResult, []store.Update) {
	w.t.Helper()
	batch := w.NewBatch(Partition)
	w.State.AppliedIndex++
	batch.RecordVersion, batch.FenceTimestamp = w.RecordVersion, w.State.Clock
	batch.KeepsLossReports = w.KeepsLossReports && w.RecordVersion == store.RecordFormatVersion
	w.State.Clock += uint64(batch.CountPositions(operation))
	result, err := batch.ApplyOperation(operation, keyspace.Timestamp(w.State.Clock))
	require.NoError(w.t, err)
	require.NoError(w.t, batch.Commit(w.State))
	for index := range batch.Updates {
		batch.Updates[index], err = batch.CompleteUpdate(batch.Updates[index])
		require.NoError(w.t, err)
	}
	require.NoError(w.t, batch.Close())
	return result, batch.Updates
}

// NewPut returns a put without a title or attributes. acl may be nil.
func NewPut(org, id string, version int64, body string, acl *pb.ACL) *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: org, Id: id, Version: version,
		Content: document.EncodeContent(nil, []byte(body), nil), Acl: acl,
	}
}

// NewDelete returns a delete.
func NewDelete(org, id string, version int64) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: org, Id: id, Version: version}
}

// NewMembership returns the addition or removal of a member.
func NewMembership(org, group, principal string, version int64, isMember bool) *pb.Operation {
	operation := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, Org: org, Id: group, Principal: principal, Version: version}
	if isMember {
		operation.Kind = pb.OperationKind_OPERATION_KIND_ADD_MEMBER
	}
	return operation
}

// DrawOperation returns a random write to one of two organizations, with a version up to maxVersion.
// A register's payload is a function of its version, so no two operations conflict.
func DrawOperation(random *rand.Rand, documentCount int, maxVersion int64) *pb.Operation {
	org, id := fmt.Sprint("org", random.IntN(2)), fmt.Sprint("d", random.IntN(documentCount))
	version, aclVersion := 1+random.Int64N(maxVersion), 1+random.Int64N(maxVersion)
	acl := &pb.ACL{Version: aclVersion, Allow: []string{fmt.Sprint("group:g", aclVersion%4)}, Deny: []string{fmt.Sprint("user:u", aclVersion%5)}}
	switch random.IntN(8) {
	case 0:
		return NewDelete(org, id, version)
	case 1:
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: org, Id: id, Acl: acl}
	case 2:
		principal := fmt.Sprint([]string{"user:u", "group:g"}[random.IntN(2)], random.IntN(4))
		return NewMembership(org, fmt.Sprint("g", random.IntN(4)), principal, version, random.IntN(2) == 0)
	case 3:
		acl = nil
	}
	// Pairs of versions share a text, so some puts change only the attributes.
	put := NewPut(org, id, version, fmt.Sprintf("common %s text%d", id, version/2), acl)
	put.Content.Attributes = fmt.Append(nil, version)
	return put
}

package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

var aclPadding = strings.Repeat("x", 4*maxEmbeddedACLBytes)

// aclStore has one partition.
type aclStore struct {
	*Store
	t     *testing.T
	state *pb.StoredPartition
}

func openACLStore(t *testing.T) *aclStore {
	opened, err := Open(Config{FS: vfs.NewMem(), Directory: "store", Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	s := &aclStore{opened, t, &pb.StoredPartition{Clock: 1000, Range: keyspace.FullRange.Encode()}}
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func (s *aclStore) applyOperation(recordVersion uint32, operation *pb.Operation) (result *pb.WriteResult, batchBytes int) {
	batch := s.NewBatch(1)
	batch.RecordVersion, batch.FenceTimestamp = recordVersion, s.state.Clock
	s.state.Clock += uint64(batch.CountPositions(operation))
	result, err := batch.ApplyOperation(operation, keyspace.Timestamp(s.state.Clock))
	require.NoError(s.t, err)
	batchBytes = batch.batch.Len()
	require.NoError(s.t, batch.Commit(s.state))
	require.NoError(s.t, batch.Close())
	return result, batchBytes
}

func (s *aclStore) readFeed(request *pb.ReadChangesRequest) *pb.ReadChangesResponse {
	snapshot := s.NewSnapshot(1)
	request.Limit, request.LastTimestamp = 100, math.MaxUint64
	feed, err := snapshot.ReadChanges(request)
	require.NoError(s.t, err)
	require.NoError(s.t, snapshot.Close())
	return feed
}

func (s *aclStore) countACLRows() (rowCount int) {
	require.NoError(s.t, s.scanSpan(getRangeSpan(tableACLs, keyspace.FullRange), func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func newPutWithACL(version int64, acl *pb.ACL) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: "o", Id: "d", Version: version, Content: document.EncodeContent(nil, nil, nil), Acl: acl}
}

// drawACLOperation draws writes for one document, with installs or, before record version 4, with repairs and their replays.
func drawACLOperation(random *rand.Rand, minVersion int64, recordVersion uint32) *pb.Operation {
	version, repair := minVersion+random.Int64N(4), &pb.Repair{Count: minVersion, MaxVersion: minVersion + random.Int64N(3)}
	acl := &pb.ACL{Version: version, Allow: []string{fmt.Sprint("user:", random.IntN(3))}}
	operation := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: "o", Id: "d", Acl: acl}
	switch random.IntN(8) {
	case 0:
		return newPutWithACL(version, acl)
	case 1:
		return newPutWithACL(version, nil)
	case 2:
		operation.Kind, operation.Version, operation.Acl = pb.OperationKind_OPERATION_KIND_DELETE, version, nil
	case 3:
		if operation.Version, operation.StuckVersion = version, version+1; recordVersion >= version4 {
			operation.Kind, operation.Acl, operation.State = pb.OperationKind_OPERATION_KIND_INSTALL, nil, &pb.RegisterState{Acl: &pb.ACLState{Acl: acl}}
		}
	case 4:
		operation.FeedTimestamp = 1
	case 5:
		operation.Repair = repair
	case 6:
		if recordVersion < version4 {
			operation.Kind, operation.Version, operation.Repair, operation.Acl = pb.OperationKind_OPERATION_KIND_RESET_ACL, repair.Count, repair, nil
		}
	}
	return operation
}

func TestDetachedACLsBehaveLikeEmbeddedOnes(t *testing.T) {
	for recordVersion := range uint32(RecordFormatVersion + 1) {
		embedded, detached, random := openACLStore(t), openACLStore(t), rand.New(rand.NewPCG(1, 0))
		for step := range int64(1500) {
			operation := drawACLOperation(random, 1+step/10, recordVersion)
			padded := operation.CloneVT()
			if acl := getIncomingACL(padded); acl != nil && acl.Allow[0] != "user:0" {
				acl.Deny = []string{aclPadding}
			}
			expected, _ := embedded.applyOperation(recordVersion, operation)
			actual, batchBytes := detached.applyOperation(recordVersion, padded)
			require.True(t, expected.EqualVT(actual), "step %d: %v, expected %v", step, actual, expected)
			require.Less(t, batchBytes, padded.SizeVT()+maxEmbeddedACLBytes, "step %d has rewritten stored lists", step)
			require.LessOrEqual(t, detached.countACLRows(), 2)
			feed := detached.readFeed(&pb.ReadChangesRequest{MaxBytes: 1 << 20})
			for _, change := range feed.Changes {
				if acl := change.Operation.Acl; len(acl.GetAllow()) > 0 && acl.Allow[0] != "user:0" {
					require.Equal(t, []string{aclPadding}, acl.Deny)
					acl.Deny = nil
				}
			}
			expectedFeed := embedded.readFeed(&pb.ReadChangesRequest{MaxBytes: 1 << 20})
			require.True(t, feed.EqualVT(expectedFeed), "step %d", step)
		}
	}
}

func TestEmbeddedACLIsDetachedCopiedAndErased(t *testing.T) {
	s, acl := openACLStore(t), &pb.ACL{Version: 1, Allow: []string{aclPadding}}
	stored := Document{keyspace.GetDocumentKey("o", "d"), "o", "d", &pb.StoredDocument{Acl: acl, AclTimestamp: 13}}
	batch := s.NewBatch(1)
	require.NoError(t, batch.batch.Set([]byte{tableFormat}, []byte{3}, nil))
	require.NoError(t, batch.writeRow(stored.encodeKey(), stored.StoredDocument, 13))
	require.NoError(t, errors.Join(batch.Commit(s.state), batch.Close(), s.Sync(), s.Close()))
	var err error
	s.Store, err = Open(s.config)
	require.NoError(t, err)

	var stream bytes.Buffer
	snapshot, copied := s.NewSnapshot(1), openACLStore(t)
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, errors.Join(err, snapshot.Close(), copied.RestorePartition(1, 1, &stream)))
	require.Equal(t, 1, copied.countACLRows())
	var scanned *pb.ACL
	require.NoError(t, copied.ScanDocuments(keyspace.FullRange, func(found Document) error {
		scanned = found.Acl.CloneVT()
		return nil
	}))
	require.True(t, acl.EqualVT(scanned))

	require.NoError(t, copied.DeletePartition(1))
	s.applyOperation(RecordFormatVersion, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "o", Range: keyspace.GetOrgRange("o").Encode()})
	require.NoError(t, s.PurgeErasures(t.Context()))
	require.Zero(t, s.countACLRows()+copied.countACLRows())
}

func TestFeedDefersOnlyALargeChange(t *testing.T) {
	s := openACLStore(t)
	put, _ := s.applyOperation(RecordFormatVersion, newPutWithACL(1, &pb.ACL{Version: 1, Allow: []string{aclPadding}}))
	feed := s.readFeed(&pb.ReadChangesRequest{MaxBytes: 1000, DefersLargeChange: true})
	require.True(t, feed.HasDeferredChange && len(feed.Changes) == 0 && feed.ScannedTimestamp == put.Timestamp-1)
	require.Len(t, s.readFeed(&pb.ReadChangesRequest{MaxBytes: 1 << 20, DefersLargeChange: true}).Changes, 1)
	require.Len(t, s.readFeed(&pb.ReadChangesRequest{MaxBytes: 1000}).Changes, 1)
}

func TestACLWorkIncludesACLsOfEarlierOperations(t *testing.T) {
	s := openACLStore(t)
	newOperation := func(kind pb.OperationKind, id string, acl *pb.ACL) *pb.Operation {
		return &pb.Operation{Kind: kind, Org: "acme", Id: id, Acl: acl}
	}
	const put, remove, setACL = pb.OperationKind_OPERATION_KIND_PUT, pb.OperationKind_OPERATION_KIND_DELETE, pb.OperationKind_OPERATION_KIND_SET_ACL
	wide := &pb.ACL{Allow: []string{aclPadding}}
	changeBytes := int64(wide.SizeVT() * maxNameWorkFactor)
	for name, test := range map[string]struct {
		first                       *pb.Operation
		operationCount, changeCount int
	}{
		"put":            {newOperation(put, "a", wide), 4, 3},
		"set_acl":        {newOperation(setACL, "a", wide), 5, 3},
		"other document": {newOperation(put, "b", wide), 11, 0},
		"embedded ACL":   {newOperation(put, "a", &pb.ACL{Allow: []string{"user:1"}}), 11, 0},
	} {
		operations := []*pb.Operation{test.first}
		for range 5 {
			operations = append(operations, newOperation(remove, "a", nil), newOperation(put, "a", nil))
		}
		operationCount, byteCount, err := s.MeasureACLWork(operations, 3*changeBytes)
		require.NoError(t, err)
		require.Equal(t, test.operationCount, operationCount, name)
		require.Equal(t, int64(test.changeCount)*changeBytes, byteCount, name)
	}
}

func TestACLWorkIncludesEachOperationThatCanHideADocument(t *testing.T) {
	s, put := openACLStore(t), newPutWithACL(1, &pb.ACL{Version: 2, Allow: []string{aclPadding}})
	put.ExactText = true
	s.applyOperation(RecordFormatVersion, put)
	for _, operation := range []*pb.Operation{
		put, newPutWithACL(2, nil),
		{Kind: pb.OperationKind_OPERATION_KIND_AWAIT_TEXT, Org: "o", Id: "d", Version: 2},
		{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: "o", Id: "d", Acl: &pb.ACL{Version: 1}, AwaitedAttributesVersion: 2},
	} {
		_, byteCount, err := s.MeasureACLWork([]*pb.Operation{operation}, math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, operation != put, byteCount > 0, operation.Kind)
	}
}

package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const recordFormatVersion = store.RecordFormatVersion

// submitAndApply returns the format in which r proposes record.
func (n splitNode) submitAndApply(r *replica, record *pb.Record) (format uint32, err error) {
	_, err = r.submitRecord(record, func(data []byte) (any, error) {
		proposed := &pb.Record{}
		require.NoError(n, proposed.UnmarshalVT(data))
		format = proposed.FormatVersion
		return n.applyRecord(r, proposed), nil
	})
	return format, err
}

func TestRecordFormatFollowsTheVersionOfThePartition(t *testing.T) {
	next := &version.Support{Min: version.Current.Min, History: append(slices.Clone(version.Current.History), version.Definition{RecordFormat: recordFormatVersion + 1})}
	nextVersion := uint32(next.GetRange().Max)
	openNextRelease := func() splitNode {
		n := openSplitNode(t, t.TempDir())
		n.config.Versions = next
		return n
	}
	requireFormat := func(expected uint32, n splitNode, r *replica, record *pb.Record) {
		t.Helper()
		format, err := n.submitAndApply(r, record)
		require.NoError(t, err)
		require.Equal(t, expected, format)
	}
	n := openNextRelease()
	r := n.loadParent(100)
	buildRecord := func(clusterVersion uint32) *pb.Record {
		configuration := r.state.Load().configuration.CloneVT()
		configuration.Revision, configuration.ClusterVersion = configuration.Revision+1, clusterVersion
		return &pb.Record{Configuration: configuration}
	}
	requireFormat(5, n, r, &pb.Record{})
	requireFormat(5, n, r, buildRecord(nextVersion-1))
	finalization := buildRecord(nextVersion)
	requireFormat(recordFormatVersion, n, r, &pb.Record{})
	requireFormat(recordFormatVersion, n, r, finalization)
	// A recovery delivers a later revision with an earlier version.
	requireFormat(recordFormatVersion+1, n, r, buildRecord(nextVersion-1))
	requireFormat(recordFormatVersion+1, n, r, &pb.Record{})

	snapshot, follower := n.encodeSnapshot(r), openNextRelease()
	restored := follower.openReplica(splitParentID)
	require.NoError(t, restored.Restore(r.stored.AppliedIndex, bytes.NewReader(snapshot)))
	requireFormat(recordFormatVersion+1, follower, restored, &pb.Record{})

	older := openSplitNode(t, t.TempDir())
	outdated := older.loadParent(100)
	appliedIndex := outdated.GetAppliedIndex()
	_, err := older.submitAndApply(outdated, finalization)
	require.ErrorIs(t, err, version.ErrUnsupported)
	data, err := finalization.MarshalVT()
	require.NoError(t, err)
	_, err = outdated.Apply([]changelog.Entry{{Index: appliedIndex + 1, Data: data}})
	require.ErrorIs(t, err, version.ErrUnsupported)
	require.False(t, IsCorruption(err))
	require.Equal(t, appliedIndex, outdated.GetAppliedIndex())
	require.ErrorIs(t, outdated.Restore(r.stored.AppliedIndex, bytes.NewReader(snapshot)), version.ErrUnsupported)

	n.splitParent(r)
	requireFormat(recordFormatVersion+1, n, n.openReplica(splitChildID), &pb.Record{})
}

func TestWriteHasTheRecordFormatOfItsRoutersVersion(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	for clusterVersion, expected := range map[int]uint32{0: 4, 2: 5, 3: recordFormatVersion} {
		requested, err := r.getRequestFormat(&pb.WriteRequest{ClusterVersion: uint32(clusterVersion)})
		require.NoError(t, err)
		format, err := n.submitAndApply(r, &pb.Record{FormatVersion: requested})
		require.NoError(t, err)
		require.Equal(t, expected, format)
	}
	_, err := r.getRequestFormat(&pb.WriteRequest{ClusterVersion: uint32(version.Current.GetRange().Max) + 1})
	require.ErrorIs(t, err, version.ErrUnsupported)

	finalized := r.state.Load().configuration.CloneVT()
	finalized.Revision, finalized.ClusterVersion = finalized.Revision+1, uint32(version.Version3)
	_, err = n.submitAndApply(r, &pb.Record{Configuration: finalized})
	require.NoError(t, err)
	_, err = r.getRequestFormat(&pb.WriteRequest{ClusterVersion: 2})
	require.True(t, apierror.HasCode(err, apierror.UpgradeBlocked), "%v", err)
	format, err := r.getRequestFormat(&pb.WriteRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 4, format, "for a router of the previous release that serves an earlier sender")
}

func newPutOperation() *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: splitOrg, Id: "d", Version: 1, Content: &pb.Content{}, Acl: &pb.ACL{Version: 1}}
}

func TestUnknownFieldsAreNotProposed(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	record := &pb.Record{Operations: []*pb.Operation{newPutOperation(), newPutOperation()}, Configuration: r.state.Load().configuration.CloneVT()}
	for _, message := range []proto.Message{record.Operations[0], record.Operations[1].Acl, record.Operations[1].Content, record.Configuration.Generations[0]} {
		message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
		// The generated decoder must keep the field.
		data, err := record.MarshalVT()
		received := &pb.Record{}
		require.NoError(t, errors.Join(err, received.UnmarshalVT(data)))
		_, err = n.submitAndApply(r, received)
		require.ErrorContains(t, err, fmt.Sprintf("field 999 of %s is unknown", message.ProtoReflect().Descriptor().Name()))
		message.ProtoReflect().SetUnknown(nil)
	}
}

func BenchmarkRejectUnknownFields(b *testing.B) {
	const putCount = 100
	record := &pb.Record{Operations: slices.Repeat([]*pb.Operation{newPutOperation()}, putCount)}
	encoded, err := record.MarshalVT()
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, getRecordSchema().rejectUnknownFields(encoded))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*putCount), "ns/put")
}

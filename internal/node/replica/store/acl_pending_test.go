package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestACLWorkIncludesACLsOfUnappliedRecords(t *testing.T) {
	s := openACLStore(t)
	wide := &pb.ACL{Allow: []string{aclPadding}}
	removeRecord := s.PendingACLs.AddRecord([]*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: "acme", Id: "a", Acl: wide}})
	measurePut := func(id string) int64 {
		_, byteCount, err := s.MeasureACLWork([]*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: "acme", Id: id}}, 1)
		require.NoError(t, err)
		return byteCount
	}
	require.EqualValues(t, wide.SizeVT()*maxNameWorkFactor, measurePut("a"))
	require.Zero(t, measurePut("b"))
	removeRecord()
	require.Zero(t, measurePut("a"))
}

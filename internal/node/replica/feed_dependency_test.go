package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestFeedReportsChangesThatDependOnLaterOnes(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	newPut := func(id string, version int64) *pb.Operation {
		return storetest.NewPut(splitOrg, id, version, "ticket", &pb.ACL{Version: 1, Allow: []string{"everyone"}})
	}
	newMembership := func(group string, version int64) *pb.Operation {
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ADD_MEMBER, Org: splitOrg, Id: group, Principal: "user:ann", Version: version}
	}
	begin := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_BEGIN_MEMBER_REPAIR, Org: splitOrg, Id: "a", Principal: "user:ann", StuckVersion: 3}
	for index, row := range []struct {
		records     [][]*pb.Operation
		isDependent bool
	}{
		{[][]*pb.Operation{{newPut("a", 1), newPut("b", 1)}, {newMembership("a", 1)}}, false},
		{[][]*pb.Operation{{newPut("a", 2)}, {newACLWrite("b", 2, "user:ann")}, {newMembership("a", 3)}}, false},
		{[][]*pb.Operation{{newPut("a", 3)}, {newPut("a", 4)}}, true},
		{[][]*pb.Operation{{newPut("c", 1)}, {newACLWrite("c", 2, "user:ann")}}, true},
		{[][]*pb.Operation{{newMembership("b", 1)}, {newMembership("b", 2)}}, true},
		{[][]*pb.Operation{{newMembership("c", 1), newPut("d", 1)}}, true},
		{[][]*pb.Operation{{newPut("e", 1), newMembership("d", 1)}}, true},
		{[][]*pb.Operation{{begin}, {newMembership("a", 1)}}, true},
		{[][]*pb.Operation{{{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: splitOrg, Version: 1}}}, true},
	} {
		previousClock := r.stored.Clock
		for _, operations := range row.records {
			require.NoError(t, n.applyRecord(r, &pb.Record{FormatVersion: recordFormatVersion, Operations: operations}).refusal)
		}
		taken, err := r.takeFeedSnapshot(r.state.Load(), 0)
		require.NoError(t, err)
		taken.releaseReference()
		require.Equal(t, row.isDependent, uint64(taken.dependentTimestamp) > previousClock, "row %d", index)
	}
}

package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOnlyAHigherNarrowerACLIsRevoking(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	n.applyRecord(n.loadParent(1), &pb.Record{Operations: []*pb.Operation{newACLWrite("0", 5, "user:a", "user:b")}})
	denial := newACLWrite("0", 6, "user:a", "user:b")
	denial.Acl.Deny = []string{"user:a"}
	indexes, err := n.findRevokingPuts([]*pb.Operation{
		newACLWrite("0", 6, "user:a", "user:b", "user:c"), newACLWrite("0", 5, "user:a"), newACLWrite("absent", 6), newACLWrite("0", 6, "user:a"), denial,
	})
	require.NoError(t, err)
	require.Equal(t, []uint32{3, 4}, indexes)
}

func TestACLGrantsNothingOnlyIfEachReaderAlreadyHasAccess(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	public, restricted := newACLWrite("1", 5, "everyone"), newACLWrite("1", 6, "user:b")
	public.Acl.Deny, restricted.Acl.Deny = []string{"group:a"}, []string{"group:a"}
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{newACLWrite("0", 5, "user:a", "user:b"), public}})
	require.Equal(t, []uint32{0, 1}, n.findNonGrantingACLs(r.state.Load(), []*pb.Operation{
		newACLWrite("0", 6, "user:a"), restricted, newACLWrite("0", 6, "user:c"), newACLWrite("0", 6, "everyone"), newACLWrite("1", 6, "user:b"), newACLWrite("absent", 6, "user:a"),
	}).Indexes)
}

func TestComparisonOfACLsCountsThosePastItsLimit(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{newACLWrite("0", 5, "user:a", "user:"+strings.Repeat("b", maxComparedACLBytes/2))}})
	response := n.findNonGrantingACLs(r.state.Load(), slices.Repeat([]*pb.Operation{newACLWrite("0", 6, "user:a")}, 5))
	require.Equal(t, []uint32{0, 1}, response.Indexes)
	require.EqualValues(t, 3, response.RemainingCount)
}

package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestOptionalACLIsOmittedOnlyIfItChangesNobodysAccess(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r, wide := n.loadParent(2), "user:"+strings.Repeat("w", 8<<10)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{
		storetest.NewPut(splitOrg, "0", 9, "ticket", nil), newACLWrite("0", 5, "user:a", "user:b"), newACLWrite("1", 5, wide), newACLWrite("textless", 5, "user:a"),
	}})
	same, denial, exact := newACLWrite("0", 7, "user:a", "user:b"), newACLWrite("0", 6, "user:a", "user:b"), newACLWrite("0", 6, "user:a", "user:b")
	denial.Acl.Deny = []string{"user:a"}
	wider, narrower := newACLWrite("0", 6, "user:a", "user:b", "user:c"), newACLWrite("0", 6, "user:a")
	wider.IsWithheld, narrower.IsWithheld = true, true
	exact.ExactText, exact.AwaitedVersion = true, 8
	for name, row := range map[string]struct {
		// Only the last operation is optional.
		operations []*pb.Operation
		isOmitted  bool
	}{
		"same lists":            {[]*pb.Operation{same}, true},
		"same wide lists":       {[]*pb.Operation{newACLWrite("1", 6, wide)}, true},
		"older version":         {[]*pb.Operation{newACLWrite("0", 4)}, true},
		"absent document":       {[]*pb.Operation{newACLWrite("absent", 6, "everyone")}, true},
		"readers without text":  {[]*pb.Operation{newACLWrite("textless", 6)}, false},
		"dropped allow":         {[]*pb.Operation{newACLWrite("0", 6, "user:a")}, false},
		"dropped wide lists":    {[]*pb.Operation{newACLWrite("1", 6)}, false},
		"added deny":            {[]*pb.Operation{denial}, false},
		"text above exact_text": {[]*pb.Operation{exact}, false},
		"withheld grant":        {[]*pb.Operation{wider}, true},
		"withheld revocation":   {[]*pb.Operation{narrower}, false},
		"earlier grant":         {[]*pb.Operation{newACLWrite("0", 6, "everyone"), same}, false},
	} {
		omitted, err := n.selectOmittedACLs(r.state.Load(), &pb.WriteRequest{Operations: row.operations, OptionalIndexes: []uint32{uint32(len(row.operations) - 1)}})
		require.NoError(t, err)
		require.Equal(t, row.isOmitted, len(omitted) > 0, name)
	}
}

func TestOnlyAnEditThatRevokesNothingMayWaitForABatch(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	n.applyRecord(n.loadParent(1), &pb.Record{Operations: []*pb.Operation{newACLWrite("0", 5, "user:a", "user:b")}})
	newPut := func(id string, acl *pb.ACL) *pb.Operation { return storetest.NewPut(splitOrg, id, 9, "ticket", acl) }
	withheld := newPut("0", nil)
	withheld.IsWithheld = true
	for name, row := range map[string]struct {
		operation *pb.Operation
		mayRevoke bool
	}{
		"no ACL":        {newPut("0", nil), false},
		"same lists":    {newPut("0", newACLWrite("0", 6, "user:a", "user:b").Acl), false},
		"new document":  {newPut("absent", newACLWrite("absent", 1, "user:a").Acl), false},
		"dropped allow": {newPut("0", newACLWrite("0", 6, "user:a").Acl), true},
		"withheld put":  {withheld, true},
		"delete":        {storetest.NewDelete(splitOrg, "0", 9), true},
		"ACL alone":     {newACLWrite("0", 6, "user:a", "user:b"), true},
	} {
		require.Equal(t, row.mayRevoke, n.mayRevokeAccess(row.operation), name)
	}
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestOnlyAMajorityOfVotersOutvotesAReplica(t *testing.T) {
	type digests = map[changelog.NodeID]uint64
	const reader = 4
	for name, test := range map[string]struct {
		digests   digests
		outvoted  []uint64
		isDecided bool
	}{
		"all equal":              {digests{1: 7, 2: 7, 3: 7, reader: 7}, nil, true},
		"one response":           {digests{1: 7}, nil, true},
		"one voter differs":      {digests{1: 8, 2: 7, 3: 7}, []uint64{1}, true},
		"the reader differs":     {digests{1: 7, 2: 7, reader: 8}, []uint64{reader}, true},
		"one against one":        {digests{1: 7, 2: 8}, nil, false},
		"the reader has no vote": {digests{1: 7, 2: 8, reader: 8}, nil, false},
		"one voter and a reader": {digests{1: 7, reader: 8}, nil, false},
	} {
		outvoted, isDecided := findOutvotedNodes(test.digests, []changelog.NodeID{1, 2, 3})
		require.Equal(t, test.outvoted, outvoted, name)
		require.Equal(t, test.isDecided, isDecided, name)
	}
}

func TestRegisterDigestCoversChangesThatNoSearchShows(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(3)
	var digests []uint64
	for _, operation := range []*pb.Operation{
		storetest.NewPut(splitOrg, "1", 2, "text", nil),
		storetest.NewDelete(splitOrg, "absent", 1),
		storetest.NewDelete(splitOrg, "absent", 2),
		{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: splitOrg, Id: "absent", Version: 1, Acl: &pb.ACL{Version: 1}},
		storetest.NewMembership(splitOrg, "agents", "user:absent", 1, false),
		storetest.NewMembership(splitOrg, "agents", "user:absent", 2, false),
	} {
		n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{operation}})
		audit := &audit{checkpoint: r.captureCheckpoint(1, r.state.Load()), registers: &registerDigest{}}
		require.NoError(t, audit.compareAll(t.Context()))
		require.NoError(t, audit.snapshot.Close())
		require.NotContains(t, digests, audit.registers.sum, "operation=%v", operation)
		digests = append(digests, audit.registers.sum)
	}
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOnlyPartitionInsideErasedOrgBecomesVacant(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	home := n.loadParent(100)
	n.splitParent(home)
	inside, lastKeys := n.openReplica(splitChildID), childKeys
	lastKeys.First.DocumentHash = 3 << 62
	n.applyRecord(inside, &pb.Record{Split: &pb.Split{ChildId: 3, ChildRange: lastKeys.Encode()}})
	for _, r := range []*replica{home, inside, n.openReplica(3)} {
		require.Empty(t, r.findVacatingOrg(r.state.Load()))
		keys := keyspace.GetOrgRange(splitOrg).Intersect(r.state.Load().keys)
		hasRegisters, err := n.store.HasRegisters(keys)
		require.NoError(t, err)
		require.True(t, hasRegisters)
		erasure := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: splitOrg, Version: 1, Range: keys.Encode()}
		require.NoError(t, n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{erasure}}).refusal)
		hasRegisters, err = n.store.HasRegisters(keys)
		require.NoError(t, err)
		require.False(t, hasRegisters)
		require.NoError(t, n.store.PurgeErasures(t.Context()))
		require.Equal(t, r == inside, r.findVacatingOrg(r.state.Load()) == splitOrg, "partition %d", r.id)
	}
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// getUpgradedDigest applies operation in a record of release 0.1.0, and then two empty ones, with an optional restart between them.
func getUpgradedDigest(t *testing.T, operation *pb.Operation, isRestarted bool) uint64 {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(3)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{operation}})
	require.True(t, r.needsRegisterDigest())
	n.applyRecord(r, &pb.Record{FormatVersion: recordFormatVersion})
	if isRestarted {
		require.NoError(t, n.store.Sync())
		require.NoError(t, n.Close())
		n = openSplitNode(t, directory)
		r = n.openReplica(splitParentID)
	}
	require.False(t, r.needsRegisterDigest())
	n.applyRecord(r, &pb.Record{FormatVersion: recordFormatVersion})
	digest, _ := r.GetDigest()
	return digest
}

func TestDigestCoversRegistersFromBeforeTheUpgrade(t *testing.T) {
	duplicate := storetest.NewPut(splitOrg, "0", 1, "ticket 0", nil)
	expected := getUpgradedDigest(t, duplicate, false)
	require.Equal(t, expected, getUpgradedDigest(t, duplicate, true))
	for _, operation := range []*pb.Operation{
		storetest.NewDelete(splitOrg, "0", 2), storetest.NewPut(splitOrg, "0", 2, "edited", nil),
		newACLWrite("0", 2, "user:u"), storetest.NewMembership(splitOrg, "staff", "user:u", 1, true),
	} {
		require.NotEqual(t, expected, getUpgradedDigest(t, operation, false), operation.Kind)
	}
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// getUpgradedDigest applies operations in a record of release 0.1.0, and then two empty ones, with an optional restart between them.
func getUpgradedDigest(t *testing.T, isRestarted bool, operations ...*pb.Operation) uint64 {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(3)
	n.applyRecord(r, &pb.Record{Operations: operations})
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
	expected := getUpgradedDigest(t, false, duplicate)
	require.Equal(t, expected, getUpgradedDigest(t, true, duplicate))
	for _, operation := range []*pb.Operation{
		storetest.NewDelete(splitOrg, "0", 2), storetest.NewPut(splitOrg, "0", 2, "edited", nil),
		newACLWrite("0", 2, "user:u"), storetest.NewMembership(splitOrg, "staff", "user:u", 1, true),
	} {
		require.NotEqual(t, expected, getUpgradedDigest(t, false, operation), operation.Kind)
	}
}

func TestDigestCoversVersionsAndTombstonesFromBeforeTheUpgrade(t *testing.T) {
	for name, newWrite := range map[string]func(version int64) *pb.Operation{
		"acl":       func(version int64) *pb.Operation { return newACLWrite("0", version, "user:u") },
		"tombstone": func(version int64) *pb.Operation { return storetest.NewDelete(splitOrg, "0", version) },
		"member": func(version int64) *pb.Operation {
			return storetest.NewMembership(splitOrg, "staff", "user:u", version, true)
		},
		"removed member": func(version int64) *pb.Operation {
			return storetest.NewMembership(splitOrg, "staff", "user:u", version, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NotEqual(t, getUpgradedDigest(t, false, newWrite(2)), getUpgradedDigest(t, false, newWrite(3)))
		})
	}
	deletion := storetest.NewDelete(splitOrg, "0", 2)
	require.NotEqual(t, getUpgradedDigest(t, false, deletion, newACLWrite("0", 2, "user:u")), getUpgradedDigest(t, false, deletion, newACLWrite("0", 2, "user:v")))
}

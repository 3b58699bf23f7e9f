package store_test

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestApplyForgetsTheRowsOfADeletedPartition(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	writer.ApplyOperation(storetest.NewPut("org", "id", 2, "text", nil))
	require.NoError(t, writer.DeletePartition(storetest.Partition))
	result, _ := writer.ApplyOperation(storetest.NewPut("org", "id", 1, "text", nil))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, result.Outcome)
}

func TestACLWorkIncludesWideACLsFromBeforeARestart(t *testing.T) {
	filesystem, orgs := vfs.NewCrashableMem(), []string{"a", "b", "c"}
	writer := storetest.OpenWriter(t, filesystem)
	for _, org := range orgs {
		writer.ApplyOperation(storetest.NewPut(org, "id", 1, "text", &pb.ACL{Version: 1, Allow: []string{strings.Repeat("x", 8<<10)}}))
	}
	require.NoError(t, writer.Sync())
	reopened := storetest.OpenWriter(t, filesystem.CrashClone(vfs.CrashCloneCfg{}))
	for _, org := range orgs {
		_, byteCount, err := reopened.MeasureACLWork([]*pb.Operation{storetest.NewDelete(org, "id", 2)}, math.MaxInt64)
		require.NoError(t, err)
		require.Positive(t, byteCount, org)
	}
}

package ingest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func (c *simulatedCluster) findRemoteID() string {
	for number := 0; ; number++ {
		if id := fmt.Sprint(number); c.known.FindPartition(keyspace.GetDocumentKey(splitOrg, id)).ID != 1 {
			return id
		}
	}
}

func TestAlternatingMembershipsOfASplitOrgShareRecords(t *testing.T) {
	cluster := newSimulatedCluster(t)
	id := rowID{org: splitOrg, id: cluster.findRemoteID()}
	cluster.registers.applyOperation(t, newPut(id.org, id.id, 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
	cluster.registers.applyOperation(t, newAddition(splitOrg, 1))
	cluster.afterOperation = func() { assert.True(t, cluster.registers.canRead(id), "an unchanged member keeps access") }
	var operations []*pb.Operation
	for version := int64(2); version < 102; version++ {
		newMember := newAddition(splitOrg, 1)
		newMember.Principal = fmt.Sprint("user:", version)
		operations = append(operations, newSetACL(id.org, id.id, version, "group:g"), newMember, newAddition(splitOrg, version))
	}
	lines := newLines(operations...)
	require.Equal(t, slices.Repeat([]string{"applied"}, len(lines)), writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
	require.Equal(t, 3, cluster.recordCount)
	require.False(t, slices.ContainsFunc(lines, func(line *Line) bool { return line.Result.Closed }))
}

func TestGroupedMembershipsExposeNoLaterText(t *testing.T) {
	for name, removalVersion := range map[string]int64{"later version": 3, "equal version": 2} {
		cluster := newSimulatedCluster(t)
		cluster.maxAlternations = 0
		id, removal := rowID{org: splitOrg, id: cluster.findRemoteID()}, newAddition(splitOrg, removalVersion)
		removal.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
		cluster.afterOperation = func() { assert.False(t, cluster.registers.canRead(id), name) }
		lines := newLines(newAddition(splitOrg, 2), removal, newPut(id.org, id.id, 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
		require.Equal(t, []string{"applied", "applied", "applied"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
	}
}

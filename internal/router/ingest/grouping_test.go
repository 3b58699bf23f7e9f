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
		operations = append(operations, newSetACL(id.org, id.id, version, "group:g"), newMember)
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

// The other sender's lines are older, and arrive in their order after any operation of the request.
func TestGroupedMembershipsExposeNoLateText(t *testing.T) {
	newRemoval := func(version int64) *pb.Operation {
		removal := newAddition(splitOrg, version)
		removal.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
		return removal
	}
	id := rowID{org: splitOrg, id: newSimulatedCluster(t).findRemoteID()}
	newText := func(version int64) *pb.Operation {
		return newPut(id.org, id.id, version, &pb.ACL{Version: 1, Allow: []string{"group:g"}})
	}
	const secretVersion = 2
	for name, test := range map[string]struct {
		stored        *pb.Operation
		late, request []*pb.Operation
	}{
		"repeated addition": {newAddition(splitOrg, 1), []*pb.Operation{newRemoval(2), newText(secretVersion)}, []*pb.Operation{newText(3), newAddition(splitOrg, 3)}},
		"repeated removal":  {newRemoval(1), []*pb.Operation{newAddition(splitOrg, 2)}, []*pb.Operation{newRemoval(3), newText(secretVersion)}},
		"removal":           {newAddition(splitOrg, 1), []*pb.Operation{newAddition(splitOrg, 2)}, []*pb.Operation{newRemoval(3), newText(secretVersion)}},
	} {
		for lateIndex := range 8 {
			cluster, operationCount := newSimulatedCluster(t), 0
			cluster.maxAlternations = 0
			cluster.registers.applyOperation(t, test.stored)
			cluster.afterOperation = func() {
				if operationCount++; operationCount == lateIndex+1 {
					for _, operation := range test.late {
						cluster.registers.applyOperation(t, operation)
					}
				}
				assert.False(t, cluster.registers.canRead(id) && cluster.registers[id].Content.Version == secretVersion, "%s, operation %d", name, lateIndex)
			}
			otherMember := newAddition(splitOrg, 1)
			otherMember.Principal = "user:other"
			writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(append([]*pb.Operation{otherMember}, test.request...)...))
		}
	}
}

func TestWithheldRevocationWithTheCurrentEpochClosesItsRegister(t *testing.T) {
	removal := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, Org: wholeOrg, Id: "g", Principal: testUser, Version: 5}
	for epoch := range uint64(2) {
		cluster, put := newSimulatedCluster(t), newPut(wholeOrg, "d", 1, &pb.ACL{Version: 5})
		completions := []*pb.Operation{newAddition(wholeOrg, 2), newSetACL(wholeOrg, "d", 2, testUser)}
		completions[0].RepairToken, completions[1].RepairToken = 1, 1
		for _, operation := range append([]*pb.Operation{
			removal, {Kind: pb.OperationKind_OPERATION_KIND_BEGIN_MEMBER_REPAIR, Org: wholeOrg, Id: "g", Principal: testUser, StuckVersion: 5},
			put, {Kind: pb.OperationKind_OPERATION_KIND_BEGIN_ACL_REPAIR, Org: wholeOrg, Id: "d", StuckVersion: 5},
		}, completions...) {
			cluster.registers.applyOperation(t, operation)
		}
		lines := newLines(setInvalid(newAddition(wholeOrg, 3)), removal.CloneVT(), put.CloneVT())
		lines[1].Operation.Epoch, lines[2].Operation.AclEpoch = epoch, epoch
		require.Equal(t, []string{"invalid_request", "withheld", "withheld"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
		require.Equal(t, []bool{epoch == 1, epoch == 1}, []bool{lines[1].Result.Closed, lines[2].Result.Closed}, "without the epoch, it repeats the mistake")
	}
}

package ingest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func newPut(org, id string, version int64, acl *pb.ACL) *pb.Operation {
	return &pb.Operation{Kind: kindPut, Org: org, Id: id, Version: version, Content: &pb.Content{}, Acl: acl}
}

func newSetACL(org, id string, version int64, allow ...string) *pb.Operation {
	return &pb.Operation{Kind: kindSetACL, Org: org, Id: id, Acl: &pb.ACL{Version: version, Allow: allow}}
}

func newAddition(org string, version int64) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ADD_MEMBER, Org: org, Id: "g", Principal: testUser, Version: version}
}

func newLines(operations ...*pb.Operation) (lines []*Line) {
	for index, operation := range operations {
		lines = append(lines, &Line{Number: index + 1, Operation: operation})
		if operation.IsInvalid {
			lines[index].Err = errInvalid
		}
	}
	return lines
}

func startUnlimitedBulk(writer *Writer) *Request {
	return writer.StartBulk(BulkTimeouts{EditDeadline: time.Now().Add(time.Hour), Deadline: time.Now().Add(time.Hour), Record: time.Hour})
}

// getCode returns the code of a failed line, and the result of any other.
func getCode(line *Line) string {
	if line.Err != nil {
		return string(apierror.Convert(line.Err).Code)
	}
	return line.Result.Result
}

func writeLines(t *testing.T, request *Request, lines []*Line) (codes []string) {
	request.WriteLines(t.Context(), lines)
	for _, line := range lines {
		codes = append(codes, getCode(line))
	}
	return codes
}

// scriptFaults gives one of faults to each of the next records.
func (c *simulatedCluster) scriptFaults(faults ...recordFault) {
	c.drawFault = func(*pb.WriteRequest) (fault recordFault) {
		if len(faults) > 0 {
			fault, faults = faults[0], faults[1:]
		}
		return fault
	}
}

// listHomeIDs returns documents of splitOrg in the partition of its memberships, in key order.
func (c *simulatedCluster) listHomeIDs(count int) (ids []string) {
	for number := 0; len(ids) < count; number++ {
		if id := fmt.Sprint(number); c.known.FindPartition(keyspace.GetDocumentKey(splitOrg, id)).ID == 1 {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b string) int {
		return keyspace.GetDocumentKey(splitOrg, a).Compare(keyspace.GetDocumentKey(splitOrg, b))
	})
	return ids
}

func TestRepeatedLineIsMarkedInWhicheverRecordItsWinnerIs(t *testing.T) {
	for name, faults := range map[string][]recordFault{
		"truncated record":       {repeatedRecordTruncated},
		"failure after the line": {repeatedRecordTruncated, recordTruncated, requestLost},
		"regrouped by a split":   {repeatedRecordSplit},
	} {
		cluster := newSimulatedCluster(t)
		cluster.scriptFaults(faults...)
		ids := cluster.listHomeIDs(2)
		lines := newLines(newPut(splitOrg, ids[0], 1, nil), newPut(splitOrg, ids[1], 1, &pb.ACL{Version: 1}), newSetACL(splitOrg, ids[1], 2))
		writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines)
		require.Equal(t, "superseded", lines[1].Result.ACLResult, name)
		require.True(t, lines[1].IsSupersededByLaterLine, name)
	}
}

func TestFencedLineBetweenRepeatedOnesEndsNoRecord(t *testing.T) {
	cluster, mistake := newSimulatedCluster(t), newSetACL(wholeOrg, "repaired", 99)
	cluster.registers.applyOperation(t, mistake)
	cluster.registers.applyOperation(t, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_BEGIN_ACL_REPAIR, Org: wholeOrg, Id: "repaired", StuckVersion: 99})
	cluster.scriptFaults(recordRepeated)
	lines := newLines(newSetACL(wholeOrg, "d", 1), mistake, newSetACL(wholeOrg, "d", 2))
	require.Equal(t, []string{"superseded", "unavailable", "duplicate"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
	require.True(t, lines[0].IsSupersededByLaterLine)
	require.Equal(t, []string{"version_fenced", "applied"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(mistake, newAddition(wholeOrg, 1))))
}

func TestPermissionChangesOutlastTheDeadlineOfEdits(t *testing.T) {
	past, future := time.Now().Add(-time.Second), time.Now().Add(time.Hour)
	for deadline, expected := range map[time.Time][]string{future: {"overloaded", "applied"}, past: {"overloaded", "overloaded"}} {
		request := newSimulatedCluster(t).newWriter().StartBulk(BulkTimeouts{EditDeadline: past, Deadline: deadline, Record: time.Hour})
		require.Equal(t, expected, writeLines(t, request, newLines(newPut(wholeOrg, "d", 1, nil), newSetACL(wholeOrg, "d", 1))))
	}
}

func TestUnavailablePartitionGetsOneRecordAndBlocksNoOtherOrg(t *testing.T) {
	cluster := newSimulatedCluster(t)
	failedCount, healthyID := 0, cluster.known.FindPartition(keyspace.GetHomeKey(wholeOrg)).ID
	cluster.drawFault = func(request *pb.WriteRequest) recordFault {
		if request.PartitionId == uint32(healthyID) {
			return noFault
		}
		failedCount++
		return requestLost
	}
	var operations []*pb.Operation
	for version := int64(1); version <= 300; version++ {
		operations = append(operations, newSetACL(splitOrg, fmt.Sprint(version), 1), newAddition(splitOrg, version), newAddition(wholeOrg, version))
	}
	codes := writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...))
	require.Equal(t, []string{"unavailable", "unavailable", "applied"}, codes[len(codes)-3:])
	require.Equal(t, 1, failedCount)
}

func TestInterleavedMembershipsOfAnUnsplitOrgShareRecords(t *testing.T) {
	cluster := newSimulatedCluster(t)
	var operations []*pb.Operation
	for version := int64(1); version <= 2*maxRecordOperations; version++ {
		operations = append(operations, newPut(wholeOrg, fmt.Sprint(version), 1, nil), newSetACL(wholeOrg, fmt.Sprint(version), 1), newAddition(wholeOrg, version))
	}
	require.Equal(t, slices.Repeat([]string{"applied"}, len(operations)), writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...)))
	require.Equal(t, len(operations)/maxRecordOperations, cluster.recordCount)
}

func TestLagRefusesOnlyTheEditsOfItsOrg(t *testing.T) {
	cluster := newSimulatedCluster(t)
	cluster.known = &clustermap.Map{Partitions: []*clustermap.Partition{{ID: 1, Range: keyspace.FullRange}}}
	cluster.actual = cluster.known
	cluster.scriptFaults(orgLagging)
	lines := newLines(newPut("lagging", "d", 1, nil), newPut(wholeOrg, "d", 1, nil), newPut("lagging", "e", 1, nil))
	require.Equal(t, []string{"overloaded", "applied", "overloaded"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
}

func TestGrantAwaitsAConflictingPut(t *testing.T) {
	for _, grant := range []*pb.Operation{newSetACL(splitOrg, "d", 2, testUser), newAddition(splitOrg, 1)} {
		for firstWindowCount := range 2 {
			cluster, unrelated := newSimulatedCluster(t), &pb.ACL{Version: 1, Allow: []string{testUser}}
			cluster.registers.applyOperation(t, newPut(splitOrg, "d", 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
			cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, unrelated))
			cluster.afterOperation = func() {
				assert.False(t, cluster.registers.canRead(rowID{org: splitOrg, id: "d"}), "%v in window %d", grant, firstWindowCount+1)
				assert.True(t, cluster.registers.canRead(rowID{org: wholeOrg, id: "d"}), "a conflict without a grant hides nothing")
			}
			request := startUnlimitedBulk(cluster.newWriter())
			if isMembership(grant) {
				request.AnnounceMembership(splitOrg, 3)
			}
			lines := newLines(newPut(splitOrg, "d", 2, &pb.ACL{Version: 1}), newPut(wholeOrg, "d", 2, &pb.ACL{Version: 1}), grant)
			codes := append(writeLines(t, request, lines[:firstWindowCount]), writeLines(t, request, lines[firstWindowCount:])...)
			require.Equal(t, []string{"version_conflict", "version_conflict", "applied"}, codes)
			cluster.registers.applyOperation(t, newPut(splitOrg, "d", 2, nil))
			require.Equal(t, !isMembership(grant), cluster.registers.canRead(rowID{org: splitOrg, id: "d"}), "the refused ACL was to exclude the group")
			cluster.registers.applyOperation(t, newSetACL(splitOrg, "d", 2, testUser))
			require.True(t, cluster.registers.canRead(rowID{org: splitOrg, id: "d"}))
		}
	}
}

func TestRefusedRepetitionHidesNothingUnlessItsContentDiffers(t *testing.T) {
	const storedVersion, mistakenVersion = 8, 900
	id, storedHash := rowID{org: wholeOrg, id: "d"}, document.HashContent(nil, nil)
	for _, test := range []struct {
		version     int64
		contentHash uint64
		grantCode   string
		isReadable  bool
	}{
		{storedVersion, storedHash, "applied", true}, {mistakenVersion, storedHash, "applied", true},
		{storedVersion, storedHash + 1, "applied", false}, {mistakenVersion, storedHash + 1, "applied", false},
		{storedVersion, document.UnreadContentHash, "overloaded", false}, {mistakenVersion, document.UnreadContentHash, "overloaded", false},
		{storedVersion - 1, document.UnreadContentHash, "applied", true}, {storedVersion + 1, document.UnreadContentHash, "applied", false},
	} {
		for _, grant := range []*pb.Operation{newSetACL(wholeOrg, "d", 2, testUser), newAddition(wholeOrg, 1)} {
			cluster, completion := newSimulatedCluster(t), newPut(wholeOrg, "d", storedVersion, nil)
			completion.RepairToken = 1
			cluster.registers.applyOperation(t, newPut(wholeOrg, "d", mistakenVersion, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
			cluster.registers.applyOperation(t, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_BEGIN_CONTENT_REPAIR, Org: wholeOrg, Id: "d", StuckVersion: mistakenVersion})
			cluster.registers.applyOperation(t, completion)
			request, lines := startUnlimitedBulk(cluster.newWriter()), newLines(newPut(wholeOrg, "d", test.version, nil), newSetACL(wholeOrg, "other", 1), grant)
			request.RefuseEdits(errOverloaded)
			lines[0].Operation.Content, lines[0].ContentHash = nil, test.contentHash
			require.Equal(t, []string{"overloaded", "applied", test.grantCode}, writeLines(t, request, lines), "%+v before %v", test, grant)
			require.Equal(t, test.isReadable, cluster.registers.canRead(id), "%+v before %v", test, grant)
		}
	}
}

func TestInvalidPermissionChangeAloneWritesNothing(t *testing.T) {
	cluster := newSimulatedCluster(t)
	operations := []*pb.Operation{newSetACL(wholeOrg, "d", 2), newPut(wholeOrg, "e", 2, &pb.ACL{Version: 2}), newAddition(wholeOrg, 2)}
	for _, operation := range operations {
		operation.IsInvalid = true
	}
	writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...))
	require.Zero(t, cluster.recordCount)
}

func TestGrantAwaitsNoEditThatALaterLineHasCorrected(t *testing.T) {
	invalid, conflicting := newPut(wholeOrg, "d", 2, nil), newPut(wholeOrg, "d", 1, nil)
	invalid.IsInvalid = true
	for _, refused := range []*pb.Operation{invalid, conflicting} {
		cluster := newSimulatedCluster(t)
		cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, nil))
		refused.Content.Attributes = []byte("other")
		request := startUnlimitedBulk(cluster.newWriter())
		for _, line := range newLines(refused, newPut(wholeOrg, "d", 2, nil), newSetACL(wholeOrg, "d", 1, testUser)) {
			request.WriteLines(t.Context(), []*Line{line})
		}
		require.True(t, cluster.registers.canRead(rowID{org: wholeOrg, id: "d"}), "%v", refused)
	}
}

func TestAlternatingPutsAndMembershipsOfASplitOrgShareRecords(t *testing.T) {
	const pairCount = maxRecordOperations / 2
	cluster := newSimulatedCluster(t)
	// The documents are new, then edited, then repeated.
	for _, version := range []int64{1, 2, 2} {
		var operations []*pb.Operation
		for number := range pairCount {
			operations = append(operations, newPut(splitOrg, fmt.Sprint(number), version, &pb.ACL{Version: version, Allow: []string{"group:g"}}), newAddition(splitOrg, version))
		}
		cluster.recordCount = 0
		writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...))
		require.LessOrEqual(t, cluster.recordCount, 4)
		for number := range pairCount {
			id := rowID{org: splitOrg, id: fmt.Sprint(number)}
			require.True(t, cluster.registers.canRead(id) && cluster.registers[id].Content.Version == version, "%+v", id)
		}
	}
}

// Another sender's put would end the wait, and expose the document under the previous ACL.
func TestPutThatChangesAccessPrecedesALaterMembership(t *testing.T) {
	cluster := newSimulatedCluster(t)
	var operations []*pb.Operation
	for number := range int64(8 * maxOrderedAlternations) {
		cluster.registers.applyOperation(t, newPut(splitOrg, fmt.Sprint(number), 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
		operations = append(operations, newPut(splitOrg, fmt.Sprint(number), 2, &pb.ACL{Version: 2}), newAddition(splitOrg, number+1))
	}
	cluster.afterOperation = func() {
		for number := range cluster.registers[rowID{splitOrg, "g", testUser}].Membership.Version {
			assert.EqualValues(t, 2, cluster.registers[rowID{org: splitOrg, id: fmt.Sprint(number)}].ACL.Version)
		}
	}
	require.NotContains(t, writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...)), "unavailable")
}

package ingest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/withholding"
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

func setInvalid(operation *pb.Operation) *pb.Operation {
	operation.IsInvalid = true
	return operation
}

// newLines takes an operation with IsInvalid for an invalid line.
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
	var validLines []*Line
	for _, line := range lines {
		if operation := line.Operation; !operation.IsInvalid {
			validLines = append(validLines, line)
		} else if isMembership(operation) {
			request.AddInvalidLine(withholding.Scope{Org: operation.Org}, line.Number)
		} else {
			request.AddInvalidLine(withholding.Scope{Org: operation.Org, IsDocument: true, ID: operation.Id}, line.Number)
		}
	}
	request.WriteLines(t.Context(), validLines)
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
	cluster.known = &clustermap.Map{Partitions: []*clustermap.Partition{{ID: 1, Range: keyspace.FullRange}}, Configuration: cluster.configuration}
	cluster.actual = cluster.known
	cluster.scriptFaults(orgLagging)
	lines := newLines(newPut("lagging", "d", 1, nil), newPut(wholeOrg, "d", 1, nil), newPut("lagging", "e", 1, nil))
	require.Equal(t, []string{"overloaded", "applied", "overloaded"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
}

func TestGrantIsWithheldAfterAConflictingPut(t *testing.T) {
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
			require.Equal(t, []string{"version_conflict", "version_conflict", "withheld"}, codes)
			cluster.registers.applyOperation(t, newPut(splitOrg, "d", 2, nil))
			require.False(t, cluster.registers.canRead(rowID{org: splitOrg, id: "d"}))
			cluster.registers.applyOperation(t, grant)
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
		{storedVersion, storedHash + 1, "overloaded", false}, {mistakenVersion, storedHash + 1, "applied", false},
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

func TestWithheldLinesOnlyRevoke(t *testing.T) {
	const org, group = wholeOrg, "group:g"
	newRemoval := func(version int64) *pb.Operation {
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, Org: org, Id: "g", Principal: testUser, Version: version}
	}
	invalidPut, invalidRemoval := setInvalid(newPut(org, "d", 2, nil)), setInvalid(newRemoval(2))
	for name, test := range map[string]struct {
		invalid, later *pb.Operation
		code           string
		isReadable     bool
	}{
		"wider ACL":                   {invalidPut, newSetACL(org, "d", 3, "everyone", group), "withheld", true},
		"equal ACL":                   {invalidPut, newSetACL(org, "d", 3, group), "withheld", true},
		"narrower ACL":                {invalidPut, newSetACL(org, "d", 3), "withheld", false},
		"edit without an ACL":         {invalidPut, newPut(org, "d", 3, nil), "withheld", true},
		"put with an ACL":             {invalidPut, newPut(org, "d", 3, &pb.ACL{Version: 3, Allow: []string{group}}), "withheld", true},
		"put after an unknown ID":     {setInvalid(newPut(org, "", 2, nil)), newPut(org, "d", 3, &pb.ACL{Version: 3, Allow: []string{group}}), "withheld", true},
		"other document":              {invalidPut, newSetACL(org, "e", 3, group), "applied", true},
		"repeated membership":         {invalidPut, newAddition(org, 3), "applied", true},
		"removal":                     {invalidPut, newRemoval(3), "withheld", false},
		"delete":                      {invalidRemoval, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_DELETE, Org: org, Id: "d", Version: 3}, "applied", false},
		"put after a membership":      {invalidRemoval, newPut(org, "d", 3, &pb.ACL{Version: 3, Allow: []string{group}}), "withheld", true},
		"revoking put":                {invalidRemoval, newPut(org, "d", 3, &pb.ACL{Version: 3}), "withheld", false},
		"addition after a membership": {invalidRemoval, newAddition(org, 3), "withheld", true},
		"other organization":          {invalidRemoval, newAddition(splitOrg, 3), "applied", true},
	} {
		cluster := newSimulatedCluster(t)
		cluster.registers.applyOperation(t, newPut(org, "d", 1, &pb.ACL{Version: 1, Allow: []string{group}}))
		cluster.registers.applyOperation(t, newAddition(org, 1))
		lines := newLines(test.invalid, test.later)
		require.Equal(t, []string{"invalid_request", test.code}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines), name)
		require.Equal(t, test.isReadable, cluster.registers.canRead(rowID{org: org, id: "d"}), name)
		require.Equal(t, !test.isReadable && test.code == "withheld", lines[1].Result.Closed, name)
	}
}

func TestRequestFailsIfAWithheldLineCannotRevoke(t *testing.T) {
	for _, fault := range []recordFault{recordRefused, requestLost} {
		for _, later := range []*pb.Operation{newSetACL(wholeOrg, "d", 2), newAddition(wholeOrg, 1)} {
			cluster := newSimulatedCluster(t)
			cluster.scriptFaults(fault)
			request := startUnlimitedBulk(cluster.newWriter())
			writeLines(t, request, newLines(setInvalid(newPut(wholeOrg, "d", 2, nil)), later))
			require.True(t, apierror.HasCode(request.GetError(), apierror.Unavailable), "%v after fault %d: %v", later, fault, request.GetError())
		}
	}
}

// With 429, the Go client would repeat the edit without the ACL that was to restrict it.
func TestRefusedEditIsWithheldIfAnEarlierLineFailsAfterward(t *testing.T) {
	cluster := newSimulatedCluster(t)
	cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, &pb.ACL{Version: 1, Allow: []string{testUser}}))
	cluster.scriptFaults(editsRefused)
	lines := newLines(newPut(wholeOrg, "d", 2, nil), newSetACL(wholeOrg, "d", 1), newPut(wholeOrg, "d", 3, nil))
	require.Equal(t, []string{"overloaded", "version_conflict", "withheld"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
}

func TestGrantFollowsARefusedPutAndUpdateOfOneVersion(t *testing.T) {
	cluster, update := newSimulatedCluster(t), newPut(wholeOrg, "d", 2, nil)
	update.Kind, update.Content.Attributes = pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, []byte("redacted")
	operations := []*pb.Operation{newPut(wholeOrg, "d", 2, nil), update, newSetACL(wholeOrg, "d", 1, testUser)}
	request := startUnlimitedBulk(cluster.newWriter())
	request.RefuseEdits(errOverloaded)
	require.Equal(t, []string{"overloaded", "overloaded", "overloaded"}, writeLines(t, request, newLines(operations...)))
	require.Equal(t, []string{"applied", "version_conflict", "withheld"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...)))
}

func TestLineThatLostToAnotherSenderIsNotMarked(t *testing.T) {
	cluster := newSimulatedCluster(t)
	cluster.registers.applyOperation(t, newSetACL(wholeOrg, "d", 900))
	cluster.scriptFaults(repeatedRecordTruncated, requestLost)
	lines := newLines(newSetACL(wholeOrg, "d", 1), newSetACL(wholeOrg, "d", 2))
	require.Equal(t, []string{"superseded", "unavailable"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
	require.False(t, lines[0].IsSupersededByLaterLine)
}

// Otherwise another sender's older put could give the new member a text or an ACL that the request has replaced.
func TestEveryPutPrecedesALaterMembership(t *testing.T) {
	cluster := newSimulatedCluster(t)
	var operations []*pb.Operation
	for number := range int64(128) {
		operations = append(operations, newPut(splitOrg, fmt.Sprint(number), 2, &pb.ACL{Version: 2, Allow: []string{"group:g"}}), newAddition(splitOrg, number+1))
	}
	cluster.afterOperation = func() {
		for number := range cluster.registers[rowID{splitOrg, "g", testUser}].Membership.Version {
			stored := cluster.registers[rowID{org: splitOrg, id: fmt.Sprint(number)}]
			assert.Equal(t, []int64{2, 2}, []int64{stored.Content.Version, stored.ACL.Version})
		}
	}
	require.NotContains(t, writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(operations...)), "unavailable")
}

func TestOlderACLPassesNoACLOfARefusedPut(t *testing.T) {
	for _, older := range []*pb.Operation{newPut(wholeOrg, "d", 7, &pb.ACL{Version: 2, Allow: []string{testUser}}), newSetACL(wholeOrg, "d", 2, testUser)} {
		for variant := range 2 {
			cluster, firstWindowCount := newSimulatedCluster(t), variant
			cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 7, &pb.ACL{Version: 1}))
			cluster.afterOperation = func() {
				assert.False(t, cluster.registers.canRead(getRowID(older)), "%v in variant %d", older, variant)
			}
			request := startUnlimitedBulk(cluster.newWriter())
			request.RefuseEdits(errOverloaded)
			lines := newLines(newPut(wholeOrg, "d", 7, &pb.ACL{Version: 3}), older, newSetACL(wholeOrg, "other", 1))
			codes := append(writeLines(t, request, lines[:firstWindowCount]), writeLines(t, request, lines[firstWindowCount:])...)
			expected := []string{"overloaded", "overloaded", "applied"}
			if older.Kind == kindSetACL && firstWindowCount == 0 {
				expected[1] = "superseded"
			}
			require.Equal(t, expected, codes, "%v in variant %d", older, variant)
			require.NoError(t, request.GetError())
		}
	}
}

func TestRetriedPutPassesNoWithheldRevocation(t *testing.T) {
	put, invalid := newPut(wholeOrg, "d", 2, &pb.ACL{Version: 2, Allow: []string{testUser}}), setInvalid(newPut(wholeOrg, "d", 1, nil))
	// The importer sends the ACL of a put that an earlier request has refused.
	aclOfPut := newSetACL(wholeOrg, "d", 2, testUser)
	aclOfPut.AwaitedVersion = put.Version
	for expected, first := range map[[3]string][]*pb.Operation{
		{"overloaded", "invalid_request", "withheld"}: {put, invalid}, {"invalid_request", "withheld", "withheld"}: {invalid, aclOfPut},
	} {
		cluster := newSimulatedCluster(t)
		request := startUnlimitedBulk(cluster.newWriter())
		request.RefuseEdits(errOverloaded)
		require.Equal(t, expected[:], writeLines(t, request, newLines(append(first, newSetACL(wholeOrg, "d", 3))...)))
		require.NoError(t, request.GetError())
		cluster.registers.applyOperation(t, put)
		require.False(t, cluster.registers.canRead(getRowID(put)))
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
		require.Equal(t, []bool{epoch == 1, epoch == 1}, []bool{cluster.registers[getRowID(removal)].Membership.IsClosed(), cluster.registers[getRowID(put)].ACL.IsClosed()}, "without the epoch, it repeats the mistake")
	}
}

func (c *simulatedCluster) findRemoteID() string {
	for number := 0; ; number++ {
		if id := fmt.Sprint(number); c.known.FindPartition(keyspace.GetDocumentKey(splitOrg, id)).ID != 1 {
			return id
		}
	}
}

// The other sender's lines are older, and arrive in their order after any operation of the request.
func TestMembershipsOfASplitOrgExposeNoLateText(t *testing.T) {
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

func TestWithheldMembershipWithTheCurrentEpochCloses(t *testing.T) {
	newChange := func(isAddition bool, version int64) *pb.Operation {
		change := newAddition(wholeOrg, version)
		if !isAddition {
			change.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
		}
		return change
	}
	for variant := range 8 {
		isAddition, wasAddition, storedVersion := variant&1 != 0, variant&2 != 0, []int64{2, 4}[variant/4]
		cluster, completion, change := newSimulatedCluster(t), newChange(!isAddition, storedVersion), newChange(isAddition, 5)
		completion.RepairToken, change.Epoch = 1, 1
		cluster.registers.applyOperation(t, newChange(wasAddition, 5))
		cluster.registers.applyOperation(t, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_BEGIN_MEMBER_REPAIR, Org: wholeOrg, Id: "g", Principal: testUser, StuckVersion: 5})
		cluster.registers.applyOperation(t, completion)
		lines := newLines(setInvalid(newPut(wholeOrg, "other", 1, nil)), change)
		require.Equal(t, []string{"invalid_request", "withheld"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
		require.True(t, cluster.registers[getRowID(change)].Membership.IsClosed(), "variant %d", variant)
		require.Equal(t, []string{"applied"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(change)))
		require.False(t, cluster.registers[getRowID(change)].Membership.IsClosed(), "variant %d", variant)
	}
}

func TestGrantPassesNoRefusedUpdateWithTheVersionOfARefusedPut(t *testing.T) {
	for variant := range 4 {
		cluster, isConflict := newSimulatedCluster(t), variant&1 != 0
		grant := []*pb.Operation{newSetACL(wholeOrg, "d", 2, "group:g", testUser), newAddition(wholeOrg, 1)}[variant/2%2]
		cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
		put := newPut(wholeOrg, "d", 2, nil)
		update := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: wholeOrg, Id: "d", Version: 2, Content: &pb.Content{}}
		if isConflict {
			put.Content.Attributes = []byte("secret")
		}
		request := startUnlimitedBulk(cluster.newWriter())
		request.RefuseEdits(errOverloaded)
		require.Equal(t, []string{"overloaded", "overloaded", "overloaded"}, writeLines(t, request, newLines(put, update, grant)), "variant %d", variant)
		writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(put, update, grant))
		require.Equal(t, !isConflict, cluster.registers.canRead(getRowID(put)), "variant %d", variant)
	}
}

func TestGrantPassesNoPutAndUpdateOfOneVersionInItsRefusedEdits(t *testing.T) {
	for variant := range 4 {
		cluster := newSimulatedCluster(t)
		cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
		put := newPut(wholeOrg, "d", 2, nil)
		update := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: wholeOrg, Id: "d", Version: 2, Content: &pb.Content{}}
		awaiting := []*pb.Operation{newSetACL(wholeOrg, "d", 2, testUser), {Kind: kindAwaitText, Org: wholeOrg, Id: "d"}}[variant%2]
		awaiting.RefusedEdits = document.RefusedEdits{describeEdit(&Line{Operation: update}), describeEdit(&Line{Operation: put})}.Encode()
		request, lines, expected := startUnlimitedBulk(cluster.newWriter()), newLines(awaiting, newAddition(wholeOrg, 1)), []string{"withheld", "withheld"}
		if isRefusedByRouter := variant&2 != 0; isRefusedByRouter && awaiting.Kind == kindSetACL {
			awaiting.RefusedEdits = awaiting.RefusedEdits[:1]
			request.RefuseEdits(errOverloaded)
			lines, expected = newLines(put, awaiting), []string{"overloaded", "overloaded"}
		}
		require.Equal(t, expected, writeLines(t, request, lines), "variant %d", variant)
		require.Equal(t, awaiting.Kind == kindSetACL && len(awaiting.RefusedEdits) == 2, lines[0].Result.Closed, "variant %d", variant)
		writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(put, update, awaiting, newAddition(wholeOrg, 1)))
		require.True(t, cluster.registers.canRead(getRowID(put)), "variant %d, after the edits", variant)
	}
}

func TestGrantAwaitsTheNextVersionIfAWithheldEditReusesAStoredOne(t *testing.T) {
	newEdit := func(version int64, text, attributes string) *pb.Operation {
		edit := &pb.Operation{Kind: kindPut, Org: wholeOrg, Id: "d", Version: version, Content: &pb.Content{TextDigest: []byte(text), Attributes: []byte(attributes)}}
		if text == "" {
			edit.Kind = pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
		}
		return edit
	}
	cluster := newSimulatedCluster(t)
	cluster.registers.applyOperation(t, newEdit(5, "text", "a"))
	cluster.registers.applyOperation(t, newEdit(7, "", "b"))
	getAwaitedEdit := func(writer *Writer, edit *pb.Operation) api.AwaitedEdit {
		lines := newLines(setInvalid(newAddition(wholeOrg, 1)), edit)
		request := startUnlimitedBulk(writer)
		writeLines(t, request, lines)
		request.SetGrantAwaits(t.Context(), lines)
		return *lines[1].GrantAwaits
	}
	for edit, expected := range map[*pb.Operation]api.AwaitedEdit{
		newEdit(5, "text", "a"): {Version: 5}, newEdit(5, "redacted", "a"): {Version: 6}, newEdit(7, "text", "b"): {Version: 7}, newEdit(7, "text", "c"): {Version: 8},
		newEdit(8, "redacted", "c"): {Version: 8}, newEdit(6, "", "c"): {AwaitedAttributesVersion: 6}, newEdit(7, "", "b"): {AwaitedAttributesVersion: 7},
		newEdit(7, "", "c"): {AwaitedAttributesVersion: 8},
	} {
		require.Equal(t, expected, getAwaitedEdit(cluster.newWriter(), edit), "%v", edit)
	}
	writer := cluster.newWriter()
	writer.readContent = func(context.Context, keyspace.PartitionID, string, string, int64) (storedContent, error) {
		return storedContent{}, errUnavailable
	}
	require.Equal(t, api.AwaitedEdit{Version: 9}, getAwaitedEdit(writer, newEdit(8, "redacted", "c")), "without the stored version")
	writer.readContent = func(context.Context, keyspace.PartitionID, string, string, int64) (storedContent, error) {
		writer.readContent = cluster.readContent
		return storedContent{}, errOverloaded
	}
	require.Equal(t, api.AwaitedEdit{Version: 8}, getAwaitedEdit(writer, newEdit(8, "redacted", "c")), "after a refused read")
}

func TestRouterWithAnOutdatedMapWritesByTheRulesOfThePartition(t *testing.T) {
	cluster := newSimulatedCluster(t)
	cluster.finalizedRecordCount = 1
	cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, &pb.ACL{Version: 1, Allow: []string{testUser}}))
	acl := newSetACL(wholeOrg, "d", 2, testUser)
	acl.AwaitedVersion = 2
	require.NoError(t, cluster.newWriter().WriteSingle(t.Context(), &Line{Operation: acl}, nil).Err)
	require.False(t, cluster.registers.canRead(getRowID(acl)))
	_, err := cluster.newWriter().WriteToPartition(t.Context(), cluster.known.FindPartition(keyspace.GetOperationKey(acl)).ID, acl)
	require.NoError(t, err)
}

func TestPermissionChangesJoinTheRecordOfALargePut(t *testing.T) {
	cluster, large := newSimulatedCluster(t), newPut(wholeOrg, "d", 1, nil)
	large.Content.Text = make([]byte, 2*MaxRecordBytes)
	var operationCounts []int
	cluster.drawFault = func(request *pb.WriteRequest) recordFault {
		operationCounts = append(operationCounts, len(request.Operations))
		return noFault
	}
	wide := newSetACL(wholeOrg, "d", 2, string(make([]byte, maxTrailingBytes)))
	writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(large, newSetACL(wholeOrg, "d", 1), newAddition(wholeOrg, 1), large, wide))
	require.Equal(t, []int{3, 1, 1}, operationCounts)
}

func TestPutWithACLFollowsAFailureOfAnUnknownDocument(t *testing.T) {
	cluster := newSimulatedCluster(t)
	newReadablePut := func(org, id string, version int64) *pb.Operation {
		return newPut(org, id, version, &pb.ACL{Version: version, Allow: []string{testUser}})
	}
	cluster.registers.applyOperation(t, newReadablePut(wholeOrg, "kept", 7))
	cluster.registers.applyOperation(t, newReadablePut(wholeOrg, "revoked", 7))
	lines := newLines(setInvalid(newPut(wholeOrg, "", 1, nil)), newReadablePut(wholeOrg, "kept", 8), newPut(wholeOrg, "revoked", 8, &pb.ACL{Version: 8}), newReadablePut(splitOrg, "d", 8))
	require.Equal(t, []string{"invalid_request", "withheld", "withheld", "applied"}, writeLines(t, startUnlimitedBulk(cluster.newWriter()), lines))
	require.True(t, cluster.registers.canRead(rowID{org: wholeOrg, id: "kept"}))
	require.False(t, cluster.registers.canRead(rowID{org: wholeOrg, id: "revoked"}))
}

func TestWithheldRepetitionWithAnEpochClosesNothing(t *testing.T) {
	for variant := range 4 {
		cluster := newSimulatedCluster(t)
		cluster.registers.applyOperation(t, newPut(wholeOrg, "d", 1, &pb.ACL{Version: 1, Allow: []string{"group:g"}}))
		cluster.registers.applyOperation(t, newAddition(wholeOrg, 1))
		first := []*pb.Operation{newSetACL(wholeOrg, "d", 2, "group:g"), newAddition(wholeOrg, 2)}[variant%2]
		first.Epoch = 1
		repeated := first.CloneVT()
		if isStored := variant >= 2; isStored {
			repeated = []*pb.Operation{newSetACL(wholeOrg, "d", 3, "group:g"), newAddition(wholeOrg, 3)}[variant%2]
			repeated.Epoch = 1
			cluster.registers.applyOperation(t, repeated)
		}
		codes := writeLines(t, startUnlimitedBulk(cluster.newWriter()), newLines(first, setInvalid(newPut(wholeOrg, "d", 2, nil)), repeated))
		require.Equal(t, []string{"withheld", "duplicate"}[variant%2], codes[2], "variant %d", variant)
		require.True(t, cluster.registers.canRead(rowID{org: wholeOrg, id: "d"}), "variant %d", variant)
	}
}

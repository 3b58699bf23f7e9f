package router

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// startFencingNode fences version 2, and fails its first failureCount calls with an unknown outcome.
func startFencingNode(t *testing.T, failureCount int) (f *fixture, listAppliedVersions func() []int64) {
	const resetTimestamp = 50
	var appliedVersions []int64
	node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if failureCount--; failureCount >= 0 {
			return nil, apierror.New(apierror.Unavailable, "the leader has crashed")
		}
		reply, isFenced := acknowledgeWrite(request), false
		for i, operation := range request.Operations {
			if isFenced = isFenced || operation.Version == 2 && request.FenceTimestamp < resetTimestamp; isFenced {
				reply.Results[i] = &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_FENCED, Timestamp: resetTimestamp}
			} else {
				appliedVersions = append(appliedVersions, operation.Version)
			}
		}
		return reply, nil
	}}
	return startFixture(t, node), func() (versions []int64) {
		node.runLocked(func() { versions = appliedVersions })
		return versions
	}
}

func newDeletes(versions ...int64) (deletes []client.Operation) {
	for _, version := range versions {
		deletes = append(deletes, client.Operation{Op: client.OpDelete, Org: "o", ID: "d", Version: version})
	}
	return deletes
}

func TestFencedWriteIsRepeatedInOrder(t *testing.T) {
	f, listAppliedVersions := startFencingNode(t, 0)
	result, err := f.client.WriteBulk(t.Context(), newDeletes(1, 2, 3))
	require.NoError(t, err)
	require.Equal(t, "1:200 2:200 3:200", summarizeItems(result.Items))
	reply, _ := f.sendRequest("DELETE /v1/orgs/o/documents/d?version=2", nil)
	require.Equal(t, http.StatusOK, reply.StatusCode)
	require.Equal(t, []int64{1, 2, 3, 2}, listAppliedVersions())
}

// The unknown attempt may be the very write that the repair has discarded.
func TestFencedWriteIsNotRepeatedAfterAnUnknownAttempt(t *testing.T) {
	f, listAppliedVersions := startFencingNode(t, 1)
	result, err := f.client.WriteBulk(t.Context(), newDeletes(1, 2, 3))
	require.NoError(t, err)
	require.Equal(t, "1:200 2:503 3:503", summarizeItems(result.Items))
	require.Equal(t, []int64{1}, listAppliedVersions())
}

func TestRepeatedRecordCountsOnlyLinesThatLostToOtherWrites(t *testing.T) {
	var attemptCount int
	f := startFixture(t, &fakeNode{partitionCount: 1, onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if attemptCount++; attemptCount == 1 {
			return nil, apierror.New(apierror.Unavailable, "the leader has crashed")
		}
		// Every register has version 2.
		reply := acknowledgeWrite(request)
		for i, result := range reply.Results {
			result.Outcome = map[int64]pb.Outcome{1: pb.Outcome_OUTCOME_SUPERSEDED, 2: pb.Outcome_OUTCOME_DUPLICATE}[result.Version]
			if request.Operations[i].Kind == kindPut {
				result.AclOutcome = result.Outcome
			}
		}
		return reply, nil
	}})
	var lines []byte
	for id, versions := range map[string][]int{"ascending": {1, 2}, "descending": {2, 1}} {
		for _, version := range versions {
			lines = fmt.Appendf(lines, `{"op":"set_acl","org":"o","id":%q,"version":%d}
				{"op":"add_member","org":"o","group":%[1]q,"principal":"user:u","version":%d}`+"\n", id, version)
		}
	}
	for _, expectedCount := range []int{1, 2} {
		result, err := f.client.WriteBulkLines(t.Context(), lines)
		require.NoError(t, err)
		require.Equal(t, [2]int{expectedCount, expectedCount}, [2]int{result.SupersededACLCount, result.SupersededMembershipCount})
		var recounted client.BulkResponse
		for _, item := range result.Items {
			recounted.CountItem(client.OpSetACL, item)
		}
		require.Equal(t, 2*expectedCount, recounted.SupersededACLCount, "a client that counts the items itself")
	}
}

func TestRepairWithoutTextHasThePriorityOfAPermissionChange(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: refuseAllButPermissions})
	for _, write := range []client.Operation{
		{Op: client.OpDelete, ID: "d"}, {Op: client.OpSetACL, ID: "d"}, {Op: client.OpRemoveMember, Group: "g", Principal: "user:u"}, {Op: client.OpPut, ID: "d"},
	} {
		write.Org, write.Version = "o", 1
		_, err := f.client.RepairRegister(t.Context(), 9, write)
		require.Equal(t, write.Op == client.OpPut, err != nil, "%s: %v", write.Op, err)
	}
}

func TestRepairIntervalsSurviveTheFeed(t *testing.T) {
	expected := &pb.Repair{Count: 1, MaxVersion: 89, Intervals: []*pb.RepairInterval{{Count: 1, MinStuckVersion: 90, StuckVersion: 99, MinUnknownVersion: 7}}}
	actual, err := buildRepair("repair", formatRepair(expected))
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual), actual)
}

func TestInvalidRepairIntervalsAreRefused(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	for _, minStuckVersion := range []int{0, 4, 10} {
		body := fmt.Sprintf(`{"stuck_version":9,"min_stuck_version":%d,"write":{"op":"delete","id":"d","version":5}}`, minStuckVersion)
		f.expectProblem("POST /v1/orgs/o/repair", strings.NewReader(body), http.StatusBadRequest, "min_stuck_version")
	}
	const valid = `{"count":1,"min_stuck_version":9}`
	for intervals, expectedDetail := range map[string]string{
		`{"count":1}`: "repair.intervals.0", `{"count":1,"min_stuck_version":9,"stuck_version":8}`: "repair.intervals.0",
		`{"count":1,"min_stuck_version":9,"min_unknown_version":10}`: "min_unknown_version 10",
		`{"count":2,"min_stuck_version":9}`:                          "repair.count", strings.Repeat(valid+",", 100) + valid: "the limit is 100",
	} {
		_, err := parseLine(fmt.Appendf(nil, `{"op":"delete","org":"o","id":"d","version":5,"repair":{"count":1,"max_version":8,"intervals":[%s]}}`, intervals))
		require.ErrorContains(t, err, expectedDetail)
	}
}

package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// countAdmittedACLs admits up to maxCount records of operationCount ACLs each, and releases none.
func countAdmittedACLs(t *testing.T, l *requestLimiter, org string, operationCount, aclBytes, maxCount int) int {
	operation := &pb.Operation{Org: org, Acl: &pb.ACL{Allow: []string{strings.Repeat("x", aclBytes)}}}
	request := &pb.WriteRequest{Operations: slices.Repeat([]*pb.Operation{operation}, operationCount)}
	for count := range maxCount {
		if _, err := l.admitRecord(t.Context(), request.Operations, classifyRecord(request), estimateCost(request.Operations), 0); err != nil {
			return count
		}
	}
	return maxCount
}

func TestPermissionChangesShareTheReserveOfTheLog(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newRequestLimiter(pressure.New(vfs.Default, t.TempDir()))
		byteCount := 0
		for _, aclBytes := range []int{50 << 10, 500 << 10} {
			byteCount += aclBytes * countAdmittedACLs(t, l, "flood", 1, aclBytes, 1000)
			require.Equal(t, 1, countAdmittedACLs(t, l, "other", 1, aclBytes, 1))
		}
		require.Less(t, byteCount, 6<<20, "three quarters of the reserve")
	})
}

func TestSmallestWindowLimitsNoBatchOfPermissionChanges(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newRequestLimiter(pressure.New(vfs.Default, t.TempDir()))
		l.applyState(pressure.State{WindowBytes: 1})
		require.Equal(t, 10, countAdmittedACLs(t, l, "acme", 200, 0, 10))
	})
}

// sendEdits offers editsPerCore edits a second for 5 s, each of which holds its ticket for latency.
func sendEdits(t *testing.T, l *requestLimiter, editsPerCore int64, latency time.Duration) (admittedCount, refusedCount int64) {
	var writers sync.WaitGroup
	for start, stateTime := time.Now(), time.Now(); time.Since(start) < 5*time.Second; time.Sleep(time.Second / time.Duration(editsPerCore*l.coreCount)) {
		if !time.Now().Before(stateTime) {
			l.applyState(pressure.State{WindowBytes: 1})
			stateTime = stateTime.Add(100 * time.Millisecond)
		}
		writers.Go(func() {
			release, err := l.admitRecord(t.Context(), []*pb.Operation{{Org: "acme"}}, changelog.ClassEdit, operationCostBytes+9<<10, 0)
			if err != nil {
				atomic.AddInt64(&refusedCount, 1)
				return
			}
			atomic.AddInt64(&admittedCount, 1)
			time.Sleep(latency)
			release()
		})
	}
	writers.Wait()
	return admittedCount, refusedCount
}

func TestSlowLogRefusesAFloodOfEditsButNoOrdinaryRate(t *testing.T) {
	for editsPerCore, isFlood := range map[int64]bool{70: false, 1000: true} {
		fakeclock.RunTest(t, func(t *testing.T) {
			l := newRequestLimiter(pressure.New(vfs.Default, t.TempDir()))
			admittedCount, refusedCount := sendEdits(t, l, editsPerCore, 180*time.Millisecond)
			require.Equal(t, isFlood, refusedCount > 0, "refusedCount=%d", refusedCount)
			require.Less(t, admittedCount, 5*140*l.coreCount)
		})
	}
}

func TestStalledLogRefusesEditsOnlyBeyondTheOverflow(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		l := newRequestLimiter(pressure.New(vfs.Default, t.TempDir()))
		_, refusedCount := sendEdits(t, l, 1000, time.Millisecond)
		require.Zero(t, refusedCount)
		_, refusedCount = sendEdits(t, l, 10, time.Millisecond)
		require.Zero(t, refusedCount)
		_, refusedCount = sendEdits(t, l, 120, 1500*time.Millisecond)
		require.Zero(t, refusedCount, "an earlier flood must not disable the overflow")
		admittedCount, _ := sendEdits(t, l, 120, time.Minute)
		require.LessOrEqual(t, admittedCount, (24+192)*l.coreCount)
	})
}

func TestSearchesPaceOnlyBulkRecordsAndOnlyForAWhile(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		controller := pressure.New(vfs.NewMem(), "")
		l := newRequestLimiter(controller)
		go controller.Run(t.Context().Done(), func(pressure.State) {})
		measureAdmission := func(class changelog.Class, cost int64) time.Duration {
			controller.PaceBulkWork(t.Context(), 1<<40, 0)
			start := time.Now()
			release, err := l.admitRecord(t.Context(), []*pb.Operation{{Org: "acme"}}, class, cost, 0)
			require.NoError(t, err)
			release()
			return time.Since(start)
		}
		operations := slices.Repeat([]*pb.Operation{{Content: &pb.Content{TextBytes: 1 << 20}}}, 250)
		controller.ReportRemoteSearches(true)
		time.Sleep(150 * time.Millisecond)
		require.Less(t, len(l.truncateBulkRecord(operations)), len(operations))
		require.Greater(t, estimateCost(l.truncateBulkRecord(slices.Repeat([]*pb.Operation{{}}, 250))), int64(largeRecordBytes))
		large, acl := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_PUT, Content: &pb.Content{TextBytes: 8 << 20}}, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL}
		require.Len(t, l.truncateBulkRecord([]*pb.Operation{large, acl, acl, large, acl}), 3)
		require.Zero(t, measureAdmission(changelog.ClassUrgent, operationCostBytes))
		require.Zero(t, measureAdmission(changelog.ClassEdit, 1<<20))
		require.InDelta(t, maxPermissionPacingDelay*3/4, measureAdmission(changelog.ClassUrgent, 1<<20), float64(maxPermissionPacingDelay/4))
		require.InDelta(t, maxTextPacingDelay*3/4, measureAdmission(changelog.ClassBulk, 1<<20), float64(maxTextPacingDelay/4))

		time.Sleep(5 * time.Second)
		require.Zero(t, measureAdmission(changelog.ClassBulk, 1<<20))
		require.Len(t, l.truncateBulkRecord(operations), len(operations))
	})
}

func TestUnwrittenRepliesBoundFurtherOnes(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(2)
	put := storetest.NewPut(splitOrg, "0", 2, "", &pb.ACL{Version: 2, Allow: []string{"user:u"}})
	put.Content = document.EncodeContent([]byte(strings.Repeat(" ", 7<<20)), []byte("large"), nil)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{put}})
	n.countIndexedDocuments(r)
	server := n.newQueryServer()
	search := func(id, user string) error {
		text := map[string]string{"0": "large", "1": "ticket"}[id]
		_, err := server.Search(t.Context(), &pb.SearchRequest{PartitionId: 1, Org: splitOrg, User: user, Query: text, Limit: 1})
		return err
	}
	readDocument := func(id, user string) error {
		_, err := n.answerDocumentRead(t.Context(), r, &pb.GetDocumentRequest{Org: splitOrg, Id: id, User: user})
		return err
	}
	for _, read := range []func(id, user string) error{search, readDocument} {
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			err = read("0", "u")
		}
		require.ErrorContains(t, err, "no capacity for further large responses")
		require.NoError(t, read("1", "u"))
		require.NoError(t, read("0", "denied"), "a refusal would reveal the document")
	}
}

func TestUserWithManyGroupsIsResolvedOnlyInASlot(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r, record := n.loadParent(1), &pb.Record{}
	for i := range 1000 {
		record.Operations = append(record.Operations, storetest.NewMembership(splitOrg, fmt.Sprint(i), "user:many", 1, true))
	}
	n.applyRecord(r, record)
	// An organization gets one slot of one core.
	n.readService.readLimiter = query.NewLimiter(1, isNeverPaging)
	server := query.NewServer(query.Config{Source: n, Limiter: n.readService.readLimiter, Metrics: query.NewMetrics(nil)})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, n.readService.readLimiter.RunResolution(t.Context(), r.state.Load().catalog.GetView(splitOrg), splitOrg, "many", func() {
		for user, isRefused := range map[string]bool{"many": true, "few": false} {
			_, err := server.FetchTexts(canceled, &pb.FetchTextsRequest{
				Search: &pb.SearchRequest{Org: splitOrg, GenerationId: 1}, Partitions: []*pb.TextRead{{PartitionId: 1, User: user}},
			})
			require.Equal(t, isRefused, apierror.HasCode(err, apierror.Overloaded), "search of %s: %v", user, err)
			request := &pb.GetDocumentRequest{Org: splitOrg, Id: "0", User: user}
			read, err := r.readDocument(request)
			require.NoError(t, err)
			_, _, err = n.checkAccess(canceled, request, &read)
			require.Equal(t, isRefused, apierror.HasCode(err, apierror.Overloaded), "read of %s: %v", user, err)
		}
	}))
}

package router

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/router/feed"
	"github.com/genswitch/genswitch/internal/router/ingest"
)

func TestFeedHoldsMembershipsAfterFindingNoCut(t *testing.T) {
	for _, snapshot := range []string{"", client.NewSnapshot} {
		t.Run("snapshot="+snapshot, func(t *testing.T) { checkMembershipHold(t, snapshot) })
	}
}

// Documents change during every call. So does a group that they allow and deny, unless memberships are held.
func checkMembershipHold(t *testing.T, snapshot string) {
	m := newFeedModel(1)
	m.org, m.firstPartition = splitOrg, 2
	var holds []*pb.AppendRequest
	appendRecord := m.onAppend
	m.onAppend = func(request *pb.AppendRequest) (*pb.AppendResponse, error) {
		if request.MembershipHoldNanoseconds != 0 {
			holds = append(holds, request)
		}
		return appendRecord(request)
	}
	m.onReadChanges = func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		if len(holds) == 0 {
			m.writeDocuments(10)
		}
		return m.answerRead(request)
	}
	m.onReadRevocations = func(request *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
		return &pb.ReadRevocationsResponse{Range: getPartitionRange(request.PartitionId), HasChanged: len(holds) == 0, IsSufficient: len(holds) > 0}, nil
	}
	f := startFixture(t, &m.fakeNode)
	page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{Snapshot: snapshot})
	require.NoError(t, err)
	require.True(t, page.CaughtUp)
	m.runLocked(func() {
		require.Len(t, holds, 1)
		require.EqualValues(t, 1, holds[0].PartitionId)
		require.LessOrEqual(t, time.Duration(holds[0].MembershipHoldNanoseconds), feed.MaxMembershipHold)
	})
}

func TestRequestThatMayBeHeldLeavesTheBulkClass(t *testing.T) {
	t.Parallel()
	for _, row := range []struct {
		org                               string
		isSecondClassFull, usesBulkTicket bool
	}{{splitOrg, false, false}, {splitOrg, true, true}, {"o", false, true}} {
		limiter := admission.NewLimiter(admission.Config{Capacity: admission.Usage{RequestCount: 1, ByteCount: 1 << 20}, OrgRequestCount: 1})
		usesBulkTicket := false
		node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
			if ticket, err := limiter.Acquire(t.Context(), row.org, 0); err == nil {
				ticket.Release()
			} else {
				usesBulkTicket = true
			}
			return acknowledgeWrite(request), nil
		}}
		f := startFixture(t, node)
		if f.server.limiters[classBulk] = limiter; row.isSecondClassFull {
			f.server.limiters[classSplitMembership] = admission.NewLimiter(admission.Config{})
		}
		reply, err := f.client.WriteBulkLines(t.Context(), fmt.Appendf(nil, `{"op":"put","org":%q,"id":"d","version":1}
{"op":"add_member","org":%[1]q,"group":"agents","principal":"user:ann","version":1}`, row.org))
		require.NoError(t, err)
		require.Equal(t, "1:200 2:200", summarizeItems(reply.Items))
		node.runLocked(func() { require.Equal(t, row.usesBulkTicket, usesBulkTicket, row) })
	}
}

func TestRequestThatLeftTheBulkClassMayWaitForALeader(t *testing.T) {
	t.Parallel()
	server := startFixture(t, &fakeNode{}).server
	_, err := server.routing.WaitForMap(t.Context())
	require.NoError(t, err)
	lines := []*ingest.Line{{Operation: &pb.Operation{Kind: kindAddMember, Org: splitOrg, Id: "agents", Principal: "user:ann"}}}
	// These requests take over half of the bytes of classSplitMembership, and an eighth of those of classBulk.
	for index := range 12 {
		x := &exchange{request: &http.Request{}, org: splitOrg, class: classBulk}
		x.ticket, err = server.limiters[classBulk].Acquire(t.Context(), splitOrg, bulkExpansion*ingest.MaxRecordBytes)
		require.NoError(t, err)
		(&bulkRequest{server: server, exchange: x, bodyBytes: ingest.MaxRecordBytes}).releaseBulkTicket(lines)
		require.True(t, x.isClassHalfFree(), index)
	}
}

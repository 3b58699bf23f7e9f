package router

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

var replayedACLLine = `{"op":"set_acl","org":"o","id":"d","version":1,"allow":["user:ann"],"position":"` + replayedPosition + `"}` + "\n"

func TestRefusedGrantDoesNotFailLaterWindows(t *testing.T) {
	t.Parallel()
	body := formatBulkLine("put", 1) + replayedACLLine + strings.Repeat("1\n", maxWindowLines) + replayedACLLine + formatBulkLine("delete", 2)
	reply, err := startFixture(t, newOverloadedNode()).client.WriteBulkLines(t.Context(), []byte(body))
	require.NoError(t, err)
	require.Equal(t, http.StatusTooManyRequests, reply.Items[maxWindowLines+2].Status)
	require.Equal(t, http.StatusOK, reply.Items[maxWindowLines+3].Status)
}

func TestComparisonOfACLsContinuesAfterAPartialReply(t *testing.T) {
	t.Parallel()
	node := newOverloadedNode()
	node.onFindRevokingPuts = func(request *pb.FindRevokingPutsRequest) (*pb.FindRevokingPutsResponse, error) {
		return &pb.FindRevokingPutsResponse{Indexes: []uint32{0}, RemainingCount: uint32(max(len(request.Puts)-2, 0))}, nil
	}
	reply, err := startFixture(t, node).client.WriteBulkLines(t.Context(), []byte(formatBulkLine("put", 1)+strings.Repeat(replayedACLLine, 3)))
	require.NoError(t, err)
	require.Equal(t, "1:429 2:200 3:429 4:200", summarizeItems(reply.Items))
}

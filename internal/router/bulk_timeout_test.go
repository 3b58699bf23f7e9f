package router

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestBulkRequestRefusesItsLinesAfterItsTimeout(t *testing.T) {
	for bodyBytes, expectedStatus := range map[int]int{1 << 10: http.StatusTooManyRequests, maxBulkBodyBytes: http.StatusOK} {
		isWritten := false
		node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
			isWritten = true
			return acknowledgeWrite(request), nil
		}}
		s, item := startFixture(t, node).server, &bulkItem{operation: &pb.Operation{Kind: kindDelete, Org: "o", Id: "d", Version: 1}}
		s.writeItems(withBulkDeadline(t.Context(), time.Now().Add(-minBulkTimeout-time.Second), bodyBytes), s.getMap(), []*bulkItem{item})
		require.Equal(t, expectedStatus, item.Status)
		node.runLocked(func() { require.Equal(t, expectedStatus == http.StatusOK, isWritten) })
	}
}

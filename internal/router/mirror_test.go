package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestMirrorRepeatsFewQueriesOnReadyStandby(t *testing.T) {
	var mirrored []*fakeSearch
	node := &fakeNode{onSearch: func(request *fakeSearch) (*pb.SearchResponse, error) {
		if request.GenerationName != "" {
			mirrored = append(mirrored, request)
		}
		return &pb.SearchResponse{Range: getPartitionRange(request.PartitionId), GenerationId: 1, GenerationName: "g1"}, nil
	}}
	f := startFixture(t, node, &pb.Generation{Id: 1, Name: "g1", Ready: true}, &pb.Generation{Id: 2, Name: "g2", Ready: true}, &pb.Generation{Id: 3, Name: "building"})
	start := time.Now()
	for mirroredCount := 0; mirroredCount < 3; node.runLocked(func() { mirroredCount = len(mirrored) }) {
		if time.Since(start) > time.Minute {
			t.Fatalf("%d queries were mirrored, expected 3", mirroredCount)
		}
		_, err := f.client.Search(t.Context(), "small", client.SearchRequest{Query: "vpn", User: "u", Limit: 1000})
		require.NoError(t, err)
	}
	node.runLocked(func() {
		if limit := 1 + mirroredPerSecond*time.Since(start).Seconds(); float64(len(mirrored)) > limit {
			t.Errorf("%d queries were mirrored, expected at most %.1f", len(mirrored), limit)
		}
		for _, request := range mirrored {
			if request.GenerationName != "g2" || request.Query != "vpn" || request.Limit != defaultSearchLimit {
				t.Errorf("mirrored request is %v", request)
			}
		}
	})
}

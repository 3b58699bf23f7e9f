package router

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const explainTarget = "POST /v1/orgs/o/documents/d/explain"

// startExplainFixture answers the first request from generation 2, and later ones from generation 3.
// It also returns a map that the router lacks, in which 2 is dropped.
func startExplainFixture(t *testing.T) (*fixture, *pb.ClusterMap) {
	id, name := uint64(2), "g2"
	f := startFixture(t, &fakeNode{
		partitionCount: 1,
		onRead:         func(*pb.PartitionRead) uint64 { return 1 },
		onGetDocument: func(*pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
			return &pb.GetDocumentResponse{Document: &pb.Operation{Content: document.EncodeContent(nil, nil, nil)}}, nil
		},
		onStatistics: func(*fakeSearch) (*pb.PartitionStatistics, error) {
			reply := &pb.PartitionStatistics{Range: getRangeAmong(1, 1), GenerationId: id, GenerationName: name, Principals: &pb.Principals{}}
			id, name = 3, "g3"
			return reply, nil
		},
	})
	next := f.server.watcher.GetMap().Encoded.CloneVT()
	next.Version, next.Configuration.LastGenerationId, next.Configuration.Route.ActiveGenerationId = 2, 3, 3
	next.Configuration.Generations = []*pb.Generation{{Id: 3, Name: "g3", Scheme: []byte(analysis.BenchmarkSchemeJSON)}}
	return f, next
}

func TestExplainDuringDropAnswersLikeSearch(t *testing.T) {
	for body, expected := range map[string]string{
		`{"query":"","user":"u","generation":"g2"}`: `"code":"generation_not_ready"`,
		`{"query":"","user":"u"}`:                   `"generation":"g3"`,
	} {
		f, next := startExplainFixture(t)
		require.NoError(t, f.server.watcher.OfferMap(next))
		_, text := f.sendRequest(explainTarget, strings.NewReader(body))
		require.Contains(t, text, expected)
	}
}

func TestExplainWaitsForMapWithItsGeneration(t *testing.T) {
	f, next := startExplainFixture(t)
	// The response must be the same if the map arrives before the request.
	defer time.AfterFunc(100*time.Millisecond, func() { _ = f.server.watcher.OfferMap(next) }).Stop()
	reply, text := f.sendRequest(explainTarget, strings.NewReader(`{"query":"","user":"u"}`))
	require.Equal(t, http.StatusOK, reply.StatusCode, text)
}

// An attempt that has lost to another can encode its request after FetchStatistics has returned, while handleExplain modifies
// the query. That would make the encoder panic. A retry shows which memory the attempts read, without that timing.
func TestAttemptsForStatisticsDoNotReadTheCallersQuery(t *testing.T) {
	query := &pb.SearchRequest{Org: "o", User: "u", Query: "original"}
	var received []string
	node := &fakeNode{partitionCount: 1, onRead: func(*pb.PartitionRead) uint64 { return 1 }}
	node.onStatistics = func(request *fakeSearch) (*pb.PartitionStatistics, error) {
		if received = append(received, request.Query); len(received) == 1 {
			query.Query = "modified"
			return nil, apierror.New(apierror.ReplicaNotReady, "the first attempt fails")
		}
		return &pb.PartitionStatistics{Range: getRangeAmong(1, 1), GenerationId: 1, Principals: &pb.Principals{}}, nil
	}
	f := startFixture(t, node, &pb.Generation{Id: 1, Name: "g1", Scheme: []byte(analysis.BenchmarkSchemeJSON)})
	_, _, err := f.server.searcher.FetchStatistics(t.Context(), query)
	require.NoError(t, err)
	node.runLocked(func() { require.Equal(t, []string{"original", "original"}, received) })
}

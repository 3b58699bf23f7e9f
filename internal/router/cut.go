package router

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/cluster/cut"
)

// maxCutBodyBytes has room for the cursors of an organization with thousands of partitions.
const maxCutBodyBytes = 4 << 20

// newCutHandler returns the handler of an endpoint with the parameter org, for which accessFeed authorizes it, and an optional Body.
func newCutHandler[Body any](handle func(context.Context, cut.Exporter, string, Body) (response, error)) func(*server, context.Context, *exchange) (response, error) {
	return func(s *server, ctx context.Context, x *exchange) (response, error) {
		var body Body
		org, err := x.getQueryIdentifier("org")
		if err := cmp.Or(err, decodeOptionalJSON(x.body, &body)); err != nil {
			return response{}, err
		}
		return handle(ctx, newExporter(s), org, body)
	}
}

func newExporter(s *server) cut.Exporter {
	cluster := s.getFeedCluster()
	return cut.Exporter{Coordinator: cut.Coordinator{Cluster: cluster}, ReadPartition: cluster.ReadPartition}
}

func handleBeginCut(ctx context.Context, exporter cut.Exporter, org string, body api.BeginCutRequest) (response, error) {
	result, err := exporter.BeginCut(ctx, org, body.After)
	return response{body: result}, err
}

func handleAdvanceCut(ctx context.Context, exporter cut.Exporter, org string, body api.AdvanceCutRequest) (response, error) {
	result, err := exporter.AdvanceSection(ctx, org, body)
	return response{body: &result}, err
}

func handleSealCut(ctx context.Context, exporter cut.Exporter, org string, body api.CutSection) (response, error) {
	return response{status: http.StatusNoContent}, exporter.SealSection(ctx, org, body)
}

func handleReadCutPage(s *server, ctx context.Context, x *exchange) (response, error) {
	org, err := x.getQueryIdentifier("org")
	requestedBytes, sizeErr := x.getQueryPositiveInteger("max_bytes")
	if err := cmp.Or(err, sizeErr); err != nil {
		return response{}, err
	}
	maxBytes := api.MaxCutPageBytes
	if requestedBytes != nil {
		maxBytes = int(min(max(*requestedBytes, api.MinCutPageBytes), api.MaxCutPageBytes))
	}
	page, err := newExporter(s).ReadPage(ctx, org, x.query.Get("cursor"), maxBytes, x.ticket.ReserveBytes)
	if err != nil {
		return response{}, err
	}
	return response{body: encodeCutPage(page), isStreamed: true}, nil
}

// encodeCutPage avoids an encoder, which would parse each line again. A cursor needs no escapes.
func encodeCutPage(page *api.CutPage) *net.Buffers {
	encoded := net.Buffers{[]byte(`{"lines":[`)}
	for index, line := range page.Lines {
		if index > 0 {
			encoded = append(encoded, []byte(","))
		}
		encoded = append(encoded, line)
	}
	return new(append(encoded, fmt.Appendf(nil, `],"next":"%s","done":%t,"expired":%t}`, page.Next, page.Done, page.Expired)))
}

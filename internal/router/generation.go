package router

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// tokenExpansion estimates the memory of the tokens of one byte of text, at worst.
const tokenExpansion = 40

// The variants and the terms of a text, which tokenExpansion leaves out, take these bytes each, and at most maxVariantBytes.
const bytesPerVariant, bytesPerTerm, maxVariantBytes = 48, 100, 384 << 20

type progressJSON struct {
	api.Progress
	ETASeconds *float64 `json:"eta_seconds"`
}

type generationJSON struct {
	api.Generation
	Progress progressJSON `json:"progress"`
}

func formatGeneration(info *pb.GenerationInfo) *generationJSON {
	formatted := &generationJSON{Generation: api.Generation{
		ID: info.GetId(), Name: info.GetName(), Scheme: info.GetScheme(), State: info.GetState(), Paused: info.GetPaused(),
		SnapshotPosition: info.GetSnapshotPosition(), LagSeconds: info.GetLagSeconds(), DiskBytes: info.GetDiskBytes(),
	}}
	for _, late := range info.GetLateReplicas() {
		formatted.LateReplicas = append(formatted.LateReplicas, api.LateReplicas{Address: late.Address, Partitions: late.PartitionIds})
	}
	if p := info.GetProgress(); p != nil {
		formatted.Progress = progressJSON{ETASeconds: p.EtaSeconds, Progress: api.Progress{
			DocumentsDone: p.DocumentsDone, DocumentsTotal: p.DocumentsTotal, BytesDone: p.BytesDone, BytesTotal: p.BytesTotal, BytesShared: p.BytesShared,
		}}
	}
	return formatted
}

// callControl sends request to the leader of the control group. method is a method expression of
// pb.ControlClient.
func callControl[Request, Reply any](ctx context.Context, s *server,
	method func(pb.ControlClient, context.Context, *Request, ...grpc.CallOption) (*Reply, error), request *Request,
) (*Reply, error) {
	if _, err := s.routing.WaitForMap(ctx); err != nil {
		return nil, err
	}
	return dispatch.CallControl(ctx, s.dispatcher, func(ctx context.Context, client pb.ControlClient) (*Reply, error) {
		return method(client, ctx, request)
	})
}

// maxSchemeBodyBytes holds the largest valid scheme with all its defaults, also if it is indented.
const maxSchemeBodyBytes = 1 << 20

func parseScheme(data []byte) (*analysis.Scheme, error) {
	switch {
	case len(data) == 0 || jsontext.Value(data).Kind() == 'n':
		return nil, newInvalidError("scheme is required")
	case len(data) > maxSchemeBodyBytes:
		return nil, apierror.New(apierror.TooLarge, "scheme has %d bytes, the limit is %d", len(data), maxSchemeBodyBytes)
	}
	scheme, err := analysis.ParseScheme(data)
	if errors.Is(err, analysis.ErrSchemeTooLarge) {
		return nil, apierror.New(apierror.TooLarge, "%v", err)
	} else if err != nil {
		return nil, newInvalidError("%v", err)
	}
	return scheme, nil
}

func (s *server) handleCreateGeneration(ctx context.Context, x *exchange) (response, error) {
	var body api.CreateGenerationRequest
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if err := identifier.Validate("name", body.Name); err != nil {
		return response{}, err
	}
	scheme, err := parseScheme(body.Scheme)
	if err != nil {
		return response{}, err
	}
	x.auditFields = []any{"generation", body.Name}
	request := &pb.CreateGenerationRequest{Name: body.Name, Scheme: scheme.EncodeJSON(), Paused: body.Paused, IsFull: body.Full}
	reply, err := callCommand(ctx, s, x, pb.ControlClient.CreateGeneration, request, &request.Identity)
	result := response{body: formatGeneration(reply.GetGeneration())}
	if reply.GetCreated() {
		result.status = http.StatusCreated
	}
	return result, err
}

func (s *server) handleListGenerations(ctx context.Context, _ *exchange) (response, error) {
	reply, err := callControl(ctx, s, pb.ControlClient.ListGenerations, &pb.ListGenerationsRequest{})
	var generations []*generationJSON
	for _, info := range reply.GetGenerations() {
		generations = append(generations, formatGeneration(info))
	}
	return response{body: map[string]any{"generations": generations}}, err
}

func (s *server) handleGetGeneration(ctx context.Context, x *exchange) (response, error) {
	request := &pb.GetGenerationRequest{Name: x.name}
	if x.query.Has("cutover_sequence") {
		sequence, err := parseSequence("cutover_sequence", x.query.Get("cutover_sequence"))
		if err != nil {
			return response{}, err
		}
		request.CutoverSequence = &sequence
	}
	info, err := callControl(ctx, s, pb.ControlClient.GetGeneration, request)
	if err == nil && request.CutoverSequence != nil {
		x.setSequence(info.CutoverSequence)
	}
	return response{body: formatGeneration(info)}, err
}

func (s *server) handlePauseGeneration(ctx context.Context, x *exchange) (response, error) {
	return s.setGenerationPaused(ctx, x, true)
}

func (s *server) handleResumeGeneration(ctx context.Context, x *exchange) (response, error) {
	return s.setGenerationPaused(ctx, x, false)
}

func (s *server) setGenerationPaused(ctx context.Context, x *exchange, paused bool) (response, error) {
	ifID, err := x.getQueryPositiveInteger("if_id")
	if err != nil {
		return response{}, err
	}
	request := &pb.SetGenerationPausedRequest{Name: x.name, Paused: paused, IfId: getValue(ifID)}
	info, err := callCommand(ctx, s, x, pb.ControlClient.SetGenerationPaused, request, &request.Identity)
	return response{body: formatGeneration(info)}, err
}

func (s *server) handleDropGeneration(ctx context.Context, x *exchange) (response, error) {
	force, forceErr := x.getQueryBoolean("force")
	ifID, idErr := x.getQueryPositiveInteger("if_id")
	ifEpoch, epochErr := x.getQueryPositiveInteger("if_epoch")
	if err := cmp.Or(forceErr, idErr, epochErr); err != nil {
		return response{}, err
	}
	request := &pb.DropGenerationRequest{Name: x.name, Force: force, IfId: getValue(ifID), IfEpoch: ifEpoch}
	_, err := callCommand(ctx, s, x, pb.ControlClient.DropGeneration, request, &request.Identity)
	return response{status: http.StatusNoContent}, err
}

type analyzeRequestJSON struct {
	api.AnalyzeRequest
	Text        *string              `json:"text"`
	ContentType document.ContentType `json:"content_type"`
}

type analyzeResponseJSON struct {
	Tokens tokenSequence    `json:"tokens"`
	Chunks []analysis.Chunk `json:"chunks"`
}

// tokenSequence is encoded as an array, one token at a time.
type tokenSequence iter.Seq[analysis.Token]

func (s tokenSequence) MarshalJSONTo(encoder *jsontext.Encoder) error {
	if err := encoder.WriteToken(jsontext.BeginArray); err != nil {
		return err
	}
	var token analysis.Token
	for token = range s {
		if err := json.MarshalEncode(encoder, &token); err != nil {
			return err
		}
	}
	return encoder.WriteToken(jsontext.EndArray)
}

func (s *server) handleAnalyze(_ context.Context, x *exchange) (response, error) {
	var body analyzeRequestJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	scheme, err := parseScheme(body.Scheme)
	if err != nil {
		return response{}, err
	}
	if body.Text == nil {
		return response{}, newInvalidError("text is required")
	}
	text := []byte(*body.Text)
	if len(text) > document.MaxTextBytes {
		return response{}, apierror.New(apierror.TooLarge, "text has %d bytes, the limit is %d (8 MiB)", len(text), document.MaxTextBytes)
	}
	if err := x.ticket.ReserveBytes(tokenExpansion * int64(len(text))); err != nil {
		return response{}, err
	}
	analyzer, field := analysis.NewAnalyzer(scheme.ResolveOrg(body.Org)), &analysis.Field{Chunks: []analysis.Chunk{}}
	var reservedBytes int64
	err = analyzer.AnalyzeChecked(text, body.ContentType, field, func(_, variantCount, termCount int) error {
		addedBytes := int64(bytesPerVariant*variantCount+bytesPerTerm*termCount) - reservedBytes
		if reservedBytes += max(addedBytes, 0); reservedBytes > maxVariantBytes {
			return apierror.New(apierror.TooLarge, "the variants and terms of text need over %d MiB; analyze a part of it", maxVariantBytes>>20)
		}
		return x.ticket.ReserveBytes(max(addedBytes, 0))
	})
	if err != nil {
		return response{}, err
	}
	return response{body: &analyzeResponseJSON{tokenSequence(analyzer.IterateTokens(field)), field.Chunks}, isStreamed: true}, nil
}

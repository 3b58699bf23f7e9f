package router

import (
	"context"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/engine/fieldindex"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Indexing a text takes up to indexExpansion times its size, and its first section up to sectionExpansion times, within maxSectionBytes.
const indexExpansion, sectionExpansion, maxSectionBytes = 40, 200, 48 << 20

type explainRequestJSON struct {
	api.ExplainRequest
	Query      *string `json:"query"`
	Operator   *string `json:"operator"`
	Generation *string `json:"generation"`
}

func formatFieldExplanation(field search.FieldExplanation) api.FieldExplanation {
	formatted := api.FieldExplanation{
		Score: field.Score, Boost: field.Boost, Length: field.Length, AverageLength: field.AverageLength, UnitCount: field.UnitCount,
	}
	for _, term := range field.Terms {
		formatted.Terms = append(formatted.Terms, api.TermExplanation(term))
	}
	return formatted
}

func formatFieldMatches(matches []search.FieldMatch) (formatted []api.FieldMatch) {
	for _, match := range matches {
		formatted = append(formatted, api.FieldMatch(match))
	}
	return formatted
}

// handleExplain scores the stored text with the statistics that a search would use.
func (s *server) handleExplain(ctx context.Context, x *exchange) (response, error) {
	var body explainRequestJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	query, err := buildSearch(x.org, &searchRequestJSON{
		SearchRequest: api.SearchRequest{User: body.User, Syntax: body.Syntax, Typos: body.Typos, TimeZone: body.TimeZone}, Query: body.Query, Operator: body.Operator, Generation: body.Generation,
	})
	if err != nil {
		return response{}, err
	}
	put, err := s.readVisibleDocument(ctx, x, query.User)
	if err != nil {
		return response{}, err
	}
	text := segment.Document{ID: x.id, Title: []byte(getValue(put.Title)), Body: []byte(getValue(put.Body)), ContentType: put.ContentType}
	textBytes := int64(len(text.Title) + len(text.Body))
	if text.Sections, err = put.Sections.GetTexts(); err != nil {
		return response{}, err
	}
	for _, section := range text.Sections {
		textBytes += int64(len(section.Text))
	}
	if err := x.ticket.ReserveBytes(indexExpansion*textBytes + min(sectionExpansion*textBytes, maxSectionBytes)); err != nil {
		return response{}, err
	}
	reply, scheme, err := s.searcher.FetchStatistics(ctx, query)
	if err != nil {
		return response{}, err
	}
	query.Statistics = reply.Statistics
	recency := attribute.FindUnixTime(getValue(put.Attributes), scheme.Scorer.Recency.Attribute)
	parsed := parser.ParseRequest(scheme, query, parser.Environment{})
	now, err := attribute.GetFilterTime(query)
	if err != nil {
		return response{}, err
	}
	fields := fieldindex.NewDocumentMatcher(parsed, getValue(put.Attributes))
	conditions, err := parsed.ParseFilter(nil, now, fields.NewValueFinder(ctx))
	if err != nil {
		return response{}, err
	}
	overlay, err := fields.FindMatches(ctx, parsed.Plan)
	if err != nil {
		return response{}, err
	}
	explanation, err := search.Explain(ctx, parsed.Plan, text, recency, overlay, search.DecodeStatistics(reply.Statistics))
	if err != nil {
		return response{}, err
	}
	if !conditions.MatchesEncoded(getValue(put.Attributes)) {
		explanation.Matches, explanation.MatchesID, explanation.Score, explanation.Factor = false, false, 0, 1
	}
	return response{body: &api.Explanation{
		Generation: reply.GenerationName, Stale: reply.Stale, ID: x.id, Version: int64(put.Version), Scorer: scheme.Scorer.Type,
		Matches: explanation.Matches, Score: explanation.Score, Factor: explanation.Factor, MatchesID: explanation.MatchesID,
		Title: formatFieldExplanation(explanation.Title), Chunk: formatFieldExplanation(explanation.Chunk),
		ChunkIndex: explanation.ChunkIndex, ChunkCount: explanation.ChunkCount,
		ChunkStart: int(explanation.ChunkStart), ChunkEnd: int(explanation.ChunkEnd), ChunkSection: explanation.ChunkSection,
		Fields: formatFieldMatches(explanation.Fields),
	}}, nil
}

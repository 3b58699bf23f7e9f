package router

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// A document's query has this much of its title, and of the text of its body and its readable sections.
	similarTitleBytes, similarBodyBytes = 256, 1024
)

type similarRequestJSON struct {
	api.SimilarRequest
	Limit  *int64         `json:"limit"`
	Filter jsontext.Value `json:"filter"`
}

func truncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}

// extractTextPrefix returns up to similarBodyBytes of the visible text of source.
func extractTextPrefix(source []byte, contentType document.ContentType) []byte {
	if contentType != document.PlainText {
		var visible analysis.VisibleText
		visible.ExtractPrefix(source, contentType, -1, similarBodyBytes)
		source = visible.Text
	}
	return source[:min(len(source), similarBodyBytes)]
}

// handleSimilar searches for the start of a document that the user may read, and omits that document from the hits.
func handleSimilar(s *server, ctx context.Context, x *exchange) (response, error) {
	var body similarRequestJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	user, err := x.authorizeUser(body.User)
	if err != nil {
		return response{}, err
	}
	query, err := buildSearch(x.org, &searchRequestJSON{
		SearchRequest: api.SearchRequest{User: user, Syntax: api.SyntaxPlain, Attributes: body.Attributes, TimeZone: body.TimeZone},
		Query:         new(""), Limit: body.Limit, Snippets: body.Snippets, Filter: body.Filter,
	})
	if err != nil {
		return response{}, err
	}
	put, err := s.readVisibleDocument(ctx, x, user)
	if err := cmp.Or(x.authorizeAttributes(query), err); err != nil {
		return response{}, err
	}
	sections, err := put.Sections.GetTexts()
	if err != nil {
		return response{}, err
	}
	text := extractTextPrefix([]byte(getValue(put.Body)), put.ContentType)
	for _, section := range sections {
		text = slices.Concat(text, []byte("\n"), extractTextPrefix(section.Text, put.ContentType))
	}
	query.Query = truncateText(string(getValue(put.Title)), similarTitleBytes) + "\n" + truncateText(string(text), similarBodyBytes)
	limit := int(query.Limit)
	query.IsPlain, query.Limit, query.AttributeScope = true, query.Limit+1, x.claims.Attributes
	reply, _, err := runTracedSearch(ctx, s, x, query)
	if err != nil {
		return response{}, err
	}
	result, err := formatSearchReply(s, x, query, reply)
	if err != nil {
		return response{}, err
	}
	result.Hits = slices.DeleteFunc(result.Hits, func(hit hitJSON) bool { return hit.ID == x.id })
	result.Hits = result.Hits[:min(len(result.Hits), limit)]
	return response{body: result}, nil
}

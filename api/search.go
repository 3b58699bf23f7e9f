package api

import (
	"bytes"
	"encoding/json"
)

// The values of SearchRequest.Operator.
const (
	OperatorAnd = "and"
	OperatorOr  = "or"
)

// The values of SearchRequest.Syntax.
const (
	SyntaxOperators = "operators"
	// SyntaxPlain takes the query as words, as for pasted text.
	SyntaxPlain = "plain"
)

// The values of SearchRequest.Typos.
const (
	TyposOff = "off"
	// TyposAuto also finds the words that are one or two edits from a rare word of the query.
	TyposAuto = "auto"
)

// Range is a value of SearchRequest.Filter. Its bounds are all numbers or all strings.
type Range struct {
	GT  any `json:"gt,omitempty"`
	GTE any `json:"gte,omitempty"`
	LT  any `json:"lt,omitempty"`
	LTE any `json:"lte,omitempty"`
}

// Condition is a value of SearchRequest.Filter. Every field that is set must hold.
type Condition struct {
	Range
	// All lists values that an array attribute must all have.
	All []any `json:"all,omitzero"`
	// Exists is whether the attribute has a value other than null or an empty array.
	Exists *bool `json:"exists,omitempty"`
	// Not is a filter value, without a Not of its own, that must not hold. An absent attribute equals nothing.
	Not any `json:"not,omitzero"`
}

// SearchRequest is a query on behalf of one user. Query and User are required.
type SearchRequest struct {
	Query string `json:"query"`
	// User is the ID without "user:". It may be empty if the token is bound to a user.
	User string `json:"user,omitempty"`
	// Syntax defaults to SyntaxOperators.
	Syntax string `json:"syntax,omitempty"`
	// Operator defaults to OperatorAnd, and with SyntaxPlain to OperatorOr.
	Operator string `json:"operator,omitempty"`
	// Typos defaults to TyposOff.
	Typos string `json:"typos,omitempty"`
	// Passages is the number of Hit.Passages, up to 20.
	Passages int `json:"passages,omitempty"`
	// Limit defaults to 10.
	Limit int `json:"limit,omitempty"`
	// Snippets defaults to true.
	Snippets *bool `json:"snippets,omitempty"`
	// Filter maps attribute names to a scalar (equals), a slice (any of), a Range or a Condition.
	// "or" and "and" map to slices of filters.
	// As in Attributes, a []byte, and so a []uint8, is one base64 string.
	Filter map[string]any `json:"filter,omitzero"`
	// TimeZone is that of now/d, of bounds without an offset and of range facets: a name such as Europe/Berlin, or an offset
	// such as -05:00. It defaults to UTC.
	TimeZone string `json:"time_zone,omitempty"`
	// Cursor is the NextCursor of the previous page of the same query.
	Cursor string `json:"cursor,omitempty"`
	// Generation defaults to the organization's active one.
	Generation string `json:"generation,omitempty"`
	// Sort replaces the order by score.
	Sort *Sort `json:"sort,omitempty"`
	// Total requests SearchResponse.Total.
	Total bool `json:"total,omitempty"`
	// TotalLimit stops counting beyond this many matches, which costs far less in a large organization. It implies Total.
	TotalLimit int `json:"total_limit,omitempty"`
	// MinMatchingWords is the number of words that a match of OperatorOr must contain.
	MinMatchingWords int `json:"min_matching_words,omitempty"`
	// TitleHighlights requests Hit.TitleHighlights.
	TitleHighlights bool `json:"title_highlights,omitempty"`
	// Attributes names the attributes that each hit carries.
	Attributes []string `json:"attributes,omitempty"`
	// Facets names the attributes whose values are counted over all readable matches. It implies Total.
	Facets []string `json:"facets,omitempty"`
	// FacetLimit is the number of values of each facet, and defaults to 20.
	FacetLimit int `json:"facet_limit,omitempty"`
	// FacetSample lets the facets and the total be estimated from a random sample of more than this many matches.
	FacetSample int `json:"facet_sample,omitempty"`
	// RangeFacets maps attribute names to the ranges in which all readable matches are counted. It implies Total.
	RangeFacets map[string]RangeFacet `json:"range_facets,omitzero"`
	// GroupBy names an attribute. All pages together then have only the first hit for each of its values, and Total counts those hits.
	GroupBy string `json:"group_by,omitempty"`
	// Profile requests SearchResponse.Profile. It needs the admin role for all organizations.
	Profile bool `json:"profile,omitempty"`
}

// The values of Sort.Order.
const (
	OrderAscending  = "asc"
	OrderDescending = "desc"
)

// Sort orders hits by an attribute and then by ID. Documents without the attribute come last.
type Sort struct {
	Attribute string `json:"attribute"`
	// Order defaults to OrderAscending.
	Order string `json:"order,omitempty"`
	// Then orders the hits that Attribute leaves tied. It can have no Then of its own.
	Then *Sort `json:"then,omitempty"`
}

// Hit is one matching document.
type Hit struct {
	ID      string  `json:"id"`
	Version int64   `json:"version"`
	Score   float64 `json:"score"`
	Title   string  `json:"title"`
	Snippet string  `json:"snippet,omitempty"`
	// SnippetSection names the section that Snippet is from. It is empty for the body.
	SnippetSection string `json:"snippet_section,omitempty"`
	// Highlights are byte ranges in Snippet, with exclusive ends.
	Highlights [][2]int `json:"highlights,omitzero"`
	// Passages are the best chunks of the body and of the readable sections, by descending score.
	Passages []Passage `json:"passages,omitzero"`
	// TitleHighlights are byte ranges in Title.
	TitleHighlights [][2]int `json:"title_highlights,omitzero"`
	// Attributes holds those of SearchRequest.Attributes that the document has.
	Attributes Attributes `json:"attributes,omitzero"`
}

// Passage is a whole chunk of a body or of a section.
type Passage struct {
	// Section is empty for the body.
	Section string `json:"section,omitempty"`
	// Text has no markup.
	Text string `json:"text"`
	// Start and End are byte offsets in the body or in Section, and End is exclusive.
	Start int     `json:"start"`
	End   int     `json:"end"`
	Score float64 `json:"score"`
}

// Facet counts the matches that have each value of an attribute.
type Facet struct {
	// DistinctCount includes the values beyond SearchRequest.FacetLimit.
	DistinctCount int `json:"distinct_count"`
	// Values is ordered by descending count, and then by value.
	Values []FacetValue `json:"values"`
}

// FacetValue is a string, a number or a boolean, and the number of matches that have it.
type FacetValue struct {
	Value any   `json:"value"`
	Count int64 `json:"count"`
}

// UnmarshalJSON decodes a number as Attributes does, so that no integer is rounded.
func (v *FacetValue) UnmarshalJSON(data []byte) error {
	type fields FacetValue
	return decodeWithNumbers(data, (*fields)(v))
}

func decodeWithNumbers(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode(target)
}

// SearchResponse is a page of hits, all from one generation.
type SearchResponse struct {
	Generation string `json:"generation"`
	// Stale means that recently written documents may be missing.
	Stale bool `json:"stale"`
	// CorrectedQuery is set on the first page if TyposAuto has found a likelier spelling.
	CorrectedQuery string `json:"corrected_query,omitempty"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
	// Total, if it was requested, counts the readable matches that pass the filter, on all pages.
	Total *int64 `json:"total,omitempty"`
	Hits  []Hit  `json:"hits"`
	// Facets has an entry for each of SearchRequest.Facets.
	Facets map[string]Facet `json:"facets,omitzero"`
	// RangeFacets has an entry for each of SearchRequest.RangeFacets.
	RangeFacets map[string][]RangeCount `json:"range_facets,omitzero"`
	// TotalIsEstimate means that Total is from a sample: that of SearchRequest.FacetSample, or of the many groups of a split organization.
	TotalIsEstimate bool `json:"total_is_estimate,omitzero"`
	// TotalIsLowerBound means that Total is SearchRequest.TotalLimit, and more documents match.
	TotalIsLowerBound bool `json:"total_is_lower_bound,omitzero"`
	// FacetsAreEstimates means that Facets and RangeFacets are from a sample, and may lack rare values.
	FacetsAreEstimates bool `json:"facets_are_estimates,omitzero"`
	// Profile is set if it was requested.
	Profile *SearchProfile `json:"profile,omitzero"`
}

// SimilarRequest asks for the documents that resemble one. Its fields are those of SearchRequest.
type SimilarRequest struct {
	User       string         `json:"user,omitempty"`
	Limit      int            `json:"limit,omitempty"`
	Snippets   *bool          `json:"snippets,omitempty"`
	Filter     map[string]any `json:"filter,omitzero"`
	Attributes []string       `json:"attributes,omitempty"`
	TimeZone   string         `json:"time_zone,omitempty"`
}

// RepeatedHeader, with the value "true", marks a search as a hedge or a retry. The router then does not retry it on another
// replica after a refusal, so the repetitions of clients and routers do not multiply.
const RepeatedHeader = "Genswitch-Repeated"

package api

// The values of SearchRequest.Operator.
const (
	OperatorAnd = "and"
	OperatorOr  = "or"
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
	// Operator defaults to OperatorAnd.
	Operator string `json:"operator,omitempty"`
	// Limit defaults to 10.
	Limit int `json:"limit,omitempty"`
	// Snippets defaults to true.
	Snippets *bool `json:"snippets,omitempty"`
	// Filter maps attribute names to a scalar (equals), a slice (any of), a Range or a Condition.
	Filter map[string]any `json:"filter,omitempty"`
	// Cursor is the NextCursor of the previous page of the same query.
	Cursor string `json:"cursor,omitempty"`
	// Generation defaults to the organization's active one.
	Generation string `json:"generation,omitempty"`
	// Sort replaces the order by score.
	Sort *Sort `json:"sort,omitempty"`
	// Total requests SearchResponse.Total.
	Total bool `json:"total,omitempty"`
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
}

// Hit is one matching document.
type Hit struct {
	ID      string  `json:"id"`
	Version int64   `json:"version"`
	Score   float64 `json:"score"`
	Title   string  `json:"title"`
	Snippet string  `json:"snippet,omitempty"`
	// Highlights are byte ranges in Snippet, with exclusive ends.
	Highlights [][2]int `json:"highlights,omitzero"`
}

// SearchResponse is a page of hits, all from one generation.
type SearchResponse struct {
	Generation string `json:"generation"`
	// Stale means that recently written documents may be missing.
	Stale bool `json:"stale"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
	// Total, if it was requested, counts the readable matches that pass the filter, on all pages.
	Total *int64 `json:"total,omitempty"`
	Hits  []Hit  `json:"hits"`
}

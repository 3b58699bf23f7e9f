package api

import (
	"encoding/json"
	"time"
)

// MaxComparedQueries limits the queries of one comparison.
const MaxComparedQueries = 10_000

// MaxCompareRequestBytes limits the JSON of a CompareRequest.
const MaxCompareRequestBytes = 16 << 20

// ComparedQuery is one query of a comparison. Its fields but Judgments are those of SearchRequest.
type ComparedQuery struct {
	Org              string          `json:"org"`
	User             string          `json:"user"`
	Query            string          `json:"query"`
	Syntax           string          `json:"syntax,omitempty"`
	Typos            string          `json:"typos,omitempty"`
	Operator         string          `json:"operator,omitempty"`
	Filter           json.RawMessage `json:"filter,omitempty"`
	TimeZone         string          `json:"time_zone,omitempty"`
	Sort             *Sort           `json:"sort,omitempty"`
	MinMatchingWords int             `json:"min_matching_words,omitzero"`
	GroupBy          string          `json:"group_by,omitempty"`
	// The fields from Limit to RangeFacets affect only the latency, since the first 10 hits are compared.
	Limit           int             `json:"limit,omitzero"`
	Snippets        *bool           `json:"snippets,omitempty"`
	Passages        int             `json:"passages,omitzero"`
	TitleHighlights bool            `json:"title_highlights,omitzero"`
	Attributes      []string        `json:"attributes,omitempty"`
	Total           bool            `json:"total,omitzero"`
	TotalLimit      int             `json:"total_limit,omitzero"`
	FacetSample     int             `json:"facet_sample,omitzero"`
	Facets          []string        `json:"facets,omitempty"`
	FacetLimit      int             `json:"facet_limit,omitzero"`
	RangeFacets     json.RawMessage `json:"range_facets,omitempty"`
	// Judgments has grades by document ID. A document is relevant if its grade is above 0.
	Judgments map[string]int `json:"judgments,omitempty"`
}

// CompareRequest names two ready or active generations.
type CompareRequest struct {
	Baseline  string `json:"baseline"`
	Candidate string `json:"candidate"`
	// Queries defaults to the sample of the router that gets the request. At most 10,000.
	Queries []ComparedQuery `json:"queries,omitzero"`
}

// Comparison says how the first 10 hits differ between two generations.
type Comparison struct {
	Baseline  GenerationSummary `json:"baseline"`
	Candidate GenerationSummary `json:"candidate"`
	// QueryCount does not include SkippedCount, the queries with a stale or refused answer and
	// those that did not start within 40 s.
	QueryCount   int `json:"query_count"`
	SkippedCount int `json:"skipped_count"`
	// OverlapAt10 is the mean share of common hits, or with GroupBy of common groups. It is nil if no query had any hit.
	OverlapAt10        *float64      `json:"overlap_at_10"`
	TopHitChangedCount int           `json:"top_hit_changed_count"`
	NewlyEmptyCount    int           `json:"newly_empty_count"`
	NoLongerEmptyCount int           `json:"no_longer_empty_count"`
	ChangedQueries     []QueryChange `json:"changed_queries"`
	ChangedOrgs        []OrgChange   `json:"changed_orgs"`
	// Relevance is nil unless a query has a relevant document.
	Relevance *Relevance `json:"relevance,omitzero"`
}

// Relevance has the means over the queries that have a relevant document.
type Relevance struct {
	// QueryCount does not include SkippedCount.
	QueryCount   int               `json:"query_count"`
	SkippedCount int               `json:"skipped_count"`
	Baseline     RelevanceMeasures `json:"baseline"`
	Candidate    RelevanceMeasures `json:"candidate"`
	// Losses has the 20 queries whose nDCG fell most.
	Losses []RelevanceLoss `json:"losses"`
}

// RelevanceMeasures rate the first 10 hits, from 0 to 1.
type RelevanceMeasures struct {
	// NDCGAt10 is the sum of grade / log2(rank + 1), over that of the best possible hits.
	NDCGAt10 float64 `json:"ndcg_at_10"`
	// RecallAt10 is the share of the relevant documents that are hits.
	RecallAt10 float64 `json:"recall_at_10"`
}

// RelevanceLoss is a query that the candidate answers worse than the baseline.
type RelevanceLoss struct {
	Query     ComparedQuery     `json:"query"`
	Baseline  RelevanceMeasures `json:"baseline"`
	Candidate RelevanceMeasures `json:"candidate"`
}

// GenerationSummary describes the answers of one generation.
type GenerationSummary struct {
	Generation      string  `json:"generation"`
	EmptyCount      int     `json:"empty_count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// QueryChange is a query whose hits differ.
type QueryChange struct {
	ComparedQuery
	Overlap      float64  `json:"overlap"`
	BaselineIDs  []string `json:"baseline_ids"`
	CandidateIDs []string `json:"candidate_ids"`
}

// OrgChange summarizes the queries of an organization that had a hit in either generation.
type OrgChange struct {
	Org             string  `json:"org"`
	QueryCount      int     `json:"query_count"`
	Overlap         float64 `json:"overlap"`
	NewlyEmptyCount int     `json:"newly_empty_count"`
}

// RecentQueries is one router's sample of queries, newest first.
type RecentQueries struct {
	Queries []ComparedQuery `json:"queries"`
}

// QuerySummary counts the searches that have been answered under one route. It omits later pages, and searches that name a generation.
type QuerySummary struct {
	Epoch uint64 `json:"epoch"`
	// Since is when counting began: at the first search or summary after the router had started and had learned of the route.
	Since time.Time `json:"since"`
	// Generations is sorted by name.
	Generations []GenerationTraffic `json:"generations"`
}

// GenerationTraffic counts the searches that one generation has answered. Its latencies are those of the last 1,000.
type GenerationTraffic struct {
	GenerationSummary
	SearchCount int `json:"search_count"`
	StaleCount  int `json:"stale_count"`
}

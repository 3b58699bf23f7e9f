package api

// ExplainRequest is the part of a SearchRequest that scores depend on. Query and User are required.
type ExplainRequest struct {
	Query      string `json:"query"`
	User       string `json:"user"`
	Syntax     string `json:"syntax,omitempty"`
	Typos      string `json:"typos,omitempty"`
	Operator   string `json:"operator,omitempty"`
	Generation string `json:"generation,omitempty"`
	TimeZone   string `json:"time_zone,omitempty"`
}

// Explanation takes a score apart. If Matches, Score is the sum of the scores of all terms.
type Explanation struct {
	Generation string `json:"generation"`
	// Stale means that the statistics may lack recent writes.
	Stale   bool   `json:"stale"`
	ID      string `json:"id"`
	Version int64  `json:"version"`
	Scorer  string `json:"scorer"`
	Matches bool   `json:"matches"`
	// MatchesID means that the query is the document's ID, which ranks it first.
	MatchesID bool `json:"matches_id,omitzero"`
	// Factor, at most 1, is what the scorer's boosts multiply the sum of the terms' scores by.
	Factor float64          `json:"factor"`
	Score  float64          `json:"score"`
	Title  FieldExplanation `json:"title"`
	// Chunk is the best of ChunkCount chunks: the bytes ChunkStart to ChunkEnd of the body, or of the section ChunkSection.
	Chunk        FieldExplanation `json:"chunk"`
	ChunkIndex   int              `json:"chunk_index"`
	ChunkCount   int              `json:"chunk_count"`
	ChunkStart   int              `json:"chunk_start"`
	ChunkEnd     int              `json:"chunk_end"`
	ChunkSection string           `json:"chunk_section,omitempty"`
	// Fields has the words and phrases of the query that the attributes in the scheme's "fields" contain.
	Fields []FieldMatch `json:"fields,omitempty"`
}

// FieldMatch is the contribution of one word or phrase in one attribute. Score includes Boost, and is 0 for an excluded one.
type FieldMatch struct {
	Field string   `json:"field"`
	Terms []string `json:"terms"`
	Boost float64  `json:"boost"`
	Score float64  `json:"score"`
}

// FieldExplanation is the contribution of the title or of the best chunk.
type FieldExplanation struct {
	Score         float64 `json:"score"`
	Boost         float64 `json:"boost"`
	Length        int     `json:"length"`
	AverageLength float64 `json:"average_length"`
	// UnitCount counts the organization's titles or chunks.
	UnitCount uint64            `json:"n"`
	Terms     []TermExplanation `json:"terms"`
}

// TermExplanation is the contribution of one term to a field. Score includes the field's boost.
type TermExplanation struct {
	Term              string  `json:"term"`
	Frequency         uint32  `json:"tf"`
	DocumentFrequency uint64  `json:"df"`
	IDF               float64 `json:"idf"`
	Score             float64 `json:"score"`
}

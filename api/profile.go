package api

// SearchProfile says where the time of one search went. All times are in milliseconds, and each StartMS counts from
// the arrival of the request's headers. Except in Statistics, it holds no query text and nothing of any document.
type SearchProfile struct {
	// RequestID is the RequestIDHeader of the response.
	RequestID string `json:"request_id"`
	// TotalMS ends before the response is encoded.
	TotalMS float64 `json:"total_ms"`
	// TokenCheckMS, QueueMS and UploadMS are the router's first steps: it checks the token, admits the request and reads its body.
	TokenCheckMS float64 `json:"token_check_ms"`
	QueueMS      float64 `json:"queue_ms"`
	UploadMS     float64 `json:"upload_ms"`
	// Rounds run one after another.
	Rounds []RoundProfile `json:"rounds"`
	// OmittedCallCount counts the calls after the first 128, which Rounds leaves out.
	OmittedCallCount int `json:"omitted_calls,omitzero"`
	// Statistics is absent in a generation from before cluster version 3, which scores with exact counts. A later page has them if its first page had. Logs omit them.
	Statistics *ScoringStatistics `json:"statistics,omitzero"`
}

// ScoringStatistics are the estimates with which a search scored.
type ScoringStatistics struct {
	// TableID is set if the organization has a table of statistics, and changes whenever that is replaced.
	TableID            string  `json:"table_id,omitempty"`
	DocumentCount      uint64  `json:"document_count"`
	AverageTitleLength float64 `json:"average_title_length"`
	AverageChunkLength float64 `json:"average_chunk_length"`
	// Terms has an element for each scored term of the query.
	Terms []TermStatistics `json:"terms"`
}

// TermStatistics estimate the number of documents that have a term.
type TermStatistics struct {
	Term          string `json:"term"`
	DocumentCount uint64 `json:"document_count"`
}

// The values of RoundProfile.Name. An organization with one partition has only RoundSearch, as do most searches from a table of statistics.
const (
	RoundSearch     = "search"
	RoundStatistics = "statistics"
	RoundHome       = "home"
	RoundScore      = "score"
	RoundTexts      = "texts"
)

// RoundProfile is a set of concurrent calls. It ends when each of its partitions has answered.
type RoundProfile struct {
	Name       string        `json:"name"`
	StartMS    float64       `json:"start_ms"`
	DurationMS float64       `json:"duration_ms"`
	Calls      []CallProfile `json:"calls"`
}

// The values of CallProfile.Outcome.
const (
	CallAnswered = "answered"
	CallFailed   = "failed"
	// CallCanceled means that the round ended first.
	CallCanceled = "canceled"
)

// CallProfile is one call from the router to a node.
type CallProfile struct {
	// Node is an address.
	Node string `json:"node"`
	// IsHedge means that another node had been asked for the same partitions, and had not failed.
	IsHedge bool   `json:"hedge,omitzero"`
	Outcome string `json:"outcome"`
	// Error is set for CallFailed. Its values may change between releases.
	Error      string  `json:"error,omitempty"`
	StartMS    float64 `json:"start_ms"`
	DurationMS float64 `json:"duration_ms"`
	// For CallAnswered, DurationMS is the sum of these: a first reply that the witnesses have refused, until the node's handler starts, in it,
	// until the router has the reply, and the further wait for the witnesses. An offset between the two clocks moves time between RequestMS and ReplyMS.
	RefusedMS float64 `json:"refused_ms,omitzero"`
	RequestMS float64 `json:"request_ms,omitzero"`
	NodeMS    float64 `json:"node_ms,omitzero"`
	ReplyMS   float64 `json:"reply_ms,omitzero"`
	WitnessMS float64 `json:"witness_ms,omitzero"`
	// WitnessCallCount is the number of other voters that the router has asked, in place of the node's read barriers.
	WitnessCallCount int                `json:"witness_call_count,omitzero"`
	Partitions       []PartitionProfile `json:"partitions"`
}

// PartitionProfile is one partition's part of CallProfile.NodeMS. The barriers of a call overlap, and its runs may.
type PartitionProfile struct {
	ID uint32 `json:"id"`
	// BarrierMS is the wait until the replica had applied every acknowledged write. Voter is the address of the
	// voter whose reply came last. Both are absent if witnesses or an earlier round made that unnecessary.
	BarrierMS float64 `json:"barrier_ms,omitzero"`
	Voter     string  `json:"voter,omitempty"`
	// IndexMS is the time for indexing recent edits.
	IndexMS float64 `json:"index_ms,omitzero"`
	// QueueMS is the wait for a core that other searches held.
	QueueMS float64 `json:"queue_ms,omitzero"`
	// RunMS is the search itself, including disk reads and waits for memory.
	RunMS float64 `json:"run_ms,omitzero"`
	// ConfirmationMS is the wait until the other replicas had applied the recent writes that the answer depends on.
	ConfirmationMS float64 `json:"confirmation_ms,omitzero"`
}

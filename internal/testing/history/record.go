// Package history records what clients sent to a cluster and got back, and checks that record
// against the promises of the API. docs/development/formats/history.md describes the file and the rules.
package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// Time is an instant on the recorder's monotonic clock, counted from the creation of the history.
type Time = time.Duration

// OrgIndex is an index into Header.Orgs.
type OrgIndex int32

// DocumentIndex is the number of a document in the corpus.
type DocumentIndex int32

// UnknownDocument stands for an ID that the organization does not have in the corpus.
const UnknownDocument DocumentIndex = -1

// Header describes the cluster and the corpus at time 0, when none of Orgs has had a write.
type Header struct {
	Corpus Corpus `json:"corpus"`
	// Seed determines the attributes and ACLs of the documents in Load records.
	Seed uint64 `json:"seed"`
	// IsFollower means that another generator made the administrative calls, and checks them. Here
	// each is recorded with an interval that contains the real one.
	IsFollower bool                       `json:"follower,omitempty"`
	Orgs       []corpus.Org               `json:"orgs"`
	Routers    []string                   `json:"routers"`
	Route      Route                      `json:"route"`
	Schemes    map[string]json.RawMessage `json:"schemes"`
}

// Record is one event. Exactly one field is set. The order of records has no meaning.
type Record struct {
	Write  *Write  `json:"write,omitempty"`
	Load   *Load   `json:"load,omitempty"`
	Search *Search `json:"search,omitempty"`
	Read   *Read   `json:"read,omitempty"`
	Feed   *Feed   `json:"feed,omitempty"`
	Admin  *Admin  `json:"admin,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Phase  *Phase  `json:"phase,omitempty"`

	Transition *Transition `json:"transition,omitempty"`
	Listing    *Listing    `json:"listing,omitempty"`
	Bulk       *Bulk       `json:"bulk,omitempty"`
}

// Outcome is what a client learned about a call.
type Outcome string

// The values of Call.Outcome.
const (
	// OutcomeOK means that the call took effect between its start and its end.
	OutcomeOK Outcome = "ok"
	// OutcomeRefused means that no attempt of the call takes effect, ever.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown means that the call may take effect at any time after its start.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeDropped means that the call was never sent, because too many were in flight.
	OutcomeDropped Outcome = "dropped"
)

// Call is the invocation and completion of one request, including its retries.
type Call struct {
	// Scheduled is when open-loop traffic was due to send the call, and 0 for other calls.
	Scheduled Time `json:"scheduled,omitempty"`
	// Start precedes the first attempt that may have contributed to the outcome.
	Start   Time    `json:"start"`
	End     Time    `json:"end"`
	Outcome Outcome `json:"outcome"`
	// RetryCount counts the attempts after the first. Each follows an unknown outcome.
	RetryCount int `json:"retry_count,omitempty"`
	// Router is the index in Header.Routers of the last attempt.
	Router int    `json:"router,omitempty"`
	Error  string `json:"error,omitempty"`
}

func (c *Call) mayTakeEffect() bool {
	return c.Outcome == OutcomeOK || c.Outcome == OutcomeUnknown
}

func (c *Call) formatInterval() string {
	return fmt.Sprintf("%s to %s, router %d", formatTime(c.Start), formatTime(c.End), c.Router)
}

func formatTime(t Time) string { return fmt.Sprintf("%.6fs", t.Seconds()) }

// TextHash identifies a title or a body.
type TextHash uint32

// HashText returns the low 32 bits of the XXH3 hash of text.
func HashText(text string) TextHash { return TextHash(xxh3.HashString(text)) }

// Attributes are the attributes that the workload gives to documents.
type Attributes struct {
	// Status numbers the value of a string attribute, from 0 to 7.
	Status uint8 `json:"status,omitempty"`
	// Tags has one bit for each element of an array attribute.
	Tags    uint8  `json:"tags,omitempty"`
	Updated uint32 `json:"updated,omitempty"`
}

// Filter selects Attributes. A zero field selects everything.
type Filter struct {
	// Statuses has the bit 1<<Status set for each accepted status.
	Statuses uint8 `json:"statuses,omitempty"`
	// Tags accepts documents that have any of these tags.
	Tags       uint8  `json:"tags,omitempty"`
	MinUpdated uint32 `json:"min_updated,omitempty"`
}

func (f Filter) matchAttributes(a Attributes) bool {
	return (f.Statuses == 0 || f.Statuses&(1<<a.Status) != 0) &&
		(f.Tags == 0 || f.Tags&a.Tags != 0) && a.Updated >= f.MinUpdated
}

// Content summarizes one version of a document.
type Content struct {
	TitleHash TextHash `json:"title_hash"`
	BodyHash  TextHash `json:"body_hash"`
	Attributes
}

// ACL is one version of a document's access control list.
type ACL struct {
	Version int64    `json:"version"`
	Allow   []string `json:"allow,omitempty"`
	Deny    []string `json:"deny,omitempty"`
}

// isSameSet reports whether a and b hold the same principals, in any order.
func isSameSet(a, b []string) bool {
	return slices.Equal(normalizeSet(a), normalizeSet(b))
}

func normalizeSet(list []string) []string { return slices.Compact(slices.Sorted(slices.Values(list))) }

// Change is a new value for one register, or for two if it is a put with an ACL. Op is one of the
// operation names of the bulk API. An erasure of the organization has no other field.
type Change struct {
	Op       string        `json:"op"`
	Document DocumentIndex `json:"document,omitempty"`
	// Version belongs to the content or the membership. An ACL carries its own.
	Version   int64    `json:"version,omitempty"`
	Content   *Content `json:"content,omitempty"`
	ACL       *ACL     `json:"acl,omitempty"`
	Group     string   `json:"group,omitempty"`
	Principal string   `json:"principal,omitempty"`
}

// Write is a call that sends one Change. Writes of one register with the same version and
// operation must have the same value.
type Write struct {
	Call
	Org OrgIndex `json:"org"`
	Change
	// Revision names the text of a put: see GetDocumentText.
	Revision int32 `json:"revision,omitempty"`
	// Result, ACLResult and ResultVersion are the fields of the reply. A put that has failed has ACLResult if its ACL is durable.
	Result        string `json:"result,omitempty"`
	ACLResult     string `json:"acl_result,omitempty"`
	ResultVersion int64  `json:"result_version,omitempty"`
}

// Search is a query and its answer.
type Search struct {
	Call
	Org         OrgIndex `json:"org"`
	User        string   `json:"user"`
	Query       string   `json:"query"`
	MatchAny    bool     `json:"match_any,omitempty"`
	Limit       int      `json:"limit"`
	Filter      Filter   `json:"filter,omitzero"`
	Sort        *Sort    `json:"sort,omitempty"`
	CountsTotal bool     `json:"counts_total,omitempty"`
	// ShowsAttributes requests the attributes of each hit and, with CountsTotal, the facets of FacetAttributes.
	ShowsAttributes bool `json:"shows_attributes,omitempty"`
	// RequestedGeneration is the generation that the request or its cursor names, if any.
	RequestedGeneration string `json:"requested_generation,omitempty"`
	Probe               *Probe `json:"probe,omitempty"`
	// FirstPage is set if the request carries a cursor.
	FirstPage *FirstPage `json:"first_page,omitempty"`
	// Compare asks for a comparison with the reference search, which takes place if the answer is
	// fresh and no document of Org changed during the query.
	Compare bool `json:"compare,omitempty"`

	Generation string `json:"generation,omitempty"`
	Stale      bool   `json:"stale,omitempty"`
	Hits       []Hit  `json:"hits,omitempty"`
	Total      int64  `json:"total,omitempty"`
	// FacetCounts is keyed by GetFacetKey.
	FacetCounts map[string]int64 `json:"facet_counts,omitempty"`
	// Statistics are, with Compare, those that the first page reported, or nil if its generation has exact ones.
	Statistics *api.ScoringStatistics `json:"statistics,omitempty"`
}

// AnyRevision is the Probe.Revision of a marker that every revision of a document contains.
const AnyRevision int32 = -1

// Probe says that the query is GetMarker(Document, Revision), or GetMarkerPrefix(Document) with
// AnyRevision, so that its matches are known.
type Probe struct {
	Document DocumentIndex `json:"document"`
	Revision int32         `json:"revision"`
	// VisibleAfter is set on the last probe of an edit in a generation: the time from the
	// acknowledgement until the edit showed, or 0 if the first probe showed it.
	VisibleAfter *time.Duration `json:"visible_after,omitempty"`
}

// FirstPage describes the answer that issued a cursor.
type FirstPage struct {
	Start     Time            `json:"start"`
	Documents []DocumentIndex `json:"documents"`
}

// Hit is one result of a search. Its keys are short, because hits are most of a history.
type Hit struct {
	Document  DocumentIndex `json:"d"`
	Version   int64         `json:"v"`
	Score     float64       `json:"s"`
	TitleHash TextHash      `json:"t"`
	// Snippet is recorded for a sample of hits.
	Snippet    string      `json:"snippet,omitempty"`
	Attributes *Attributes `json:"attributes,omitempty"`
}

// Read is a GET of one document. Content is nil if the answer was 404.
type Read struct {
	Call
	Org      OrgIndex      `json:"org"`
	Document DocumentIndex `json:"document"`
	User     string        `json:"user,omitempty"`
	Version  int64         `json:"version,omitempty"`
	Content  *Content      `json:"content,omitempty"`
	ACL      *ACL          `json:"acl,omitempty"`
}

// Feed is a reading of one organization's change feed, from its beginning until it caught up.
type Feed struct {
	Call
	Org     OrgIndex `json:"org"`
	Changes []Change `json:"changes,omitempty"`
}

// AdminOp names an administrative request.
type AdminOp string

// The values of Admin.Op.
const (
	AdminCreate   AdminOp = "create"
	AdminPause    AdminOp = "pause"
	AdminResume   AdminOp = "resume"
	AdminDrop     AdminOp = "drop"
	AdminGetState AdminOp = "get_state"
	AdminGetRoute AdminOp = "get_route"
	AdminCutover  AdminOp = "cutover"
	AdminRollback AdminOp = "rollback"
)

// Route is the answer of a switch or of a route lookup.
type Route struct {
	Active string `json:"active"`
	Epoch  uint64 `json:"epoch"`
	// Pending means that some partition had not committed the route (status 202).
	Pending bool     `json:"pending,omitempty"`
	Rollout *Rollout `json:"rollout,omitempty"`
	// Pins has the generation of each pinned organization.
	Pins map[string]string `json:"pins,omitempty"`
}

// Stage selects the organizations of a partial cutover or rollback. Percent is below 100.
type Stage struct {
	Percent float64  `json:"percent,omitempty"`
	Orgs    []string `json:"orgs,omitempty"`
}

// Rollout is the sum of the stages in effect.
type Rollout struct {
	Generation string `json:"generation"`
	Stage
}

// Admin is one attempt of an administrative request.
type Admin struct {
	Call
	Op AdminOp `json:"op"`
	// Generation is the generation in the path, or the "from" of a rollback.
	Generation string          `json:"generation,omitempty"`
	Scheme     json.RawMessage `json:"scheme,omitempty"`
	Paused     bool            `json:"paused,omitempty"`
	IfEpoch    *uint64         `json:"if_epoch,omitempty"`
	Stage      *Stage          `json:"stage,omitempty"`
	// FirstStart is when the client began the rollback that this attempt, or this lookup of the
	// epoch for it, is part of. It is 0 for other calls.
	FirstStart Time `json:"first_start,omitempty"`

	State string `json:"state,omitempty"`
	Route *Route `json:"route,omitempty"`
}

// Fault is a period of injected failure or deliberate overload.
type Fault struct {
	Start       Time   `json:"start"`
	End         Time   `json:"end"`
	Description string `json:"description"`
}

// Phase starts a period for which figures are reported. It lasts until the next Phase.
type Phase struct {
	Start Time   `json:"start"`
	Name  string `json:"name"`
}

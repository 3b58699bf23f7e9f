package history

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/genswitch/genswitch/client"
)

const windowLength = 10 * time.Second

// Latency summarizes durations. Percentiles are exact, by the nearest-rank method.
type Latency struct {
	Count int           `json:"count"`
	P50   time.Duration `json:"p50_ns"`
	P99   time.Duration `json:"p99_ns"`
	Max   time.Duration `json:"max_ns"`
}

// Window holds the query latency of 10 s of scheduled time.
type Window struct {
	Start             Time    `json:"start_ns"`
	Queries           Latency `json:"queries"`
	LargestOrgQueries Latency `json:"largest_org_queries"`
}

// Figures describes the scheduled traffic of a period. Latency runs from the scheduled time until
// the last attempt ends, whatever its outcome. Probes are not scheduled, so they count only toward
// EditVisibility.
type Figures struct {
	Queries           Latency `json:"queries"`
	LargestOrgQueries Latency `json:"largest_org_queries"`
	Edits             Latency `json:"edits"`
	// Revocations covers all ACL and membership changes: they take the same path.
	Revocations Latency `json:"revocations"`
	// EditVisibility is the time from an edit's acknowledgement until a generation showed it.
	EditVisibility Latency `json:"edit_visibility"`

	// Windows cover the period. The last overlaps the one before, so that none is short.
	Windows                  []Window      `json:"windows"`
	WorstWindowP99           time.Duration `json:"worst_window_p99_ns"`
	WorstLargestOrgWindowP99 time.Duration `json:"worst_largest_org_window_p99_ns"`

	RequestCount int64 `json:"request_count"`
	StaleCount   int64 `json:"stale_count"`
	RefusedCount int64 `json:"refused_count"`
	// FailedCount counts unknown outcomes and requests that were dropped unsent.
	FailedCount int64 `json:"failed_count"`
	// DroppedCount is the part of FailedCount that a generator did not send, because it had too many requests in flight.
	DroppedCount int64 `json:"dropped_count,omitempty"`
	// RetriedCount counts fresh answers and acknowledgements that came after a failed attempt.
	RetriedCount int64 `json:"retried_count"`
	// These two are the largest organization's parts of RequestCount and GetDegradedCount, with its writes.
	LargestOrgRequestCount  int64 `json:"largest_org_request_count"`
	LargestOrgDegradedCount int64 `json:"largest_org_degraded_count"`
	// CauseCounts divides GetDegradedCount by the kind of request and its outcome or error.
	CauseCounts map[string]int64 `json:"cause_counts,omitempty"`
}

// PhaseFigures are the figures of the requests that were scheduled during one phase.
type PhaseFigures struct {
	Name string `json:"name"`
	Figures
}

// GetDegradedCount returns the number of requests that were stale, refused or failed, if only in
// their first attempt.
func (f *Figures) GetDegradedCount() int64 {
	return f.StaleCount + f.RefusedCount + f.FailedCount + f.RetriedCount
}

// GetDegradedShare returns GetDegradedCount as a share of all requests.
func (f *Figures) GetDegradedShare() float64 {
	return float64(f.GetDegradedCount()) / float64(max(f.RequestCount, 1))
}

// GetLargestOrgDegradedShare is GetDegradedShare for the largest organization.
func (f *Figures) GetLargestOrgDegradedShare() float64 {
	return float64(f.LargestOrgDegradedCount) / float64(max(f.LargestOrgRequestCount, 1))
}

// WriteText writes the figures as a table.
func (f *Figures) WriteText(w io.Writer) error {
	format := func(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
	formatRow := func(name string, l Latency) string {
		return fmt.Sprintf("%s\t%d\t%s\t%s\t%s\n", name, l.Count, format(l.P50), format(l.P99), format(l.Max))
	}
	return writeTable(w, "Latency\tCount\tp50\tp99\tMax\n"+
		formatRow("Queries", f.Queries)+
		formatRow("Queries, largest organization", f.LargestOrgQueries)+
		formatRow("Edits", f.Edits)+
		formatRow("Permission changes", f.Revocations)+
		formatRow("Edit visible after acknowledgement", f.EditVisibility)+
		fmt.Sprintf("Worst query p99 in a 10 s window: %s; largest organization: %s\n",
			format(f.WorstWindowP99), format(f.WorstLargestOrgWindowP99))+
		fmt.Sprintf("Of %d requests, %d were stale, %d refused, %d failed and %d needed a retry (%.4f%%)\n",
			f.RequestCount, f.StaleCount, f.RefusedCount, f.FailedCount, f.RetriedCount, 100*f.GetDegradedShare())+f.formatDropped())
}

func (f *Figures) formatDropped() string {
	if f.DroppedCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d of the failed ones were never sent, because their generator had too many in flight\n", f.DroppedCount)
}

type sampleKind uint8

const (
	kindQuery sampleKind = iota
	kindLargestOrgQuery
	kindEdit
	kindPermission
	kindVisibility
)

type sample struct {
	Time                                               Time
	Duration                                           time.Duration
	Kind                                               sampleKind
	IsStale, IsRefused, IsFailed, IsDropped, IsRetried bool
	IsInLargestOrg                                     bool
	// Cause is empty unless the request was degraded.
	Cause string
}

// errorDetailPattern matches the quoted texts, and the words with a digit, in which errors of one cause differ.
var errorDetailPattern = regexp.MustCompile(`"[^"]*"|\S*\d\S*`)

// describeCause returns "" for a request that got a fresh answer in its first attempt.
func describeCause(call *Call, kind sampleKind, isStale bool) string {
	request := [...]string{kindQuery: "query", kindLargestOrgQuery: "query", kindEdit: "edit", kindPermission: "permission change"}[kind]
	switch {
	case isStale:
		return request + ": stale"
	case call.Outcome == OutcomeDropped:
		return request + ": never sent"
	case call.Outcome != OutcomeOK:
		return request + ": " + errorDetailPattern.ReplaceAllString(call.Error, "N")
	case call.RetryCount > 0:
		return request + ": retried"
	}
	return ""
}

// sampleSet collects the measurements of a history. Its fields are exported for package gob.
type sampleSet struct {
	Samples []sample
	Phases  []*Phase
}

func (s *sampleSet) addRecord(record Record) {
	switch search, write := record.Search, record.Write; {
	case record.Phase != nil:
		s.Phases = append(s.Phases, record.Phase)
	case search != nil && search.Probe != nil && search.Probe.VisibleAfter != nil:
		s.Samples = append(s.Samples, sample{Time: search.Start, Duration: *search.Probe.VisibleAfter, Kind: kindVisibility})
	case search != nil && search.Org == 0:
		s.addCall(&search.Call, search.Org, kindLargestOrgQuery, search.Stale)
	case search != nil:
		s.addCall(&search.Call, search.Org, kindQuery, search.Stale)
	case write != nil && (write.Op == client.OpPut || write.Op == client.OpDelete):
		s.addCall(&write.Call, write.Org, kindEdit, false)
	case write != nil:
		s.addCall(&write.Call, write.Org, kindPermission, false)
	}
}

func (s *sampleSet) addCall(call *Call, org OrgIndex, kind sampleKind, isStale bool) {
	if call.Scheduled != 0 {
		s.Samples = append(s.Samples, sample{
			Time: call.Scheduled, Duration: call.End - call.Scheduled, Kind: kind, IsStale: isStale, IsRetried: call.RetryCount > 0,
			IsRefused: call.Outcome == OutcomeRefused, IsFailed: call.Outcome == OutcomeUnknown, IsDropped: call.Outcome == OutcomeDropped,
			IsInLargestOrg: org == 0, Cause: describeCause(call, kind, isStale),
		})
	}
}

func (s *sampleSet) computeFigures() (Figures, []PhaseFigures) {
	slices.SortFunc(s.Samples, func(a, b sample) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortFunc(s.Phases, func(a, b *Phase) int { return cmp.Compare(a.Start, b.Start) })
	var phases []PhaseFigures
	for i, phase := range s.Phases {
		end := never
		if i+1 < len(s.Phases) {
			end = s.Phases[i+1].Start
		}
		phases = append(phases, PhaseFigures{phase.Name, summarizeSamples(selectSamples(s.Samples, phase.Start, end))})
	}
	return summarizeSamples(s.Samples), phases
}

// selectSamples returns those of the sorted samples that lie in [from, to).
func selectSamples(samples []sample, from, to Time) []sample {
	findIndex := func(t Time) int {
		index, _ := slices.BinarySearchFunc(samples, t, func(s sample, t Time) int { return cmp.Compare(s.Time, t) })
		return index
	}
	return samples[findIndex(from):findIndex(to)]
}

func summarizeSamples(samples []sample) Figures {
	if len(samples) == 0 {
		return Figures{}
	}
	f := Figures{
		Queries:           computeLatency(samples, kindQuery, kindLargestOrgQuery),
		LargestOrgQueries: computeLatency(samples, kindLargestOrgQuery),
		Edits:             computeLatency(samples, kindEdit),
		Revocations:       computeLatency(samples, kindPermission),
		EditVisibility:    computeLatency(samples, kindVisibility),
		CauseCounts:       map[string]int64{},
	}
	for _, s := range samples {
		switch {
		case s.Kind == kindVisibility:
			continue
		case s.IsStale:
			f.StaleCount++
		case s.IsRefused:
			f.RefusedCount++
		case s.IsFailed || s.IsDropped:
			if f.FailedCount++; s.IsDropped {
				f.DroppedCount++
			}
		case s.IsRetried:
			f.RetriedCount++
		}
		f.RequestCount++
		if s.Cause != "" {
			f.CauseCounts[s.Cause]++
		}
		if s.IsInLargestOrg {
			if f.LargestOrgRequestCount++; s.Cause != "" {
				f.LargestOrgDegradedCount++
			}
		}
	}
	first, end := samples[0].Time, samples[len(samples)-1].Time+1
	for next := first; next < end; next += windowLength {
		start := max(first, min(next, end-windowLength))
		selected := selectSamples(samples, start, start+windowLength)
		window := Window{start, computeLatency(selected, kindQuery, kindLargestOrgQuery), computeLatency(selected, kindLargestOrgQuery)}
		f.Windows = append(f.Windows, window)
		f.WorstWindowP99 = max(f.WorstWindowP99, window.Queries.P99)
		f.WorstLargestOrgWindowP99 = max(f.WorstLargestOrgWindowP99, window.LargestOrgQueries.P99)
	}
	return f
}

func computeLatency(samples []sample, kinds ...sampleKind) Latency {
	var durations []time.Duration
	for _, s := range samples {
		if !s.IsDropped && slices.Contains(kinds, s.Kind) {
			durations = append(durations, s.Duration)
		}
	}
	return SummarizeDurations(durations)
}

// SummarizeDurations sorts durations and returns their summary.
func SummarizeDurations(durations []time.Duration) Latency {
	count := len(durations)
	if count == 0 {
		return Latency{}
	}
	slices.Sort(durations)
	getPercentile := func(percent int) time.Duration { return durations[(count*percent+99)/100-1] }
	return Latency{count, getPercentile(50), getPercentile(99), durations[count-1]}
}

// Package compare samples and counts recent queries, and summarizes how two generations answer them.
package compare

import (
	"cmp"
	"slices"
	"time"

	"github.com/genswitch/genswitch/api"
)

const (
	// HitCount is the number of hits that are compared.
	HitCount = 10
	// listedCount bounds each list of a report.
	listedCount = 20
)

// Answer is what one generation returned for a query.
type Answer struct {
	IDs []string
	// Groups is empty, or has the pb.Hit.Group of each of IDs.
	Groups  []uint64
	Latency time.Duration
}

// hitKey is equal for hits of one document, or of one group.
type hitKey struct {
	id    string
	group uint64
}

func (a *Answer) listKeys() []hitKey {
	keys := make([]hitKey, len(a.IDs))
	for i, id := range a.IDs {
		if keys[i].id = id; i < len(a.Groups) && a.Groups[i] != 0 {
			keys[i] = hitKey{group: a.Groups[i]}
		}
	}
	return keys
}

// Result holds both answers to a query. IsSkipped means that one is stale or missing.
type Result struct {
	Query               api.ComparedQuery
	Baseline, Candidate Answer
	IsSkipped           bool
}

// computeOverlap returns the number of common hits over the length of the longer list, which must not be empty.
func computeOverlap(left, right []hitKey) float64 {
	commonCount := 0
	for _, key := range left {
		if slices.Contains(right, key) {
			commonCount++
		}
	}
	return float64(commonCount) / float64(max(len(left), len(right)))
}

// BuildReport summarizes results. Queries that neither generation finds anything for have no overlap.
// A repeated query counts each time, and is listed once.
func BuildReport(baselineName, candidateName string, results []Result) *api.Comparison {
	compared := slices.DeleteFunc(slices.Clone(results), func(result Result) bool { return result.IsSkipped })
	report := &api.Comparison{
		Baseline:   summarizeGeneration(baselineName, compared, func(result *Result) *Answer { return &result.Baseline }),
		Candidate:  summarizeGeneration(candidateName, compared, func(result *Result) *Answer { return &result.Candidate }),
		QueryCount: len(compared), SkippedCount: len(results) - len(compared), Relevance: summarizeRelevance(results),
	}
	var changes []api.QueryChange
	for _, result := range compared {
		before, after := result.Baseline.listKeys(), result.Candidate.listKeys()
		switch {
		case len(before) == 0 && len(after) == 0:
			continue
		case len(after) == 0:
			report.NewlyEmptyCount++
		case len(before) == 0:
			report.NoLongerEmptyCount++
		case before[0] != after[0]:
			report.TopHitChangedCount++
		}
		result.Query.Judgments = nil
		changes = append(changes, api.QueryChange{ComparedQuery: result.Query, Overlap: computeOverlap(before, after), BaselineIDs: result.Baseline.IDs, CandidateIDs: result.Candidate.IDs})
	}
	if len(changes) > 0 {
		sum := 0.0
		for _, change := range changes {
			sum += change.Overlap
		}
		report.OverlapAt10 = new(sum / float64(len(changes)))
	}
	report.ChangedOrgs, report.ChangedQueries = listChangedOrgs(changes), listChangedQueries(changes)
	return report
}

func summarizeGeneration(name string, results []Result, getAnswer func(*Result) *Answer) api.GenerationSummary {
	summary := api.GenerationSummary{Generation: name}
	var latencies []float64
	for i := range results {
		answer := getAnswer(&results[i])
		latencies = append(latencies, convertToMilliseconds(answer.Latency))
		if len(answer.IDs) == 0 {
			summary.EmptyCount++
		}
	}
	if len(latencies) > 0 {
		summary.P50Milliseconds, summary.P99Milliseconds = computePercentiles(latencies)
	}
	return summary
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// computePercentiles requires at least one value.
func computePercentiles(values []float64) (p50, p99 float64) {
	sorted, count := slices.Sorted(slices.Values(values)), len(values)
	return sorted[(count-1)/2], sorted[(99*count+99)/100-1]
}

// listChangedQueries orders by overlap, and then by the number of hits lost.
func listChangedQueries(changes []api.QueryChange) (listed []api.QueryChange) {
	changes = slices.Clone(changes)
	slices.SortStableFunc(changes, func(a, b api.QueryChange) int {
		return cmp.Or(cmp.Compare(a.Overlap, b.Overlap), cmp.Compare(len(a.CandidateIDs)-len(a.BaselineIDs), len(b.CandidateIDs)-len(b.BaselineIDs)))
	})
	for _, change := range changes {
		if change.Overlap == 1 || len(listed) == listedCount {
			break
		}
		if !slices.ContainsFunc(listed, func(other api.QueryChange) bool {
			return other.Org == change.Org && other.Query == change.Query
		}) {
			listed = append(listed, change)
		}
	}
	return listed
}

// listChangedOrgs orders by the sum of the overlap lost, so that one odd query does not put an
// organization before one whose many queries all changed.
func listChangedOrgs(changes []api.QueryChange) (listed []api.OrgChange) {
	sums := map[string]api.OrgChange{}
	for _, change := range changes {
		sum := sums[change.Org]
		sum.Org, sum.QueryCount, sum.Overlap = change.Org, sum.QueryCount+1, sum.Overlap+change.Overlap
		if len(change.CandidateIDs) == 0 {
			sum.NewlyEmptyCount++
		}
		sums[change.Org] = sum
	}
	for _, org := range sums {
		if org.Overlap /= float64(org.QueryCount); org.Overlap < 1 {
			listed = append(listed, org)
		}
	}
	getLoss := func(org api.OrgChange) float64 { return float64(org.QueryCount) * (1 - org.Overlap) }
	slices.SortFunc(listed, func(a, b api.OrgChange) int {
		return cmp.Or(cmp.Compare(getLoss(b), getLoss(a)), cmp.Compare(a.Org, b.Org))
	})
	return listed[:min(len(listed), listedCount)]
}

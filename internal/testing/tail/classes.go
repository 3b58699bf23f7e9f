package tail

import (
	"fmt"
	"strings"

	"github.com/genswitch/genswitch/api"
)

// Class is a kind of organization.
type Class string

// The values of Class. Each query has one of the last three.
const (
	ClassAll          Class = "all"
	ClassOnePartition Class = "one partition"
	ClassSplit        Class = "other split"
	ClassLargest      Class = "largest"
)

// Work counts what queries have made the cluster do.
type Work struct {
	Partitions float64 `json:"partitions"`
	Rounds     float64 `json:"rounds"`
	Calls      float64 `json:"calls"`
	Hedges     float64 `json:"hedges"`
	Barriers   float64 `json:"barriers"`
	// Witnesses counts the calls to them, and Refusals the calls that were repeated because of them.
	Witnesses float64 `json:"witnesses"`
	Refusals  float64 `json:"refusals"`
	// SearchMS is the sum over all answered calls, also those off the critical path.
	SearchMS float64 `json:"search_ms"`
}

func (w Work) addScaled(other Work, factor float64) Work {
	return Work{w.Partitions + factor*other.Partitions, w.Rounds + factor*other.Rounds, w.Calls + factor*other.Calls,
		w.Hedges + factor*other.Hedges, w.Barriers + factor*other.Barriers, w.Witnesses + factor*other.Witnesses, w.Refusals + factor*other.Refusals,
		w.SearchMS + factor*other.SearchMS}
}

func classifyQuery(query Query) (Class, Work) {
	work, partitions := Work{Rounds: float64(len(query.Profile.Rounds)), Calls: float64(query.Profile.OmittedCallCount)}, map[uint32]bool{}
	for _, round := range query.Profile.Rounds {
		for _, call := range round.Calls {
			if work.Calls++; call.IsHedge {
				work.Hedges++
			}
			if work.Witnesses += float64(call.WitnessCallCount); call.RefusedMS > 0 {
				work.Refusals++
			}
			for _, partition := range call.Partitions {
				partitions[partition.ID] = true
				if call.Outcome == api.CallAnswered {
					if work.SearchMS += partition.RunMS; partition.BarrierMS > 0 {
						work.Barriers++
					}
				}
			}
		}
	}
	switch work.Partitions = float64(len(partitions)); {
	case query.IsOfLargestOrg:
		return ClassLargest, work
	case len(partitions) > 1:
		return ClassSplit, work
	default:
		return ClassOnePartition, work
	}
}

// ClassReport describes the profiled queries of one class.
type ClassReport struct {
	Class    Class `json:"class"`
	MeanWork Work  `json:"mean_work"`
	// MedianMS is rounded down to a latency bucket, like the p99 in Slowest.MinLatencyMS.
	MedianMS float64 `json:"median_ms"`
	All      *Report `json:"all"`
	Slowest  *Report `json:"slowest"`
}

// BuildClassReports merges the totals of all load generators. It omits the classes without queries.
func BuildClassReports(generators ...Totals) (reports []ClassReport) {
	for _, class := range []Class{ClassAll, ClassOnePartition, ClassSplit, ClassLargest} {
		all := buildReport(class, 1, generators)
		if all == nil {
			continue
		}
		report := ClassReport{Class: class, MedianMS: buildReport(class, 0.5, generators).MinLatencyMS, All: all, Slowest: buildReport(class, tailShare, generators)}
		for _, totals := range generators {
			for other, work := range totals.Work {
				if class.includesClass(other) {
					report.MeanWork = report.MeanWork.addScaled(work, 1/float64(all.QueryCount))
				}
			}
		}
		for _, part := range []*Report{report.All, report.Slowest} {
			part.ByMachine, part.ByStageAndMachine = limitWaits(part.ByMachine), limitWaits(part.ByStageAndMachine)
		}
		reports = append(reports, report)
	}
	return reports
}

func (c Class) includesClass(other Class) bool { return c == ClassAll || c == other }

// FormatWaits lists the longest waits on one line.
func FormatWaits(waits []Wait) string {
	var parts []string
	for _, wait := range limitWaits(waits) {
		parts = append(parts, fmt.Sprintf("%s %.1f", strings.TrimSpace(string(wait.Stage)+" "+wait.Machine), wait.MeanMS))
	}
	return strings.Join(parts, ", ")
}

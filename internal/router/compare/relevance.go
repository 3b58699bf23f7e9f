package compare

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/genswitch/genswitch/api"
)

// listRelevantGrades returns the positive grades of judgments, the highest first.
func listRelevantGrades(judgments map[string]int) []int {
	grades := slices.SortedFunc(maps.Values(judgments), func(a, b int) int { return cmp.Compare(b, a) })
	return slices.DeleteFunc(grades, func(grade int) bool { return grade <= 0 })
}

func discountGrade(grade, rank int) float64 { return float64(grade) / math.Log2(float64(rank+2)) }

// measureAnswer takes the grade as the gain. relevantGrades is not empty.
func measureAnswer(ids []string, judgments map[string]int, relevantGrades []int) api.RelevanceMeasures {
	var gain, idealGain, foundCount float64
	for rank, id := range ids {
		if grade := judgments[id]; grade > 0 {
			gain, foundCount = gain+discountGrade(grade, rank), foundCount+1
		}
	}
	for rank, grade := range relevantGrades[:min(len(relevantGrades), HitCount)] {
		idealGain += discountGrade(grade, rank)
	}
	return api.RelevanceMeasures{NDCGAt10: gain / idealGain, RecallAt10: foundCount / float64(len(relevantGrades))}
}

func averageMeasures(list []api.RelevanceMeasures) api.RelevanceMeasures {
	var ndcgSum, recallSum float64
	for _, measures := range list {
		ndcgSum, recallSum = ndcgSum+measures.NDCGAt10, recallSum+measures.RecallAt10
	}
	count := float64(max(len(list), 1))
	return api.RelevanceMeasures{NDCGAt10: ndcgSum / count, RecallAt10: recallSum / count}
}

// summarizeRelevance returns nil if no query has a relevant document.
func summarizeRelevance(results []Result) *api.Relevance {
	var summary api.Relevance
	var baselines, candidates []api.RelevanceMeasures
	var losses []api.RelevanceLoss
	for _, result := range results {
		query := result.Query
		switch grades := listRelevantGrades(query.Judgments); {
		case len(grades) == 0:
		case result.IsSkipped:
			summary.SkippedCount++
		default:
			before, after := measureAnswer(result.Baseline.IDs, query.Judgments, grades), measureAnswer(result.Candidate.IDs, query.Judgments, grades)
			baselines, candidates = append(baselines, before), append(candidates, after)
			if query.Judgments = nil; after.NDCGAt10 < before.NDCGAt10 {
				losses = append(losses, api.RelevanceLoss{Query: query, Baseline: before, Candidate: after})
			}
		}
	}
	if summary.QueryCount = len(baselines); summary.QueryCount+summary.SkippedCount == 0 {
		return nil
	}
	slices.SortStableFunc(losses, func(a, b api.RelevanceLoss) int {
		return cmp.Compare(a.Candidate.NDCGAt10-a.Baseline.NDCGAt10, b.Candidate.NDCGAt10-b.Baseline.NDCGAt10)
	})
	summary.Baseline, summary.Candidate, summary.Losses = averageMeasures(baselines), averageMeasures(candidates), losses[:min(len(losses), listedCount)]
	return &summary
}

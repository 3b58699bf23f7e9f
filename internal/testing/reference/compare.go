package reference

import (
	"fmt"
	"math"
)

// scoreTolerance is the relative error that the search contract allows in a score.
const scoreTolerance = 1e-4

// CompareHits returns an error unless actual is a correct first page of at most limit hits.
// expected holds all matches in the order of Search. Documents whose expected scores are equal within the tolerance
// may be in either order, and on either side of the limit, provided that actual is ordered by its own scores and IDs.
func CompareHits(expected []Hit, actual []Hit, limit int) error {
	if err := compareCounts(expected, actual, limit); err != nil {
		return err
	}
	unreturnedScores := make(map[string]float64, len(expected))
	for _, hit := range expected {
		unreturnedScores[hit.ID] = hit.Score
	}
	for rank, hit := range actual {
		expectedScore, ok := unreturnedScores[hit.ID]
		delete(unreturnedScores, hit.ID)
		switch {
		case !ok:
			return fmt.Errorf("hit %d is %q, which is a duplicate or does not match", rank, hit.ID)
		case !isWithinTolerance(hit.Score, expectedScore):
			return fmt.Errorf("hit %d (%q) has score %v, expected %v", rank, hit.ID, hit.Score, expectedScore)
		case !isWithinTolerance(expectedScore, expected[rank].Score):
			return fmt.Errorf("hit %d is %+v, expected %+v", rank, hit, expected[rank])
		case rank > 0 && compareRanks(actual[rank-1], hit) > 0:
			return fmt.Errorf("hit %d (%+v) ranks before hit %d (%+v)", rank, hit, rank-1, actual[rank-1])
		}
	}
	return nil
}

// CompareSortedHits is CompareHits for an order that does not depend on scores. expected is in that order.
func CompareSortedHits(expected []Hit, actual []Hit, limit int) error {
	if err := compareCounts(expected, actual, limit); err != nil {
		return err
	}
	for rank, hit := range actual {
		if hit.ID != expected[rank].ID || !isWithinTolerance(hit.Score, expected[rank].Score) {
			return fmt.Errorf("hit %d is %+v, expected %+v", rank, hit, expected[rank])
		}
	}
	return nil
}

func compareCounts(expected []Hit, actual []Hit, limit int) error {
	if expectedCount := min(len(expected), limit); len(actual) != expectedCount {
		return fmt.Errorf("hit count is %d, expected %d (%d matches, limit %d)", len(actual), expectedCount, len(expected), limit)
	}
	return nil
}

func isWithinTolerance(actual, expected float64) bool {
	return math.Abs(actual-expected) <= scoreTolerance*math.Abs(expected)
}

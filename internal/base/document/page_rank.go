package document

import "math"

// FindUnlikelyRank returns the lowest rank, from 1, at which a hit among the fraction sampleShare of an organization's documents is on a
// page of limit hits with at most maxChance. That hit is on it if the sample holds rank of the page's hits, whose number is binomial.
func FindUnlikelyRank(limit int, sampleShare, maxChance float64) int {
	// In logarithms, because the first terms underflow for a long page.
	logChance, tailChance := float64(limit)*math.Log1p(-sampleShare), 1.0
	for count := 0; count < limit && sampleShare < 1; count++ {
		if tailChance -= math.Exp(logChance); tailChance <= maxChance {
			return count + 1
		}
		logChance += math.Log(float64(limit-count) / float64(count+1) * sampleShare / (1 - sampleShare))
	}
	return limit + 1
}

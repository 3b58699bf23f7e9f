package search

import (
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

// GetDocumentID returns the ID that the whole text of q may be, as in 48213, #48213, 48213* or "faq-vpn", or "". That document is a match.
func (q *Query) GetDocumentID() string {
	// A query without scores is a listing, or else has no hits, as -Kq3x has none as an exclusion.
	if !strings.ContainsAny(q.text, "0123456789-_") || !q.hasScores() && q.matchesUnscored {
		return ""
	}
	text := strings.TrimPrefix(strings.Trim(strings.TrimRight(strings.TrimSpace(q.text), "*"), quotationMarks), "#")
	if len(text) > identifier.MaxBytes || strings.ContainsFunc(text, unicode.IsSpace) {
		return ""
	}
	return text
}

// ComputeIDScore returns the score of the document that GetDocumentID names, which is above that of every other match.
func (q *Query) ComputeIDScore(statistics *Statistics) float64 {
	if q.checkStatistics(statistics) != nil {
		return 0 // The search fails.
	}
	score := 1 + float64(float64(q.scoredPrefixCount)*(q.scheme.Scorer.TitleBoost+1))
	for term := range q.scoredCount {
		weight := q.weighTerm(term, statistics)
		score += weight.title.factor + weight.chunk.factor
	}
	return score
}

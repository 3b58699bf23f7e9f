package reference

import (
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// listWords returns the words of n that are not negated or stop words, with nil between those that cannot be adjacent.
func (n node) listWords() (words []*word) {
	if n.isNegated {
		return []*word{nil}
	} else if n.word != nil && !n.word.IsOptional {
		return []*word{n.word}
	}
	for _, child := range n.children {
		if n.operator == "OR" {
			words = slices.Concat(words, []*word{nil}, child.listWords(), []*word{nil})
		} else {
			words = append(words, child.listWords()...)
		}
	}
	return words
}

// computeBoostFactor returns what the scorer's boosts multiply the score of document by.
func (x *Index) computeBoostFactor(document *analyzedDocument, q query, ageDays float64) float64 {
	scorer := x.scheme.Scorer
	halfLifeCount := max(ageDays, 0) / max(scorer.Recency.HalfLifeDays, 1)
	whole := math.Floor(halfLifeCount)
	factor := (1 + scorer.Recency.Boost*math.Pow(0.5, whole)*(1-(halfLifeCount-whole)/2)) / (1 + scorer.Recency.Boost)
	if len(q.scoredTerms) > 32 || scorer.ExactWordBoost+scorer.AdjacencyBoost == 0 {
		return factor
	}
	return factor * (1 + scorer.ExactWordBoost*x.measureExactShare(document, q)) / (1 + scorer.ExactWordBoost) *
		(1 + scorer.AdjacencyBoost*x.measureAdjacentShare(document, q)) / (1 + scorer.AdjacencyBoost)
}

// weighTerm returns the factor of a scored term in chunks.
func (x *Index) weighTerm(q query, text string) float64 {
	return x.weighScoredTerm(*q.findScoredTerm(text), x.chunks)
}

// listVariantTerms returns the distinct terms that the query has only as variants, and that w has.
func (q query) listVariantTerms(w *word) (terms []string) {
	for _, variant := range w.variants {
		for _, term := range variant.Terms {
			if containsAll(q.findScoredTerm(term.Text).sequences, func(s sequence) bool { return s.sources != nil }) && !slices.Contains(terms, term.Text) {
				terms = append(terms, term.Text)
			}
		}
	}
	return terms
}

func (x *Index) measureExactShare(document *analyzedDocument, q query) float64 {
	words := q.words
	countTerm := func(term string) (count int) {
		for _, text := range document.texts {
			count += len(text[term])
		}
		return count
	}
	var exactWeight, totalWeight float64
	words = slices.DeleteFunc(slices.Clone(words), func(w *word) bool { return w == nil || w.isPrefix || len(w.Alternatives[0].Terms) > 1 })
	for _, w := range words[:min(len(words), 32)] {
		if countTerm(w.Alternatives[0].Terms[0].Text) == 0 {
			for _, term := range q.listVariantTerms(w) {
				totalWeight += float64(min(countTerm(term), 1)) * x.weighTerm(q, term)
			}
			continue
		}
		stem, exactCount := w.Alternatives[0].Terms[0].Text, countTerm(w.Unstemmed)
		if w.Unstemmed == "" {
			exactCount = countTerm(stem)
			for _, form := range x.scheme.ListInflections(stem) {
				exactCount -= countTerm(form)
			}
		}
		if totalWeight += x.weighTerm(q, stem); exactCount > 0 {
			exactWeight += x.weighTerm(q, stem)
		}
	}
	if totalWeight == 0 || !x.scheme.KeepsUnstemmed() {
		return 1
	}
	return exactWeight / totalWeight
}

func (x *Index) measureAdjacentShare(document *analyzedDocument, q query) float64 {
	words := q.words
	var adjacentWeight, totalWeight float64
	pairCount := 0
	addPair := func(first, second analysis.QueryTerm, maxDistance int) {
		if maxDistance == 0 || pairCount == 32 {
			return
		}
		weight := min(x.weighTerm(q, first.Text), x.weighTerm(q, second.Text))
		pairCount, totalWeight = pairCount+1, totalWeight+weight
		if slices.ContainsFunc(document.texts, func(text termPositions) bool { return text.hasPair(first.Text, second.Text, maxDistance) }) {
			adjacentWeight += weight
		}
	}
	for i, w := range words {
		if w == nil {
			continue
		}
		terms := w.Alternatives[0].Terms
		if w.isPrefix {
			terms = terms[:len(terms)-1]
		}
		for j, term := range terms {
			if j > 0 {
				addPair(terms[j-1], term, int(term.Offset-terms[j-1].Offset))
			} else if i > 0 && words[i-1] != nil && !words[i-1].isPrefix {
				previous := words[i-1].Alternatives[0].Terms
				addPair(previous[len(previous)-1], term, w.index-words[i-1].index)
			}
		}
	}
	if totalWeight == 0 {
		return 1
	}
	return adjacentWeight / totalWeight
}

func (positions termPositions) hasPair(first, second string, maxDistance int) bool {
	return slices.ContainsFunc(positions[first], func(start int) bool {
		return slices.ContainsFunc(positions[second], func(end int) bool { return start < end && end <= start+maxDistance })
	})
}

package reference

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// analyzedField has the positions in each element of one attribute.
type analyzedField struct {
	boost    float64
	elements []termPositions
}

// analyzeFields returns an element for each field of scheme.
func analyzeFields(scheme *analysis.Scheme, textsByName map[string][]string) (fields []analyzedField) {
	for _, field := range scheme.Fields {
		analyzed := analyzedField{boost: field.Boost}
		for _, text := range textsByName[field.Name] {
			analyzed.elements = append(analyzed.elements, collectPositions(scheme.WithoutHTML().AnalyzeWithMarkers([]byte(text))))
		}
		fields = append(fields, analyzed)
	}
	return fields
}

func (f analyzedField) containsSequence(s sequence) bool {
	return !s.isTitleOnly && slices.ContainsFunc(f.elements, func(element termPositions) bool { return len(element.findStarts(s.Sequence)) > 0 })
}

// weightedSequence is a sequence of a query with its score in a field of boost 1.
type weightedSequence struct {
	sequence
	score float64
}

// weighFieldSequences returns the distinct sequences of q that a field can score for.
func (x *Index) weighFieldSequences(q query) (weighted []weightedSequence) {
	isSeen := map[string]bool{}
	for _, s := range q.listSequences() {
		key, sum := fmt.Sprintf("%#v", s.Sequence), 0.0
		if len(x.scheme.Fields) == 0 || s.isTitleOnly || isSeen[key] {
			continue
		}
		for _, part := range s.Parts[:max(len(s.Parts)-1, 0)] {
			if part.Text != "" {
				sum += x.weighTerm(q, part.Text)
			}
		}
		for _, token := range splitSequence(s.Sequence) {
			isToken := func(prefix sequence) bool { return prefix.Prefix == token.Prefix && prefix.Terms[0] == token.Terms[0] }
			if token.Prefix != "" {
				sum += q.scoredPrefixes[slices.IndexFunc(q.scoredPrefixes, isToken)].weight
			} else {
				sum += x.weighTerm(q, token.Terms[0].Text)
			}
		}
		isSeen[key], weighted = true, append(weighted, weightedSequence{s, sum / (1 + x.scheme.Scorer.K1)})
	}
	return weighted
}

// scoreFields returns what the fields of d add to its score, and what they would if each had all of sequences.
func (d *analyzedDocument) scoreFields(sequences []weightedSequence) (score, maxScore float64) {
	for _, field := range d.fields {
		for _, s := range sequences {
			if maxScore += field.boost * s.score; field.containsSequence(s.sequence) {
				score += field.boost * s.score
			}
		}
	}
	return score, maxScore
}

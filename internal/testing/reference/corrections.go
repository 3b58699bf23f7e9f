package reference

import (
	"slices"
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/typo"
)

// correctedWord describes one of the wordCount words of a suggestion.
type correctedWord struct {
	*pb.Correction
	typedText            string
	wordIndex, wordCount int
}

func (w *word) hasExactMatches() bool { return w.correction != nil && w.correction.DocumentCount > 0 }

// findCorrection returns nil if w stays as it was typed.
func (w *word) findCorrection(corrections []*pb.Correction) *pb.Correction {
	text := strings.TrimFunc(w.text, func(r rune) bool { return unicode.IsPunct(r) && !strings.ContainsRune(`-_@#/\%&`, r) })
	for _, correction := range corrections {
		if correction.Word == text && correction.IsPrefix == w.isPrefix && !w.isQuoted && !w.isExcluded && !w.IsOptional &&
			w.variants == nil && len(w.Alternatives[0].Terms) == 1 {
			return correction
		}
	}
	return nil
}

// substituteSuggestions returns the syntax of the corrected query. The words of s must have been analyzed and expanded.
func substituteSuggestions(s syntax, corrections []*pb.Correction) syntax {
	children := s.children
	s.children = nil
	for _, child := range children {
		child = substituteSuggestions(child, corrections)
		item := child
		for len(item.children) == 1 && item.operator != listOperator {
			item = item.children[0]
		}
		// Two words need no parentheses where no operator applies to them.
		if s.operator == listOperator && item.operator == listOperator && item.correction != nil && item.isPlainWord() && !item.hasNot {
			s.children = append(s.children, item.children...)
		} else {
			s.children = append(s.children, child)
		}
	}
	if s.operator != "" {
		return s
	}
	correction := s.word.findCorrection(corrections)
	if correction == nil {
		return s
	}
	typedText, texts := s.word.text, strings.Fields(strings.Replace(s.text, correction.Word, typo.GetSuggestion(correction), 1))
	s.text, s.correction = texts[0], &correctedWord{correction, typedText, 0, 1}
	for i := 0; i < len(texts) && len(texts) > 1; i++ {
		s.operator, s.children = listOperator, append(s.children, syntax{text: texts[i], word: new(word), correction: &correctedWord{correction, typedText, i, len(texts)}})
	}
	return s
}

func (n node) requiresExactWord(matchAny bool) bool {
	if n.isNegated || n.operator == "OR" {
		return false
	}
	return n.word != nil && n.word.hasExactMatches() || slices.ContainsFunc(n.children, func(child node) bool {
		return (!matchAny || n.operator == "AND" || !child.isWord()) && child.requiresExactWord(matchAny)
	})
}

// lowerWeight returns the weight with which a word of either field counts at most 1/ratio as much as one of the other.
func lowerWeight(scheme *analysis.Scheme, ratio float64) float64 {
	boost := max(scheme.Scorer.TitleBoost, 0.001)
	return 1 / (ratio * max(boost, 1/boost))
}

// correctWords applies the corrections of n's words, and renews their sequences.
func (n *node) correctWords(scheme *analysis.Scheme, requiresExactWord bool) {
	for i := range n.children {
		n.children[i].correctWords(scheme, requiresExactWord)
	}
	w := n.word
	if w == nil {
		return
	}
	if w.correction != nil {
		w.applyCorrection(scheme)
	}
	if requiresExactWord && !w.hasExactMatches() {
		w.weight *= lowerWeight(scheme, 32)
		for i := range w.variants {
			w.variants[i].weight *= lowerWeight(scheme, 32)
		}
	}
	n.sequences = w.listSequences()
}

func buildCandidateSequence(candidate *pb.Candidate) analysis.Sequence {
	corrected := analysis.Sequence{Terms: make([]analysis.QueryTerm, max(len(candidate.Terms), 1))}
	for i, term := range candidate.Terms {
		corrected.Terms[i] = analysis.QueryTerm{Text: term, Offset: uint32(i)}
	}
	if candidate.Terms == nil {
		corrected.Prefix = candidate.Text
	}
	return corrected
}

func (w *word) addSpellings(spellings []analysis.Sequence, weight float64) {
	for _, spelling := range spellings {
		w.variants = append(w.variants, sequence{Sequence: spelling, weight: weight, sources: []*word{w}, share: weight / float64(len(spellings))})
	}
}

func (w *word) applyCorrection(scheme *analysis.Scheme) {
	correction, suggested, weight := w.correction, w.Alternatives, 1.0
	switch typed := scheme.AnalyzeQuery(correction.typedText, w.isPrefix); {
	case w.hasExactMatches():
		weight = lowerWeight(scheme, 1024)
		for i := range w.variants {
			w.variants[i].weight *= weight / float64(correction.wordCount)
			w.variants[i].share *= weight / float64(correction.wordCount)
		}
		if w.text != correction.typedText {
			w.addSpellings(suggested, w.weight*weight/float64(correction.wordCount))
		}
		w.QueryText, w.weight = typed, 1-typed.RespelledShare
		w.IsOptional = correction.wordIndex > 0
	default:
		w.addSpellings(typed.Alternatives, 1)
	}
	for rank, candidate := range correction.Candidates {
		corrected := buildCandidateSequence(candidate)
		if rank > 0 || w.isPrefix && corrected.Prefix != suggested[0].Prefix || !w.isPrefix && formatSpelling(corrected) != formatSpelling(suggested[0]) {
			w.addSpellings([]analysis.Sequence{corrected}, weight/float64(min(rank+1, 2)))
		}
	}
}

// listTypedTerms returns the terms that a document has for w as it was typed.
func (w *word) listTypedTerms() (terms []string) {
	for rank, spelling := range w.Alternatives {
		isIndexed := rank == 0 || w.RespelledShare > 0 && len(spelling.Terms) == len(w.Alternatives[0].Terms) && spelling.Parts == nil
		if isIndexed && !w.isPrefix && w.weight > 0 {
			terms = append(terms, strings.Fields(joinTerms(spelling))...)
		}
	}
	return terms
}

package search

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/typo"
)

const (
	// If documents have a word that every match needs, it weighs exactWeight times as much as usual and its corrections
	// that much less, so those documents rank first.
	exactWeight = 32
	// optionalCorrectionWeight is that of the corrections of a word that documents have, and that a match may lack.
	optionalCorrectionWeight = 0.125
	// laterCandidateWeight is that of each candidate after the best one.
	laterCandidateWeight = 0.5
)

// trimWord removes the punctuation around a word of a sentence. It keeps that of identifiers such as --force and @ann.
func trimWord(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsPunct(r) && !strings.ContainsRune(`-_@#/\%&`, r) })
}

func findCorrection(corrections []*pb.Correction, item *queryItem) *pb.Correction {
	for _, correction := range corrections {
		if correction.IsPrefix == item.isPrefix && !item.isQuoted && correction.Word == trimWord(item.text) {
			return correction
		}
	}
	return nil
}

// collectCorrectableWord adds the word of leaf to q.correctableWords if it may have a typo.
func (q *Query) collectCorrectableWord(leaf *expression) {
	word := trimWord(leaf.item.text)
	if length := utf8.RuneCountInString(word); !leaf.isQuoted && !leaf.text.IsOptional && len(q.correctableWords) < typo.MaxWordCount &&
		typo.MinOneEditLength <= length && length <= typo.MaxLength && analysis.IsOrdinaryWord(word) && len(leaf.variants) == 0 &&
		len(leaf.text.Alternatives[0].Terms) == 1 && findCorrection(q.correctableWords, leaf.item) == nil {
		q.correctableWords = append(q.correctableWords, &pb.Correction{Word: word, IsPrefix: leaf.item.isPrefix})
	}
}

// ListCorrectableWords returns the words that may have a typo, if the request asks to correct them and has no fixed
// expansion. The caller must not modify them.
func (q *Query) ListCorrectableWords() []*pb.Correction { return q.correctableWords }

func buildCandidateSequence(candidate *pb.Candidate) (sequence analysis.Sequence) {
	if len(candidate.Terms) == 0 {
		return analysis.Sequence{Terms: []analysis.QueryTerm{{}}, Prefix: candidate.Text}
	}
	for offset, term := range candidate.Terms {
		sequence.Terms = append(sequence.Terms, analysis.QueryTerm{Text: term, Offset: uint32(offset)})
	}
	return sequence
}

// applyCorrection makes the candidates of correction variants of e. The best one replaces a word that no readable document has.
func (e *expression) applyCorrection(correction *pb.Correction, isRequired bool) {
	weight := 1.0
	if correction.DocumentCount > 0 && isRequired {
		e.weight, weight = exactWeight*e.weight, 1.0/exactWeight
	} else if correction.DocumentCount > 0 {
		weight = optionalCorrectionWeight
	}
	for rank, candidate := range correction.Candidates {
		switch sequence := buildCandidateSequence(candidate); {
		case rank > 0:
			e.variants = append(e.variants, variant{sequence, laterCandidateWeight * weight})
		case correction.DocumentCount > 0:
			e.variants = append(e.variants, variant{sequence, weight})
		default:
			e.text, e.weight = analysis.QueryText{Alternatives: []analysis.Sequence{sequence}}, 1
			if len(candidate.Terms) == 1 && candidate.Text != candidate.Terms[0] {
				e.text.Unstemmed = candidate.Text
			}
		}
	}
}

// correctWords applies the fixed corrections to the leaves of root that are not excluded, or else lists those leaves' words.
func (q *Query) correctWords(root *expression, matchAny bool) {
	corrections := q.expander.fixed.GetCorrections()
	if len(corrections) == 0 && (!q.correctsTypos || q.expander.fixed != nil) {
		return
	}
	root.visitLeaves(false, func(leaf *expression, isExcluded bool) {
		switch correction := findCorrection(corrections, leaf.item); {
		case isExcluded:
		case q.expander.fixed == nil:
			q.collectCorrectableWord(leaf)
		case correction != nil:
			leaf.applyCorrection(correction, !matchAny || len(root.operands) == 1)
		}
	})
}

// FormatCorrectedQuery returns the query of request with the suggestions of expansion, or "" if it has none.
func FormatCorrectedQuery(request *pb.SearchRequest, expansion *pb.Expansion) string {
	if len(expansion.GetCorrections()) == 0 {
		return ""
	}
	var corrected strings.Builder
	var copiedEnd int
	var visitItems func([]queryItem)
	visitItems = func(items []queryItem) {
		for i := range items {
			item := &items[i]
			if correction := findCorrection(expansion.Corrections, item); correction != nil && !item.isExcluded {
				start := item.offset + strings.Index(item.text, correction.Word)
				corrected.WriteString(request.Query[copiedEnd:start] + typo.GetSuggestion(correction))
				copiedEnd = start + len(correction.Word)
			}
			visitItems(item.members)
		}
	}
	visitItems(splitQuery(request.Query, request.IsPlain, &expander{fixed: expansion}))
	if corrected.WriteString(request.Query[copiedEnd:]); corrected.String() == request.Query {
		return ""
	}
	return corrected.String()
}

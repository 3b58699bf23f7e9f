package parser

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/typo"
)

// No weight exceeds 1, which the bounds of prefixes require.
const (
	// correctionWeight is that of the best correction of a word that documents have.
	correctionWeight = 1.0 / 1024
	// otherWordWeight is that of the other words, if every match needs such a word or one of its corrections.
	otherWordWeight = 1.0 / 32
	// laterCandidateWeight is that of each candidate after the best one.
	laterCandidateWeight = 0.5
	// MinFieldRatio is that of the highest title_boost. It keeps the weights far above minBound.
	MinFieldRatio = 0.001
)

// getFieldRatio returns the weight of the lighter field relative to the heavier. It scales correctionWeight and otherWordWeight,
// which then hold whichever fields have the words.
func getFieldRatio(scorer *analysis.ScorerConfig) float64 {
	return max(min(scorer.TitleBoost, 1/scorer.TitleBoost), MinFieldRatio)
}

// itemCorrection describes an item whose text is one of the words of a suggestion.
type itemCorrection struct {
	*pb.Correction
	typedText            string
	wordIndex, wordCount int
}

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

// findOccurrence returns nil unless correction, which may be nil, applies to item.
func findOccurrence(correction *pb.Correction, item *queryItem) *pb.WordOccurrence {
	index, exists := slices.BinarySearchFunc(correction.GetOccurrences(), item.offset, func(o *pb.WordOccurrence, offset int) int { return int(o.Offset) - offset })
	if !exists {
		return nil
	}
	return correction.Occurrences[index]
}

// collectCorrectableWord adds leaf to q.correctableWords if it may have a typo.
func (q *Query) collectCorrectableWord(leaf *expression) {
	item, word := leaf.item, trimWord(leaf.item.text)
	if length := utf8.RuneCountInString(word); leaf.isQuoted || leaf.text.IsOptional || length < typo.MinOneEditLength || length > typo.MaxLength ||
		!analysis.IsOrdinaryWord(word) || len(leaf.variants) > 0 || len(leaf.text.Alternatives[0].Terms) > 1 {
		return
	}
	correction := findCorrection(q.correctableWords, item)
	if correction == nil && len(q.correctableWords) < typo.MaxWordCount {
		correction = &pb.Correction{Word: word, IsPrefix: item.isPrefix}
		q.correctableWords = append(q.correctableWords, correction)
	}
	if correction != nil {
		isOperand := !item.isListMember || item.isTitleOnly || item.isExcluded
		correction.Occurrences = append(correction.Occurrences, &pb.WordOccurrence{Offset: uint32(item.offset), IsOperand: isOperand})
	}
}

// ListCorrectableWords returns the words that may have a typo, if the request asks to correct them and has no fixed
// expansion, or one without corrections that renews its synonyms. The caller must not modify them.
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

// listSuggestedWords returns the one or two words that replace the text of an item. needsGroup means that they need parentheses.
func listSuggestedWords(text string, correction *pb.Correction, occurrence *pb.WordOccurrence) (words []string, needsGroup bool) {
	suggestion := typo.GetSuggestion(correction)
	if needsGroup = occurrence.IsOperand && strings.Contains(suggestion, " "); !needsGroup {
		suggestion = strings.Replace(text, correction.Word, suggestion, 1)
	}
	words = strings.Fields(suggestion)
	for i, word := range words {
		if isKeyword(word) {
			words[i] = strings.ToLower(word)
		}
	}
	return words, needsGroup
}

// substituteSuggestions returns the items of the corrected query. Stop words and synonyms then apply as if the user had typed it.
func substituteSuggestions(items []queryItem, corrections []*pb.Correction) (substituted []queryItem) {
	for _, item := range items {
		correction := findCorrection(corrections, &item)
		occurrence := findOccurrence(correction, &item)
		if item.isGroup && item.condition == nil {
			item.members = substituteSuggestions(item.members, corrections)
		}
		if occurrence == nil {
			substituted = append(substituted, item)
			continue
		}
		words, needsGroup := listSuggestedWords(item.text, correction, occurrence)
		replacements := slices.Repeat([]queryItem{item}, len(words))
		for i, word := range words {
			replacement := &replacements[i]
			replacement.text, replacement.correction = word, &itemCorrection{correction, item.text, i, len(words)}
			replacement.isExcluded, replacement.isTitleOnly = item.isExcluded && !needsGroup, item.isTitleOnly && !needsGroup
		}
		if needsGroup {
			replacements = []queryItem{{isGroup: true, members: replacements, isExcluded: item.isExcluded, isTitleOnly: item.isTitleOnly}}
		}
		substituted = append(substituted, replacements...)
	}
	return substituted
}

// hasExactMatches reports whether e is a corrected word that a readable document has as it was typed.
func (e *expression) hasExactMatches() bool {
	return e.item != nil && e.item.correction != nil && e.item.correction.DocumentCount > 0
}

// requiresExactWord reports whether e has a corrected word that documents have, outside any OR and any optional word of the operator "or".
func (e *expression) requiresExactWord(matchAny bool) bool {
	if e.isNegated || e.operator == orOperator {
		return false
	}
	return e.hasExactMatches() || slices.ContainsFunc(e.operands, func(operand *expression) bool {
		return (!matchAny || e.operator == andOperator || operand.isRequired()) && operand.requiresExactWord(matchAny)
	})
}

// applyCorrection adds the typed word and the candidates to e, whose text is a word of their suggestion. If documents have the
// typed word, that becomes the text, and all else a variant of a far lower weight.
func (e *expression) applyCorrection(scheme *analysis.Scheme) {
	correction, suggested, weight := e.item.correction, e.text, 1.0
	addVariants := func(weight float64, spellings ...analysis.Sequence) {
		for _, spelling := range spellings {
			e.variants = append(e.variants, newVariant(spelling, weight, []*expression{e}, weight/float64(len(spellings))))
		}
	}
	typed := scheme.AnalyzeQuery(correction.typedText, e.item.isPrefix)
	if e.hasExactMatches() {
		weight = correctionWeight * getFieldRatio(&scheme.Scorer)
		wordWeight := weight / float64(correction.wordCount)
		for i := range e.variants {
			e.variants[i].weight, e.variants[i].sourceShare = wordWeight*e.variants[i].weight, wordWeight*e.variants[i].sourceShare
		}
		if e.item.text != correction.typedText {
			addVariants(wordWeight*e.weight, suggested.Alternatives...)
		}
		// Boosts skip an optional text, and so count the typed word once.
		e.text, e.weight, e.text.IsOptional = typed, 1-typed.RespelledShare, correction.wordIndex > 0
	} else {
		addVariants(1, typed.Alternatives...) // The count covers neither later writes, nor punctuation and the parts of identifiers.
	}
	for rank, candidate := range correction.Candidates {
		sequence := buildCandidateSequence(candidate)
		if rank > 0 {
			addVariants(laterCandidateWeight*weight, sequence)
		} else if first := suggested.Alternatives[0]; first.Prefix != sequence.Prefix || first.Prefix == "" && !slices.Equal(first.Terms, sequence.Terms) {
			addVariants(weight, sequence) // Stemming a stem can change it.
		}
	}
}

// correctWords applies the fixed corrections to the leaves of root, or else lists the words of those that are not excluded.
func (q *Query) correctWords(root *expression, matchAny bool) {
	hasCorrections := len(q.expander.fixed.GetCorrections()) > 0
	if !hasCorrections && (!q.correctsTypos || q.expander.fixed != nil && !q.expander.renewsSynonyms) {
		return
	}
	lowersOtherWords, otherWeight := root.requiresExactWord(matchAny), otherWordWeight*getFieldRatio(&q.Scheme.Scorer)
	root.visitLeaves(false, func(leaf *expression, isExcluded bool) {
		switch {
		case isExcluded:
		case !hasCorrections:
			q.collectCorrectableWord(leaf)
		case leaf.item.correction != nil:
			leaf.applyCorrection(q.Scheme)
		}
		if lowersOtherWords && !leaf.hasExactMatches() {
			leaf.weight *= otherWeight
			for i := range leaf.variants {
				leaf.variants[i].weight *= otherWeight
			}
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
			correction, replacement := findCorrection(expansion.Corrections, item), ""
			if occurrence := findOccurrence(correction, item); occurrence != nil {
				words, needsGroup := listSuggestedWords(item.text, correction, occurrence)
				if replacement = strings.Join(words, " "); needsGroup {
					replacement = "(" + replacement + ")"
				}
			}
			if replacement != "" {
				corrected.WriteString(request.Query[copiedEnd:item.offset] + replacement)
				copiedEnd = item.offset + len(item.text)
			} else if item.condition == nil {
				visitItems(item.members)
			}
		}
	}
	visitItems(splitQuery(request.Query, request.IsPlain, &expander{fixed: expansion}))
	if corrected.WriteString(request.Query[copiedEnd:]); corrected.String() == request.Query {
		return ""
	}
	return corrected.String()
}

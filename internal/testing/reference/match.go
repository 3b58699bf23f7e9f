package reference

import (
	"maps"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// termPositions maps each term of a title or body to its positions, in increasing order.
type termPositions map[string][]int

// flattenTokens returns tokens with each variant as a token of its own.
func flattenTokens(tokens []analysis.Token) (flat []analysis.Token) {
	for _, token := range tokens {
		flat = append(flat, token)
		for _, variant := range token.Variants {
			flat = append(flat, analysis.Token{Term: variant.Term, Start: variant.Start, End: variant.End, Position: token.Position})
		}
	}
	return flat
}

func collectPositions(tokens []analysis.Token) termPositions {
	positions := termPositions{}
	for _, token := range flattenTokens(tokens) {
		positions[token.Term] = append(positions[token.Term], token.Position)
	}
	return positions
}

// matchesTerm reports whether term can stand at the given index of s.Terms.
func matchesTerm(s analysis.Sequence, index int, term string) bool {
	return term == s.Terms[index].Text || index == len(s.Terms)-1 && s.Prefix != "" && strings.HasPrefix(term, s.Prefix)
}

// findStarts returns the positions at which s starts, in any order.
func (positions termPositions) findStarts(s analysis.Sequence) (starts []int) {
	last := len(s.Terms) - 1
	ends := positions[s.Terms[last].Text]
	if s.Prefix != "" {
		ends = nil
		for term := range positions {
			if matchesTerm(s, last, term) {
				ends = append(ends, positions[term]...)
			}
		}
	}
	for _, end := range ends {
		start := end - int(s.Terms[last].Offset)
		if containsAll(s.Terms[:last], func(term analysis.QueryTerm) bool {
			return positions.hasTerm(term.Text, start+int(term.Offset))
		}) && !positions.skipsPart(s, start) && (s.Parts == nil || positions.findSequenceParts(s, start) != nil) {
			starts = append(starts, start)
		}
	}
	return starts
}

func (positions termPositions) hasTerm(term string, position int) bool {
	_, found := slices.BinarySearch(positions[term], position)
	return found
}

// lacksMarker reports whether an identifier is at position, and term is not at the end of it that marker names.
func (positions termPositions) lacksMarker(marker analysis.PartMarker, term string, position int) bool {
	return term != "" && positions.hasTerm(string(analysis.IdentifierMarker.AppendTerm(nil, nil)), position) &&
		!positions.hasTerm(string(marker.AppendTerm(nil, []byte(term))), position)
}

// positionedTerm is a term at a position.
type positionedTerm struct {
	term     string
	position int
}

// anyOrdinal stands for every part of a token that repeats none, whose pairs order its parts.
const anyOrdinal = -1

// getLastOrdinal returns that of the token at position, or anyOrdinal.
func (positions termPositions) getLastOrdinal(position int) int {
	for ordinal := range analysis.WholeOrdinal {
		if positions.hasTerm(analysis.FormatOrdinalTerm(ordinal, ""), position) {
			return ordinal
		}
	}
	return anyOrdinal
}

// findSequenceParts is findParts for every ordinal from which s can continue.
func (positions termPositions) findSequenceParts(s analysis.Sequence, end int) (terms []positionedTerm) {
	lastOrdinal, lastTerm := positions.getLastOrdinal(end), s.Terms[len(s.Terms)-1]
	if lastOrdinal == anyOrdinal || lastTerm.Offset > 0 {
		return positions.findParts(s.Parts, end, lastOrdinal)
	}
	hasCompletion := func(ordinal int) bool {
		for term := range positions {
			if matchesTerm(s, len(s.Terms)-1, term) && positions.hasTerm(analysis.FormatOrdinalTerm(ordinal, term), end) {
				return true
			}
		}
		return false
	}
	for ordinal := range lastOrdinal + 1 {
		if s.Prefix == "" || hasCompletion(ordinal) || ordinal == 0 && hasCompletion(analysis.WholeOrdinal) {
			terms = append(terms, positions.findParts(s.Parts, end, ordinal)...)
		}
	}
	return terms
}

// findParts returns the terms of all occurrences of parts that end at an ordinal of the token at end, or nil if there is none.
func (positions termPositions) findParts(parts []analysis.QueryPart, end, ordinal int) (terms []positionedTerm) {
	earlier, last := parts[:len(parts)-1], parts[len(parts)-1]
	isWholeToken := func(term string) bool {
		return ordinal > 0 && ordinal == positions.getLastOrdinal(end) && !positions.lacksMarker(analysis.IdentifierMarker, term, end)
	}
	switch {
	case last.Text != "" && !positions.hasTerm(last.Text, end):
		return nil
	case len(earlier) == 0:
		return []positionedTerm{{last.Text, end}}
	case !positions.hasTerm(last.Pair, end):
	case ordinal == anyOrdinal:
		terms = positions.findParts(earlier, end, anyOrdinal)
	case ordinal > 0 && positions.hasTerm(analysis.FormatOrdinalTerm(ordinal-1, last.Pair), end):
		terms = positions.findParts(earlier, end, ordinal-1)
	case isWholeToken(last.Pair):
		terms = positions.findParts(earlier, end, 0)
	}
	if terms != nil {
		terms = append(terms, positionedTerm{last.Pair, end})
	}
	if (ordinal <= 0 || isWholeToken(last.Text)) && !positions.lacksMarker(analysis.InitialMarker, last.Text, end) &&
		!positions.lacksMarker(analysis.FinalMarker, earlier[len(earlier)-1].Text, end-1) {
		terms = append(terms, positions.findParts(earlier, end-1, positions.getLastOrdinal(end-1))...)
	}
	if terms == nil {
		return nil
	}
	return append(terms, positionedTerm{last.Text, end})
}

// skipsPart reports whether another part of an identifier is between two terms of s at different positions.
func (positions termPositions) skipsPart(s analysis.Sequence, start int) bool {
	for i, next := range s.Terms[1:] {
		previous, position := s.Terms[i], start+int(next.Offset)
		if previous.Offset == next.Offset {
			continue
		}
		terms := []string{next.Text}
		if s.Prefix != "" {
			terms = slices.Collect(maps.Keys(positions))
		}
		isInitial := func(term string) bool {
			return matchesTerm(s, i+1, term) && positions.hasTerm(term, position) && !positions.lacksMarker(analysis.InitialMarker, term, position)
		}
		marker := analysis.FinalMarker
		if i > 0 && s.Terms[i-1].Offset < previous.Offset {
			marker = analysis.IdentifierMarker
		}
		if positions.lacksMarker(marker, previous.Text, start+int(previous.Offset)) || !slices.ContainsFunc(terms, isInitial) {
			return true
		}
	}
	return false
}

func containsAll[T any](values []T, contains func(T) bool) bool {
	return !slices.ContainsFunc(values, func(value T) bool { return !contains(value) })
}

func (d *analyzedDocument) matchesNode(n node, matchAny bool) bool {
	matchesChild := func(child node) bool { return d.matchesNode(child, matchAny) }
	switch n.operator {
	case "AND":
		return n.isNegated != containsAll(n.children, matchesChild)
	case "OR":
		return n.isNegated != slices.ContainsFunc(n.children, matchesChild)
	case listOperator:
		return n.isNegated != d.matchesList(n.children, matchAny, 1)
	default:
		return n.isNegated != slices.ContainsFunc(n.sequences, func(s sequence) bool {
			hasSequence := func(text termPositions) bool { return len(text.findStarts(s.Sequence)) > 0 }
			return hasSequence(d.texts[0]) || !s.isTitleOnly && slices.ContainsFunc(d.texts[1:], hasSequence) ||
				slices.ContainsFunc(d.fields, func(field analyzedField) bool { return field.containsSequence(s) })
		})
	}
}

func (d *analyzedDocument) matchesList(items []node, matchAny bool, minWordCount int) bool {
	wordCount, foundCount, needsWord := 0, 0, true
	for _, item := range items {
		switch isMatch := d.matchesNode(item, matchAny); {
		case matchAny && item.isWord():
			if wordCount++; isMatch {
				foundCount++
			}
		case item.isOptional:
		case !isMatch:
			return false
		case item.listSequences(false) != nil:
			needsWord = false
		}
	}
	return minWordCount <= 1 && !needsWord || foundCount >= min(max(minWordCount, 1), wordCount)
}

func (d *analyzedDocument) matchesQuery(q query, minWordCount int) bool {
	return !q.matchesNothing && d.matchesList(q.items, q.matchAny, minWordCount)
}

// FindMatchedTokens returns the tokens and variants of a title or body that a query highlights, by position.
func FindMatchedTokens(scheme *analysis.Scheme, request Request, field string, isTitle bool) []analysis.Token {
	tokens := scheme.AnalyzeWithMarkers([]byte(field))
	type termInSequence struct {
		sequence analysis.Sequence
		index    int
	}
	positions, expected := collectPositions(tokens), map[int][]termInSequence{}
	var matchedParts []positionedTerm
	for _, s := range parseQuery(scheme, request).listSequences() {
		if s.isTitleOnly && !isTitle {
			continue
		}
		for _, start := range positions.findStarts(s.Sequence) {
			if s.Parts != nil {
				matchedParts = append(matchedParts, positions.findSequenceParts(s.Sequence, start)...)
			}
			for index, term := range s.Terms {
				expected[start+int(term.Offset)] = append(expected[start+int(term.Offset)], termInSequence{s.Sequence, index})
			}
		}
	}
	return slices.DeleteFunc(flattenTokens(tokens), func(token analysis.Token) bool {
		return !slices.Contains(matchedParts, positionedTerm{token.Term, token.Position}) && !slices.ContainsFunc(expected[token.Position],
			func(t termInSequence) bool { return matchesTerm(t.sequence, t.index, token.Term) })
	})
}

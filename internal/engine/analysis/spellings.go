package analysis

import (
	"slices"
	"strings"
)

// partSeparators are the characters that join the parts of an identifier or a path.
const partSeparators = `_-.:/\`

// QueryPart is a word of a query, or a part of an identifier in it. In a text, it is either at the position after the
// previous part, or in one token with it.
type QueryPart struct {
	// Text is empty if a filter removes the part, which any token then matches.
	Text string
	// Pair is the term of a token that holds the previous part and this one, or empty if none can.
	Pair string
}

// addIdentifierSpellings adds every way to divide the parts of text among adjacent tokens, such as get_userId for getUserId.
func (a *queryAnalysis) addIdentifierSpellings(text string) {
	tokens := a.listParts(text)
	// No pair starts with retry_, but every identifier that continues it has the complete part.
	if len(tokens) == 1 && a.isPrefix && int(tokens[0].end) > len(strings.TrimRight(text, partSeparators)) {
		a.addAlternative(a.analyzeSequence(strings.Trim(text, partSeparators), false))
	}
	if len(tokens) < 2 {
		return
	}
	var parts []QueryPart
	for i, t := range tokens {
		wordText, pairText := text[t.start:t.end], ""
		if i > 0 {
			previous := tokens[i-1]
			pairText = text[previous.start:previous.end] + getPairSeparator(previous, t) + wordText
		}
		if a.isPrefix && i == len(tokens)-1 && !a.addPrefixSpellings(parts, wordText, pairText) {
			return
		}
		word, pair := a.analyzeSequence(wordText, false), a.analyzeSequence(pairText, false)
		first := len(parts)
		parts = append(parts, make([]QueryPart, max(len(word.Terms), 1))...)
		for j, term := range word.Terms {
			parts[first+j].Text = term.Text
		}
		if len(pair.Terms) == 1 {
			parts[first].Pair = pair.Terms[0].Text
		}
	}
	a.addAlternative(prependParts(parts, Sequence{}, 0))
}

// addPrefixSpellings adds the sequences of parts and a prefix, which is wordText in the next token or pairText in the same.
// needsCompleteWord means that they miss a pair that has only the stem of pairText.
func (a *queryAnalysis) addPrefixSpellings(parts []QueryPart, wordText, pairText string) (needsCompleteWord bool) {
	word, pair := a.analyzeSequence(wordText, true), a.analyzeSequence(pairText, true)
	if a.addAlternative(prependParts(parts, word, 1)); len(pair.Terms) != 1 {
		return false
	}
	// The stem of the pair in file_se is a term of "files", so it does not prove the last part.
	// Without keep_unstemmed, a pair has no other term, so its stem stays if it extends into the last part.
	if stem := pair.Terms[0].Text; !strings.HasPrefix(stem, pair.Prefix) {
		needsCompleteWord = len(word.Terms) > 0 && word.Terms[0].Text != ""
		if slices.Contains(a.scheme.Analyzer.Filters, filterKeepUnstemmed) || len(stem) <= len(pair.Prefix)-len(word.Prefix) {
			pair.Terms[0].Text = ""
		}
	}
	a.addAlternative(prependParts(parts, pair, 0))
	return needsCompleteWord
}

// prependParts returns the sequence of parts and then rest. distance is the number of positions from one part to the
// next, from the last that has a term on.
func prependParts(parts []QueryPart, rest Sequence, distance uint32) Sequence {
	first := slices.IndexFunc(parts, func(part QueryPart) bool { return part.Text != "" })
	if first < 0 {
		return rest
	}
	parts = slices.Clone(parts[first:])
	offset, last := distance, len(parts)-1
	for ; parts[last].Text == ""; offset += distance {
		last--
	}
	result := Sequence{Terms: []QueryTerm{{Text: parts[last].Text}}, Prefix: rest.Prefix}
	// Within one token, the removed parts lead to the ordinal of rest.
	if distance > 0 || len(rest.Terms) == 0 {
		parts = parts[:last+1]
	}
	if parts[0].Pair = ""; len(parts) > 1 {
		result.Parts = parts
	}
	for _, term := range rest.Terms {
		result.Terms = append(result.Terms, QueryTerm{term.Text, offset + term.Offset})
	}
	return result
}

// listParts returns the tokens of text, with each identifier replaced by its parts, or nil if text can be no identifier.
func (a *queryAnalysis) listParts(text string) (parts []pendingToken) {
	a.runPipeline(text, true)
	for _, t := range a.pipeline.tokens {
		switch {
		case t.kind == kindBigram || t.kind == kindName || len(parts) > maxPartCount:
			return nil
		case t.kind == kindPart && parts[len(parts)-1].kind == kindToken:
			parts[len(parts)-1] = t
		case t.kind == kindPart || t.kind == kindToken:
			parts = append(parts, t)
		}
	}
	return parts
}

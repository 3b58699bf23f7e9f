package analysis

import (
	"slices"
	"strings"
)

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
	if len(tokens) < 2 {
		return
	}
	var parts []QueryPart
	for i, t := range tokens {
		isPrefix := a.isPrefix && i == len(tokens)-1
		word, pair := a.analyzeSequence(text[t.start:t.end], isPrefix), Sequence{}
		if i > 0 {
			previous := tokens[i-1]
			pair = a.analyzeSequence(text[previous.start:previous.end]+getPairSeparator(previous, t)+text[t.start:t.end], isPrefix)
			// The stem of the pair in user_s is that of user, and so does not prove the last part.
			if isPrefix && len(pair.Terms) == 1 && a.isStemWithin(pair.Terms[0].Text, text[previous.start:previous.end]) {
				pair.Terms[0].Text = ""
			}
		}
		if isPrefix {
			if a.addAlternative(prependParts(parts, word, 1)); len(pair.Terms) == 1 {
				a.addAlternative(prependParts(parts, pair, 0))
			}
			return
		}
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

// isStemWithin reports whether stem is the term of part, or a prefix of its unstemmed term.
func (a *queryAnalysis) isStemWithin(stem, part string) bool {
	sequence := a.analyzeSequence(part, true)
	return strings.HasPrefix(sequence.Prefix, stem) || slices.Contains(sequence.Terms, QueryTerm{Text: stem})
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

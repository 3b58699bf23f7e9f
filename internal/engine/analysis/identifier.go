package analysis

import (
	"math"
	"slices"
	"unicode/utf8"
)

// Tokens past these limits are hashes or encoded data, whose parts mean nothing.
const (
	maxPartCount            = 32
	maxHexadecimalPartCount = 3
	minHashBytes            = 7
)

// splitIdentifiers replaces each token by its parts. A token with no letter or number is removed.
func splitIdentifiers(p *pipeline) {
	for _, t := range p.takeTokensWithoutVariants() {
		if hasOnePart(t.combinedClasses) {
			p.tokens = append(p.tokens, t)
			continue
		}
		tokenCount := len(p.tokens)
		if p.appendParts(t, math.MaxInt); len(p.tokens) == tokenCount {
			p.tokens = append(p.tokens, p.sliceToken(t, 0, 0, 0))
		}
	}
}

// addIdentifierParts gives each token of several parts these, and each pair of adjacent ones, as variants.
func addIdentifierParts(p *pipeline) {
	tokens := p.takeTokens()
	for index, t := range tokens {
		if p.tokens = append(p.tokens, t); t.kind != kindToken || hasOnePart(t.combinedClasses) || hasPartVariant(tokens[index+1:]) {
			continue
		}
		first := len(p.tokens)
		t.kind = kindPart
		p.appendParts(t, maxPartCount+1)
		parts := p.tokens[first:]
		if len(parts) < 2 || len(parts) > maxPartCount || len(parts) > maxHexadecimalPartCount && isHexadecimalNumber(p.getTerm(t)) {
			p.tokens = p.tokens[:first]
			continue
		}
		for i := 1; i < len(parts); i++ {
			if pair := p.joinParts(parts[i-1], parts[i]); pair.termRange != t.termRange {
				p.tokens = append(p.tokens, pair)
			}
		}
	}
}

// hasPartVariant reports whether an earlier identifier_parts has split the token that precedes following.
func hasPartVariant(following []pendingToken) bool {
	index := slices.IndexFunc(following, func(t pendingToken) bool { return t.kind == kindToken || t.kind == kindPart })
	return index >= 0 && following[index].kind == kindPart
}

// getPairSeparator returns what a pair has between its parts, whatever the text has: nothing, unless that would merge two numbers.
func getPairSeparator(first, second pendingToken) string {
	if first.combinedClasses&second.combinedClasses&classDigit != 0 {
		return "_"
	}
	return ""
}

// joinParts returns the pair of two adjacent parts of one token.
func (p *pipeline) joinParts(first, second pendingToken) pendingToken {
	pair := pendingToken{
		termRange{first.termStart, second.termEnd}, textRange{first.start, second.end}, first.combinedClasses | second.combinedClasses, kindPartPair,
	}
	if first.termEnd != second.termStart {
		termStart := len(p.termBytes)
		p.copyTermPrefix(first, len(p.getTerm(first)))
		p.termBytes = append(p.termBytes, getPairSeparator(first, second)...)
		p.attributeBytes(second, 0)
		p.copyTermPrefix(second, len(p.getTerm(second)))
		p.replaceTerm(&pair, termStart)
	}
	return pair
}

// isHexadecimalNumber reports whether text may be a hash or a random ID, which seldom repeats.
func isHexadecimalNumber(text []byte) bool {
	isOther := func(character byte) bool { return character-'0' > 9 && character|0x20-'a' > 'f'-'a' }
	return len(text) >= minHashBytes && !slices.ContainsFunc(text, isOther)
}

func hasOnePart(combinedClasses runeClass) bool {
	category := combinedClasses & classCategories
	return category == classLower || category == classCaseless || category == classDigit
}

// appendParts appends up to maxCount identifier parts of t to p.tokens.
func (p *pipeline) appendParts(t pendingToken, maxCount int) {
	term, first := p.getTerm(t), len(p.tokens)
	for start := 0; start < len(term) && len(p.tokens)-first < maxCount; {
		class, size := decodeRuneClass(term[start:])
		if class&classAlphanumeric != 0 {
			size, class = measurePart(term[start:], class, size)
			p.tokens = append(reserveSlice(p.tokens, 1), p.sliceToken(t, start, start+size, class))
		}
		start += size
	}
}

// measurePart returns the byte count and the combined classes of the identifier part that begins term.
// The first rune of term is alphanumeric, and has the class previous and the byte count end.
func measurePart(term []byte, previous runeClass, end int) (int, runeClass) {
	classes, partClasses := previous, previous
	for offset := end; offset < len(term); {
		r, size := utf8.DecodeRune(term[offset:])
		class := getRuneClass(r)
		offset += size
		switch {
		case class&classAlphanumeric != 0:
			if isPartBoundary(previous, class, term[offset:]) {
				return end, partClasses
			}
			previous = class
		case class&classFormat != 0:
			classes |= class
			continue
		case class&classMark != 0:
		case isInnerPunctuation(previous, r, term[offset:]):
			previous &= classDigit // Discarding the case keeps "O'Brien" and "l'Europe" whole.
		default:
			return end, partClasses
		}
		classes |= class
		end, partClasses = offset, classes
	}
	return end, partClasses
}

// isPartBoundary reports whether a part ends between two alphanumeric runes. rest follows the second.
func isPartBoundary(previous, current runeClass, rest []byte) bool {
	switch {
	case (previous^current)&classDigit != 0:
		return true
	case current&classUpper == 0:
		return false
	case previous&classUpper == 0:
		return previous&classLower != 0
	}
	// The last capital of an acronym starts the next part (HTTPServer), unless a plural follows (URLs).
	next, size := peekBaseRune(rest)
	if next == 's' {
		next, _ = peekBaseRune(rest[size:])
	}
	return getRuneClass(next)&classLower != 0
}

// isInnerPunctuation reports whether r belongs to a word (don't) or a number (3.14, 1,000). rest follows r.
func isInnerPunctuation(previous runeClass, r rune, rest []byte) bool {
	next, _ := decodeRuneClass(rest)
	switch r {
	case '\'', '’':
		return previous&classDigit == 0 && next&classLetter != 0
	case '.', ',':
		return previous&next&classDigit != 0
	default:
		return false
	}
}

// peekBaseRune returns the first rune of text that is not a mark and the offset of its end,
// or utf8.RuneError if there is none.
func peekBaseRune(text []byte) (rune, int) {
	for offset := 0; ; {
		r, size := utf8.DecodeRune(text[offset:])
		offset += size
		if getRuneClass(r)&classMark == 0 {
			return r, offset
		}
	}
}

package analysis

import (
	"github.com/clipperhouse/uax29/v2/words"
)

const (
	tokenizerSimple     = "simple"
	tokenizerWhitespace = "whitespace"
	tokenizerUnicode    = "unicode"
	tokenizerWords      = "words"
)

// A tokenizer adds the tokens of p.termBytes[start:end], which is valid UTF-8, to p.
type tokenizer func(p *pipeline, start, end int)

var tokenizers = map[string]tokenizer{
	tokenizerSimple: func(p *pipeline, start, end int) {
		tokenizeRuns(p, start, end, classAlphanumeric|classMark, true)
	},
	tokenizerWhitespace: func(p *pipeline, start, end int) { tokenizeRuns(p, start, end, classSpace, false) },
	tokenizerUnicode:    tokenizeUnicode,
	tokenizerWords:      tokenizeWords,
}

// tokenizeRuns adds each maximal run of runes whose membership in classes equals isMember.
func tokenizeRuns(p *pipeline, start, end int, classes runeClass, isMember bool) {
	var runClasses runeClass
	for offset := start; offset < end; {
		class, size := decodeRuneClass(p.termBytes[offset:end])
		if (class&classes != 0) == isMember {
			runClasses |= class
		} else {
			if start < offset {
				p.addToken(start, offset, runClasses)
			}
			start, runClasses = offset+size, 0
		}
		offset += size
	}
	if start < end {
		p.addToken(start, end, runClasses)
	}
}

// isolatedRuneBytes is the UTF-8 length of every rune that startsWithIsolatedRune accepts.
const isolatedRuneBytes = 3

// startsWithIsolatedRune reports whether text starts with a common Han character or a hiragana
// letter. UAX #29 breaks before each of them, and after it unless a mark or format character follows.
func startsWithIsolatedRune(text []byte) bool {
	if len(text) < isolatedRuneBytes || text[0]&0xf0 != 0xe0 {
		return false
	}
	r := rune(text[0]&0x0f)<<12 | rune(text[1]&0x3f)<<6 | rune(text[2]&0x3f)
	return r >= 0x4e00 && r <= 0x9fff || r >= 0x3041 && r <= 0x3096
}

// tokenizeUnicode is tokenizeSegments, without calling the segmenter inside a run of isolated runes.
func tokenizeUnicode(p *pipeline, start, end int) {
	text := p.termBytes[:end]
	for offset := start; offset < end; {
		next := offset + isolatedRuneBytes
		if !startsWithIsolatedRune(text[offset:]) || next < end && !startsWithIsolatedRune(text[next:]) {
			offset++
			continue
		}
		if start < offset {
			tokenizeSegments(p, start, offset)
		}
		p.addToken(offset, next, classCaseless|classNonASCII|classCJK|classUnspaced)
		start, offset = next, next
	}
	if start < end {
		tokenizeSegments(p, start, end)
	}
}

// tokenizeSegments adds each UAX #29 word segment that holds a letter or a number.
//
// The standard attaches marks to a preceding space, and direction marks and narrow no-break spaces to the adjacent
// word. No query would contain those, so a token starts at the segment's first letter, number or connector, and
// excludes trailing spaces and format characters.
func tokenizeSegments(p *pipeline, start, end int) {
	segments := words.FromBytes(p.termBytes[start:end])
	for segments.Next() {
		tokenStart, tokenEnd := -1, 0
		var classes, tokenClasses runeClass
		for offset, segmentEnd := start+segments.Start(), start+segments.End(); offset < segmentEnd; {
			class, size := decodeRuneClass(p.termBytes[offset:segmentEnd])
			if tokenStart < 0 && class&(classAlphanumeric|classConnector) != 0 {
				tokenStart, classes = offset, 0
			}
			classes |= class
			offset += size
			if class&(classSpace|classFormat) == 0 {
				tokenEnd, tokenClasses = offset, classes
			}
		}
		if tokenClasses&classAlphanumeric != 0 {
			p.addToken(tokenStart, tokenEnd, tokenClasses)
		}
	}
}

package analysis

import (
	"github.com/clipperhouse/uax29/v2/words"
)

const (
	tokenizerSimple     = "simple"
	tokenizerWhitespace = "whitespace"
	tokenizerUnicode    = "unicode"
)

// A tokenizer adds the tokens of p.termBytes[start:end], which is valid UTF-8, to p.
type tokenizer func(p *pipeline, start, end int)

var tokenizers = map[string]tokenizer{
	tokenizerSimple: func(p *pipeline, start, end int) {
		tokenizeRuns(p, start, end, classAlphanumeric|classMark, true)
	},
	tokenizerWhitespace: func(p *pipeline, start, end int) { tokenizeRuns(p, start, end, classSpace, false) },
	tokenizerUnicode:    tokenizeWords,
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

// tokenizeWords adds each UAX #29 word segment that holds a letter or a number.
//
// The standard attaches marks to a preceding space, and direction marks and narrow no-break spaces to the adjacent
// word. No query would contain those, so a token starts at the segment's first letter, number or connector, and
// excludes trailing spaces and format characters.
func tokenizeWords(p *pipeline, start, end int) {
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

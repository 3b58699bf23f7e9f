package analysis

import (
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"
)

// A piece is a range of text that is cut only at ASCII bytes which no token can contain or depend on. Analyzing each
// piece by itself therefore gives the tokens of the whole text, and the result for a piece can be cached.

// byteClass has one bit in each 16-bit lane, so that shifting and combining the classes of 16 bytes
// yields four bit masks at once. A byte with no bit is a separator.
type byteClass uint64

const (
	letterLane = 16 * iota
	digitLane
	letterJoinerLane // Part of a piece only between two letters.
	digitJoinerLane  // Part of a piece only between two digits.

	blockBytes = 64
)

type byteClasses [256]byteClass

// buildByteClasses returns the classes that cut pieces for config. A byte outside ASCII is both a letter and a digit.
func buildByteClasses(config AnalyzerConfig) *byteClasses {
	var extraLetters, letterJoiners, digitJoiners string
	switch {
	case config.Tokenizer != tokenizerUnicode:
	case len(config.Filters) > 0 && config.Filters[0] == filterSplitIdentifiers:
		// The filter splits at every other joiner, so cutting there too gives the same tokens from fewer distinct pieces.
		letterJoiners, digitJoiners = `'`, `.,`
	default:
		// UAX #29 rules WB6 to WB13b.
		extraLetters, letterJoiners, digitJoiners = `_`, `.:'"`, `.,;'`
	}
	classes := new(byteClasses)
	for i := range classes {
		r := rune(i)
		switch class := getRuneClass(r); {
		case r >= utf8.RuneSelf:
			classes[i] = 1<<letterLane | 1<<digitLane
		case class&classDigit != 0:
			classes[i] = 1 << digitLane
		case class&classLetter != 0 || strings.ContainsRune(extraLetters, r),
			config.Tokenizer == tokenizerWhitespace && class&classSpace == 0:
			classes[i] = 1 << letterLane
		}
		if strings.ContainsRune(letterJoiners, r) {
			classes[i] |= 1 << letterJoinerLane
		}
		if strings.ContainsRune(digitJoiners, r) {
			classes[i] |= 1 << digitJoinerLane
		}
	}
	return classes
}

// findSeparator returns the offset of the first separator at or after offset, or len(text).
func (c *byteClasses) findSeparator(text []byte, offset int) int {
	for offset < len(text) && c[text[offset]] != 0 {
		offset++
	}
	return min(offset, len(text))
}

// appendPieceBounds appends the start and end offset of each piece in text[:byteCount].
// text must continue with at least blockBytes+1 separators.
func (c *byteClasses) appendPieceBounds(bounds []uint32, text []byte, byteCount int) []uint32 {
	var lettersBefore, digitsBefore, membersBefore uint64
	for offset := 0; offset <= byteCount; offset += blockBytes {
		block := (*[blockBytes + 1]byte)(text[offset:])
		letters, digits, letterJoiners, digitJoiners := c.classifyBlock(block)
		next := uint64(c[block[blockBytes]])
		afterLetter, beforeLetter := letters<<1|lettersBefore>>63, letters>>1|next>>letterLane<<63
		afterDigit, beforeDigit := digits<<1|digitsBefore>>63, digits>>1|next>>digitLane<<63
		// A letter joiner after a byte outside ASCII is always kept: a Hebrew word may end in an apostrophe (WB7a).
		members := letters | digits | letterJoiners&afterLetter&(beforeLetter|afterDigit) | digitJoiners&afterDigit&beforeDigit
		bounds = appendBitIndexes(bounds, members^(members<<1|membersBefore>>63), uint32(offset))
		lettersBefore, digitsBefore, membersBefore = letters, digits, members
	}
	return bounds
}

// classifyBlock returns the mask of each lane, in which bit i describes block[i].
func (c *byteClasses) classifyBlock(block *[blockBytes + 1]byte) (letters, digits, letterJoiners, digitJoiners uint64) {
	for offset := 0; offset < blockBytes; offset += 16 {
		b := (*[16]byte)(block[offset:])
		lanes := uint64(c.classifyFourBytes(b[0:4]) | c.classifyFourBytes(b[4:8])<<4 |
			c.classifyFourBytes(b[8:12])<<8 | c.classifyFourBytes(b[12:16])<<12)
		letters = letters>>16 | lanes>>letterLane<<48
		digits = digits>>16 | lanes>>digitLane<<48
		letterJoiners = letterJoiners>>16 | lanes>>letterJoinerLane<<48
		digitJoiners = digitJoiners>>16 | lanes>>digitJoinerLane<<48
	}
	return letters, digits, letterJoiners, digitJoiners
}

func (c *byteClasses) classifyFourBytes(b []byte) byteClass {
	return c[b[0]] + 2*c[b[1]] + 4*(c[b[2]]+2*c[b[3]])
}

// appendBitIndexes appends base plus the index of each set bit. It writes groups of 8 and discards the excess,
// which makes the loop count predictable.
func appendBitIndexes(indexes []uint32, mask uint64, base uint32) []uint32 {
	start, end := len(indexes), len(indexes)+bits.OnesCount64(mask)
	indexes = slices.Grow(indexes, 64)[:start+64]
	for ; start < end; start += 8 {
		group := (*[8]uint32)(indexes[start:])
		group[0], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[1], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[2], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[3], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[4], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[5], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[6], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
		group[7], mask = base+uint32(bits.TrailingZeros64(mask)), mask&(mask-1)
	}
	return indexes[:end]
}

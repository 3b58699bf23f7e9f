package analysis

import (
	"math"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"
)

// A piece is a range of text that is cut only beside ASCII bytes, where no token can cross or depend on the other side.
// Analyzing each piece by itself therefore gives the tokens of the whole text, and its result can be cached.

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

// pieceCutter finds the pieces of a text.
type pieceCutter struct {
	classes [256]byteClass // A byte outside ASCII is both a letter and a digit.
	// digitCutMask is all ones if a piece also ends between an ASCII letter and an ASCII digit, and otherwise 0.
	digitCutMask uint64
}

func newPieceCutter(config AnalyzerConfig) *pieceCutter {
	c := new(pieceCutter)
	// With the whitespace tokenizer, punctuation counts as a letter, and a cut could leave it as a token of its own.
	splitsFirst := len(config.Filters) > 0 && config.Filters[0] == filterSplitIdentifiers && config.Tokenizer != tokenizerWhitespace
	if splitsFirst {
		c.digitCutMask = math.MaxUint64
	}
	var extraLetters, letterJoiners, digitJoiners string
	switch {
	case config.Tokenizer == tokenizerWords:
		extraLetters = `+#`
	case config.Tokenizer != tokenizerUnicode:
	case splitsFirst:
		// The filter splits at every other joiner, so cutting there too gives the same tokens from fewer distinct pieces.
		letterJoiners, digitJoiners = `'`, `.,`
	default:
		// UAX #29 rules WB6 to WB13b.
		extraLetters, letterJoiners, digitJoiners = `_`, `.:'"`, `.,;'`
	}
	classes := &c.classes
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
	return c
}

// findSeparator returns the offset of the first separator at or after offset, or len(text).
func (c *pieceCutter) findSeparator(text []byte, offset int) int {
	for offset < len(text) && c.classes[text[offset]] != 0 {
		offset++
	}
	return min(offset, len(text))
}

// appendPieces appends the start and end offset of each piece in text[:byteCount].
// text must continue with at least blockBytes+1 separators.
func (c *pieceCutter) appendPieces(starts, ends []uint32, text []byte, byteCount int) ([]uint32, []uint32) {
	var lettersBefore, digitsBefore, membersBefore uint64
	for offset := 0; offset <= byteCount; offset += blockBytes {
		block := (*[blockBytes + 1]byte)(text[offset:])
		letters, digits, letterJoiners, digitJoiners := c.classifyBlock(block)
		next := uint64(c.classes[block[blockBytes]])
		afterLetter, beforeLetter := letters<<1|lettersBefore>>63, letters>>1|next>>letterLane<<63
		afterDigit, beforeDigit := digits<<1|digitsBefore>>63, digits>>1|next>>digitLane<<63
		// A letter joiner after a byte outside ASCII is always kept: a Hebrew word may end in an apostrophe (WB7a).
		members := letters | digits | letterJoiners&afterLetter&(beforeLetter|afterDigit) | digitJoiners&afterDigit&beforeDigit
		afterMember := members<<1 | membersBefore>>63
		// Both bytes are exactly one of letter and digit, and they differ.
		digitCuts := (letters ^ digits) & (afterLetter ^ afterDigit) & (letters ^ afterLetter) & c.digitCutMask
		starts = appendBitIndexes(starts, members&^afterMember|digitCuts, uint32(offset))
		ends = appendBitIndexes(ends, afterMember&^members|digitCuts, uint32(offset))
		lettersBefore, digitsBefore, membersBefore = letters, digits, members
	}
	return starts, ends
}

// classifyBlock returns the mask of each lane, in which bit i describes block[i].
func (c *pieceCutter) classifyBlock(block *[blockBytes + 1]byte) (letters, digits, letterJoiners, digitJoiners uint64) {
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

func (c *pieceCutter) classifyFourBytes(b []byte) byteClass {
	return c.classes[b[0]] + 2*c.classes[b[1]] + 4*(c.classes[b[2]]+2*c.classes[b[3]])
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

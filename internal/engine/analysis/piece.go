package analysis

import (
	"math"
	"math/bits"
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

	laneCount  = 4
	blockBytes = 64
)

// blockMasks has the mask of each lane, in which bit i describes byte i of a block. A byte outside ASCII is always
// part of a piece, so its joiner bits are unspecified.
type blockMasks struct{ letters, digits, letterJoiners, digitJoiners uint64 }

// pieceCutter finds the pieces of a text.
type pieceCutter struct {
	classes [256]byteClass // A byte outside ASCII is both a letter and a digit.
	// bitmaps has the ASCII part of classes by lane: byte b is bit b/16 of element b%16.
	bitmaps [laneCount][16]byte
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
		for lane := range c.bitmaps {
			c.bitmaps[lane][i%16] |= byte(classes[i]>>(16*lane)&1) << (i / 16)
		}
	}
	return c
}

// loadWindow makes w about windowBytes of text from start on, with its pieces, and returns the start of the next window.
func (c *pieceCutter) loadWindow(w *window, text []byte, start int) int {
	for byteCount := windowBytes; ; byteCount *= 2 {
		end := min(start+byteCount, len(text))
		w.text, w.offset = reserveSlice(w.text[:0], end-start+len(windowPadding)), uint32(start)
		w.text = append(append(w.text, text[start:end]...), windowPadding...)
		c.findPieces(w)
		last := len(w.starts) - 1
		if byteCount > windowBytes {
			// A long piece is alone in its window.
			last = min(last, 1)
		}
		if last < 0 || end == len(text) && (last == 0 || byteCount == windowBytes) {
			return end
		}
		// The last piece may continue after the window.
		if lastStart := int(w.starts[last]); lastStart > start {
			w.starts, w.ends = w.starts[:last], w.ends[:last]
			return lastStart
		}
	}
}

// findPieces sets w.starts and w.ends to the pieces of w.
func (c *pieceCutter) findPieces(w *window) {
	// The last block is padding.
	blockCount := len(w.text)/blockBytes - 1
	w.masks, w.boundaries = resizeSlice(w.masks, blockCount+1), resizeSlice(w.boundaries, 2*blockCount)
	masks, starts, ends := w.masks, w.boundaries[:blockCount], w.boundaries[blockCount:]
	c.classifyBlocks(w.text, masks)
	capacity := blockBytes
	var lettersBefore, digitsBefore, membersBefore uint64
	for i := range starts {
		letters, digits, letterJoiners, digitJoiners := masks[i].letters, masks[i].digits, masks[i].letterJoiners, masks[i].digitJoiners
		afterLetter, beforeLetter := letters<<1|lettersBefore>>63, letters>>1|masks[i+1].letters<<63
		afterDigit, beforeDigit := digits<<1|digitsBefore>>63, digits>>1|masks[i+1].digits<<63
		// A letter joiner after a byte outside ASCII is always kept: a Hebrew word may end in an apostrophe (WB7a).
		members := letters | digits | letterJoiners&afterLetter&(beforeLetter|afterDigit) | digitJoiners&afterDigit&beforeDigit
		afterMember := members<<1 | membersBefore>>63
		// Both bytes are exactly one of letter and digit, and they differ.
		digitCuts := (letters ^ digits) & (afterLetter ^ afterDigit) & (letters ^ afterLetter) & c.digitCutMask
		starts[i], ends[i] = members&^afterMember|digitCuts, afterMember&^members|digitCuts
		capacity += int((starts[i]|-starts[i])>>63) * blockBytes
		lettersBefore, digitsBefore, membersBefore = letters, digits, members
	}
	w.starts, w.ends = resizeSlice(w.starts[:0], capacity), resizeSlice(w.ends[:0], capacity)
	w.starts, w.ends = w.starts[:listBitIndexes(starts, w.starts, w.offset)], w.ends[:listBitIndexes(ends, w.ends, w.offset)]
}

func (c *pieceCutter) classifyBlocksPortable(text []byte, masks []blockMasks) {
	for i := range masks {
		masks[i] = c.classifyBlock((*[blockBytes]byte)(text[i*blockBytes:]))
	}
}

func (c *pieceCutter) classifyBlock(block *[blockBytes]byte) blockMasks {
	var letters, digits, letterJoiners, digitJoiners uint64
	for offset := 0; offset < blockBytes; offset += 16 {
		b := (*[16]byte)(block[offset:])
		lanes := uint64(c.classifyFourBytes(b[0:4]) | c.classifyFourBytes(b[4:8])<<4 |
			c.classifyFourBytes(b[8:12])<<8 | c.classifyFourBytes(b[12:16])<<12)
		letters = letters>>16 | lanes>>letterLane<<48
		digits = digits>>16 | lanes>>digitLane<<48
		letterJoiners = letterJoiners>>16 | lanes>>letterJoinerLane<<48
		digitJoiners = digitJoiners>>16 | lanes>>digitJoinerLane<<48
	}
	return blockMasks{letters, digits, letterJoiners, digitJoiners}
}

func (c *pieceCutter) classifyFourBytes(b []byte) byteClass {
	return c.classes[b[0]] + 2*c.classes[b[1]] + 4*(c.classes[b[2]]+2*c.classes[b[3]])
}

// listBitIndexesPortable writes base plus the index of each set bit of masks to indexes, which has room for blockBytes more.
// It writes groups of 8 and discards the excess, which makes the loop count predictable.
func listBitIndexesPortable(masks []uint64, indexes []uint32, base uint32) (count int) {
	for _, mask := range masks {
		start := count
		for count += bits.OnesCount64(mask); start < count; start += 8 {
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
		base += blockBytes
	}
	return count
}

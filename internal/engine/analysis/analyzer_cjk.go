package analysis

import (
	"slices"
)

// A sentence of CJK text is one piece that never repeats, so Analyzer forms the terms of its plain characters itself.

const plainCharacterBytes = 3

// runMode says what a scheme makes of a run of plain characters.
type runMode uint8

const (
	runsAsPieces     runMode = iota // Only the pipeline knows.
	runsAsBigrams                   // As cjk_bigrams.
	runsAsCharacters                // As the words tokenizer.
)

func getRunMode(config AnalyzerConfig) runMode {
	mapsCharacters := func(name string) bool { return name == "lowercase" || name == "fold_accents" }
	remaining := slices.DeleteFunc(slices.Clone(config.Filters), mapsCharacters)
	if len(remaining) > 0 && remaining[0] == filterSplitIdentifiers && config.Tokenizer != tokenizerWords {
		remaining = remaining[1:]
	}
	splitsTokens := func(name string) bool { return name == filterSplitIdentifiers || name == filterCJKBigrams }
	switch {
	case config.Tokenizer == tokenizerWords && !slices.ContainsFunc(remaining, splitsTokens):
		return runsAsCharacters
	case config.Tokenizer == tokenizerUnicode && slices.Index(remaining, filterCJKBigrams) == 0 &&
		!slices.Contains(remaining[1:], filterCJKBigrams):
		return runsAsBigrams
	default:
		return runsAsPieces
	}
}

// characterSet is a bitmap of characters that have 3 bytes in UTF-8.
type characterSet [1 << 10]uint64

// newCharacterSet takes the first and the last character of each range.
func newCharacterSet(bounds string) *characterSet {
	set := new(characterSet)
	for pair := range slices.Chunk([]rune(bounds), 2) {
		for r := pair[0]; r <= pair[1]; r++ {
			set[r/64] |= 1 << (r % 64)
		}
	}
	return set
}

var (
	// plainCharacters are the kana, the common Han characters and the Hangul syllables. No filter changes them.
	plainCharacters = newCharacterSet("\u3041\u3096" + "\u30a1\u30fa" + "ーー" + "\u4e00\u9fff" + "\uac00\ud7a3")
	// plainSeparators are punctuation that is no token, and has no effect on a token beside a plain character.
	plainSeparators = newCharacterSet("\u3000。" + "《】" + "！！" + "（）" + "，，" + "？？" + "“”" + "・・")
)

// skipMembers returns the offset in text after the members of s from offset on.
func (s *characterSet) skipMembers(text []byte, offset int) int {
	rest := text[offset:]
	for ; len(rest) >= plainCharacterBytes; rest = rest[plainCharacterBytes:] {
		high, middle, low := uint(rest[0]^0xe0), uint(rest[1]^0x80), uint(rest[2]^0x80)
		if high<<2|middle|low >= 64 || s[(high<<6|middle)%uint(len(s))]>>(low%64)&1 == 0 {
			break
		}
	}
	return len(text) - len(rest)
}

func isASCIIAlphanumeric(character byte) bool {
	return isASCIILetter(character) || isASCIIDigit(character)
}

// findRun returns the first run of plain characters in piece that can be analyzed by itself, or an empty range at the end.
func findRun(piece []byte) (start, end int) {
	for ; start < len(piece); start = end + 1 {
		if end = plainCharacters.skipMembers(piece, start); end == start {
			continue
		}
		previous := max(start-plainCharacterBytes, 0)
		if (start == 0 || isASCIIAlphanumeric(piece[start-1]) || plainSeparators.skipMembers(piece, previous) == start) &&
			(end == len(piece) || isASCIIAlphanumeric(piece[end]) || plainSeparators.skipMembers(piece, end) > end) {
			return start, end
		}
	}
	return len(piece), len(piece)
}

// appendPieceWithRuns is appendPiece for a scheme with a runMode.
func (a *Analyzer) appendPieceWithRuns(piece []byte, offset uint32, field *Field) {
	for len(piece) > 0 && a.checkSectionInPiece(field) {
		start, end := findRun(piece)
		if plainSeparators.skipMembers(piece, 0) < start {
			a.flushRuns(field)
			a.appendPiece(piece[:start], offset, field)
		}
		if start < end {
			a.queueRun(offset+uint32(start), offset+uint32(end), field)
		}
		piece, offset = piece[end:], offset+uint32(end)
	}
	a.flushRuns(field)
}

// queueRun collects the terms of a run. They are looked up with those of the next runs, so that the cache misses overlap.
func (a *Analyzer) queueRun(start, end uint32, field *Field) {
	const bigramBytes, maxQueuedCount = 2 * plainCharacterBytes, 512
	tokenBytes := uint32(plainCharacterBytes)
	if a.runMode == runsAsBigrams {
		tokenBytes = min(bigramBytes, end-start)
	}
	for ; start < end && a.checkSectionInPiece(field); start += maxQueuedCount * plainCharacterBytes {
		limit := start + maxQueuedCount*plainCharacterBytes
		a.scratch.runTokens.addSubstrings(start, limit, end, tokenBytes)
		if a.runMode == runsAsCharacters {
			a.scratch.runBigrams.addSubstrings(start, limit, end, bigramBytes)
		}
		if len(a.scratch.runTokens.starts) >= maxQueuedCount {
			a.flushRuns(field)
		}
	}
}

// addSubstrings adds a piece of byteCount bytes at each plain character from start to limit, unless it would pass end.
func (w *window) addSubstrings(start, limit, end, byteCount uint32) {
	starts, ends := w.starts, w.ends
	for ; start < limit && start+byteCount <= end; start += plainCharacterBytes {
		starts, ends = append(starts, start), append(ends, start+byteCount)
	}
	w.starts, w.ends = starts, ends
}

// flushRuns appends the queued runs to field.
func (a *Analyzer) flushRuns(field *Field) {
	tokens, bigrams, token := &a.scratch.runTokens, &a.scratch.runBigrams, len(field.Terms)
	if len(tokens.starts) == 0 {
		return
	}
	for _, w := range [...]*window{tokens, bigrams} {
		w.text, w.offset = a.scratch.window.text, a.scratch.window.offset
		a.vocabulary.internPieces(w)
	}
	a.appendWholePieces(tokens, 0, len(tokens.values), field)
	field.Variants = reserveSlice(field.Variants, len(bigrams.values))
	for i, term := range bigrams.values {
		for field.Starts[token] < bigrams.starts[i] {
			token++
		}
		field.Variants = append(field.Variants, FieldVariant{term, uint32(token), bigrams.starts[i], bigrams.ends[i]})
	}
	tokens.starts, tokens.ends, bigrams.starts, bigrams.ends = tokens.starts[:0], tokens.ends[:0], bigrams.starts[:0], bigrams.ends[:0]
}

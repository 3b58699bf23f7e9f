package analysis

import (
	"slices"
	"strings"
	"unicode/utf8"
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
	remaining := slices.DeleteFunc(slices.Clone(config.Filters), func(name string) bool { return name == "lowercase" || name == "fold_accents" })
	if len(remaining) > 0 && remaining[0] == filterSplitIdentifiers && config.Tokenizer != tokenizerWords {
		remaining = remaining[1:]
	}
	splitsTokens := func(name string) bool { return name == filterSplitIdentifiers || name == filterCJKBigrams }
	switch {
	case config.Tokenizer == tokenizerWords && !slices.ContainsFunc(remaining, splitsTokens):
		return runsAsCharacters
	case config.Tokenizer == tokenizerUnicode && slices.Index(remaining, filterCJKBigrams) == 0 && !slices.Contains(remaining[1:], filterCJKBigrams):
		return runsAsBigrams
	default:
		return runsAsPieces
	}
}

// plainCharacters has a bit for each common Han character, kana and Hangul syllable. No filter changes these.
var plainCharacters = func() (bitmap [1 << 10]uint64) {
	for _, bounds := range [][2]rune{{0x3041, 0x3096}, {0x30a1, 0x30fa}, {0x30fc, 0x30fc}, {0x4e00, 0x9fff}, {0xac00, 0xd7a3}} {
		for r := bounds[0]; r <= bounds[1]; r++ {
			bitmap[r/64] |= 1 << (r % 64)
		}
	}
	return bitmap
}()

// skipPlainCharacters returns the offset in text after the plain characters from offset on.
func skipPlainCharacters(text []byte, offset int) int {
	for ; offset+plainCharacterBytes <= len(text); offset += plainCharacterBytes {
		high, middle, low := uint(text[offset]^0xe0), uint(text[offset+1]^0x80), uint(text[offset+2]^0x80)
		if high >= 16 || middle|low >= 64 || plainCharacters[high<<6|middle]>>low&1 == 0 {
			break
		}
	}
	return offset
}

// isRunBoundary reports whether r, beside a plain character, has no effect on it and is not affected by it.
func isRunBoundary(r rune) bool {
	return r < utf8.RuneSelf && (isASCIILetter(byte(r)) || isASCIIDigit(byte(r))) || strings.ContainsRune("。、，\u3000！？（）「」『』【】《》“”・", r)
}

// findRun returns the first run of plain characters in piece that can be analyzed by itself, or an empty range at the end.
func findRun(piece []byte) (start, end int) {
	for ; start < len(piece); start = end + 1 {
		if end = skipPlainCharacters(piece, start); end == start {
			continue
		}
		before, _ := utf8.DecodeLastRune(piece[:start])
		after, _ := utf8.DecodeRune(piece[end:])
		if (start == 0 || isRunBoundary(before)) && (end == len(piece) || isRunBoundary(after)) {
			return start, end
		}
	}
	return len(piece), len(piece)
}

// appendPieceWithRuns is appendPiece for a scheme with a runMode.
func (a *Analyzer) appendPieceWithRuns(piece []byte, offset uint32, field *Field) {
	for len(piece) > 0 {
		start, end := findRun(piece)
		if start > 0 {
			a.appendPiece(piece[:start], offset, field)
		}
		if start < end {
			a.appendRun(piece[start:end], offset+uint32(start), field)
		}
		piece, offset = piece[end:], offset+uint32(end)
	}
}

func (a *Analyzer) appendRun(run []byte, offset uint32, field *Field) {
	const bigramBytes = 2 * plainCharacterBytes
	firstToken, tokenBytes := uint32(len(field.Terms)), plainCharacterBytes
	if a.runMode == runsAsBigrams {
		tokenBytes = min(bigramBytes, len(run))
	}
	for w := range a.internSubstrings(run, offset, tokenBytes) {
		a.appendWholePieces(w, 0, len(w.values), field)
	}
	if a.runMode != runsAsCharacters {
		return
	}
	for w := range a.internSubstrings(run, offset, bigramBytes) {
		field.Variants = reserveSlice(field.Variants, len(w.values))
		for i, term := range w.values {
			field.Variants = append(field.Variants, FieldVariant{term, firstToken + uint32(i), w.starts[i], w.ends[i]})
		}
		firstToken += uint32(len(w.values))
	}
}

// internSubstrings yields, in batches, the terms of termBytes that start at each character of run, a part of a window.
func (a *Analyzer) internSubstrings(run []byte, offset uint32, termBytes int) func(func(*window) bool) {
	const batchCount = 256
	return func(yield func(*window) bool) {
		w := &a.scratch.run
		w.text, w.offset = run[:len(run)+inlineKeyBytes], offset
		for start := 0; start+termBytes <= len(run); {
			w.starts, w.ends = w.starts[:0], w.ends[:0]
			for ; start+termBytes <= len(run) && len(w.starts) < batchCount; start += plainCharacterBytes {
				w.starts, w.ends = append(w.starts, offset+uint32(start)), append(w.ends, offset+uint32(start+termBytes))
			}
			a.vocabulary.internPieces(w)
			if !yield(w) {
				return
			}
		}
	}
}

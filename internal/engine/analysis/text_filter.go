package analysis

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"
)

const escapeByte = 0x1b

// A textFilter removes parts of a plain text before the tokenizer sees it. It returns the first such part from offset on, and what
// replaces that. start is len(text) if there is none.
type textFilter func(text []byte, offset int) (start, end int, replacement []byte)

// getTextFilters returns the text filters of c, in the order in which they apply.
func (c AnalyzerConfig) getTextFilters() (chain []textFilter) {
	if slices.Contains(c.Filters, filterStripANSI) {
		chain = append(chain, findControlSequence)
	}
	if slices.Contains(c.Filters, filterJoinLines) {
		chain = append(chain, findWrappedLine)
	}
	return chain
}

// NeedsVersion3 reports whether s or an override has fields or a filter that a node may not know before cluster version 3.
func (s *Scheme) NeedsVersion3() bool {
	return len(s.Fields) > 0 || slices.ContainsFunc(s.Analyzer.Filters, func(name string) bool {
		return name == filterJoinLines || name == filterStripANSI || name == filterStripRuby
	}) || slices.ContainsFunc(s.Overrides, func(o Override) bool { return o.Scheme.NeedsVersion3() })
}

// applyFilter replaces v by what filter leaves of source. If that is all of it, it returns false, and leaves v as it is.
func (v *VisibleText) applyFilter(filter textFilter, source []byte) (isChanged bool) {
	start, end, replacement := filter(source, 0)
	if start == len(source) {
		return false
	}
	v.Text, v.runs = reserveSlice(v.Text[:0], len(source)), v.runs[:0]
	for offset := 0; ; start, end, replacement = filter(source, offset) {
		if offset < start {
			v.appendRun(source[offset:start], uint32(offset), uint32(start))
		}
		if start == len(source) {
			return true
		} else if offset = end; replacement != nil {
			v.appendRun(replacement, uint32(start), uint32(end))
		}
	}
}

// findControlSequence is the filter strip_ansi. A sequence that moves the cursor becomes a space.
func findControlSequence(text []byte, offset int) (start, end int, replacement []byte) {
	for {
		index := bytes.IndexByte(text[offset:], escapeByte)
		if index < 0 {
			return len(text), len(text), nil
		}
		start, offset = offset+index, offset+index+1
		if byteCount := measureControlSequence(text[offset:]); byteCount > 0 {
			if end = offset + byteCount; text[offset] == '[' && bytes.IndexByte([]byte("ABCDEFGHIZ`adef"), text[end-1]) >= 0 {
				replacement = separatorTexts[wordSeparator]
			}
			return start, end, replacement
		}
	}
}

// measureControlSequence returns the length of the sequence of ECMA-48 that text continues after an ESC, or 0. No sequence has
// whitespace, so an excerpt that ends there has the tokens of the whole text.
func measureControlSequence(text []byte) int {
	skipRange := func(offset int, first, last byte) int {
		for offset < len(text) && first <= text[offset] && text[offset] <= last {
			offset++
		}
		return offset
	}
	var end int
	switch {
	case bytes.HasPrefix(text, []byte("]")): // An operating system command, such as a hyperlink.
		end = skipRange(1, '!', '~')
		for _, terminator := range [...]string{"\a", "\x1b\\"} {
			if bytes.HasPrefix(text[end:], []byte(terminator)) {
				return end + len(terminator)
			}
		}
		return 0
	case bytes.HasPrefix(text, []byte("[")):
		end = skipRange(skipRange(1, '0', '?'), '!', '/')
	default: // The designation of a character set, such as the ESC ( B of tput sgr0.
		end = skipRange(0, '!', '/')
	}
	if end == 0 || end == len(text) || text[end] < '0' || text[end] > '~' {
		return 0
	}
	return end + 1
}

// findWrappedLine is the filter join_lines.
func findWrappedLine(text []byte, offset int) (start, end int, _ []byte) {
	const blanks = " \t\r"
	for {
		offset = skipASCII(text, offset)
		index := bytes.IndexByte(text[offset:], '\n')
		if index < 0 {
			return len(text), len(text), nil
		}
		start, end = len(bytes.TrimRight(text[:offset+index], blanks)), len(text)-len(bytes.TrimLeft(text[offset+index+1:], blanks))
		if offset = end; isInsideUnspacedText(text[:start], text[end:]) {
			return start, end, nil
		}
	}
}

// skipASCII returns an offset from offset on, up to which text is ASCII.
func skipASCII(text []byte, offset int) int {
	const stepBytes, highBits = 32, 0x8080808080808080
	rest, load := text[offset:], func(word []byte) uint64 { return binary.LittleEndian.Uint64(word) } // A method value is not inlined.
	for len(rest) >= stepBytes && (load(rest)|load(rest[8:])|load(rest[16:])|load(rest[24:]))&highBits == 0 {
		rest = rest[stepBytes:]
	}
	return len(text) - len(rest)
}

// isInsideUnspacedText reports whether before ends, and after starts, with a character of a script without spaces.
func isInsideUnspacedText(before, after []byte) bool {
	// A letter that measureWord can attach to the previous one stays the start of its word.
	next, _ := utf8.DecodeRune(after)
	if getRuneClass(next)&classUnspaced == 0 || isTrailingJamo(next) || next == thaiSaraAm || next == laoVowelAm ||
		next == thaiSaraAa && bytes.HasSuffix(before, []byte(string(thaiNikhahit))) {
		return false
	}
	last, _ := utf8.DecodeLastRune(bytes.TrimRightFunc(before, func(r rune) bool { return getRuneClass(r)&classMark != 0 }))
	return getRuneClass(last)&classUnspaced != 0
}

// stripControlSequences applies strip_ansi to a query, if s has that filter.
func (s *Scheme) stripControlSequences(text string) string {
	var stripped VisibleText
	if strings.IndexByte(text, escapeByte) >= 0 && slices.Contains(s.Analyzer.Filters, filterStripANSI) && stripped.applyFilter(findControlSequence, []byte(text)) {
		return string(stripped.Text)
	}
	return text
}

// analyzeFiltered is AnalyzeWithMarkers for a plain text to which chain has yet to apply.
func (s *Scheme) analyzeFiltered(text []byte, chain []textFilter) []Token {
	if len(chain) == 0 {
		tokens := s.analyzeTokens(text)
		s.addRespellings(text, tokens)
		return tokens
	}
	var filtered VisibleText
	if !filtered.applyFilter(chain[0], text) {
		return s.analyzeFiltered(text, chain[1:])
	}
	return filtered.mapTokens(s.analyzeFiltered(filtered.Text, chain[1:]))
}

// analyzeFiltered passes what the text filters from index on leave of text to analyze, and converts the offsets of field to those of text.
func (a *Analyzer) analyzeFiltered(text []byte, index int, field *Field, analyze func([]byte, *Field)) {
	for ; index < len(a.textFilters); index++ {
		if filtered := &a.filtered[index]; filtered.applyFilter(a.textFilters[index], text) {
			a.analyzeFiltered(filtered.Text, index+1, field, analyze)
			filtered.mapField(field, len(text))
			return
		}
	}
	analyze(text, field)
}

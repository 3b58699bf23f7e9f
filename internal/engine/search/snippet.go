package search

import "unicode/utf8"

const (
	snippetBytes = 200
	// leadingBytes is the context before the match, unless the body ends soon after it.
	leadingBytes = 60
	// maxMatchBytes limits the part of one token that a snippet holds.
	maxMatchBytes = 256
	// maxWordSearch is the distance over which a snippet shrinks to end at whitespace.
	maxWordSearch = 24
	// maxContextSearch is the distance over which analyzed text grows to end at whitespace, so that
	// the tokens inside it equal those of the whole body.
	maxContextSearch = 300
	// maxPhraseMargin is the text beside a snippet in which the rest of a phrase is checked.
	maxPhraseMargin = 100
)

// byteRange is a half-open range of a body.
type byteRange struct {
	start, end int
}

// GetExcerptRange returns the part of the body that BuildSnippet reads. end may be past the body's end.
func (h *Hit) GetExcerptRange() (start, end int) {
	return max(int(h.ChunkStart)-snippetBytes-maxContextSearch, 0), int(max(h.ChunkStart, h.ChunkEnd)) + maxMatchBytes + maxContextSearch
}

// BuildSnippet returns about 200 bytes of the body around a match in the best chunk of hit, or the
// start of the body if only the title matches. excerpt is the body from excerptStart on, and covers
// hit.GetExcerptRange. highlights are the increasing, disjoint byte ranges of what q matches in snippet.
func (q *Query) BuildSnippet(hit Hit, excerpt []byte, excerptStart int) (snippet string, highlights [][2]int) {
	if q.scheme.Analyzer.StripHTML {
		hit, excerpt = extractVisibleText(hit, excerpt)
	}
	target := byteRange{min(int(hit.ChunkStart)-excerptStart, len(excerpt)), min(int(hit.ChunkEnd)-excerptStart, len(excerpt))}
	if target.start >= target.end {
		cut := selectSnippet(excerpt, byteRange{})
		return string(excerpt[cut.start:cut.end]), nil
	}
	a := q.analyzerPool.Get().(*textAnalyzer)
	defer a.release()
	margin := min(int(q.highlighter.maxOffset)*maxWordSearch, maxPhraseMargin)
	findMatches := func(part byteRange) []byteRange {
		return a.findMatches(q, excerpt, expandToWhitespace(excerpt, byteRange{part.start - margin, part.end + margin}), false)
	}
	analyzed := byteRange{target.start - leadingBytes, target.end + snippetBytes - leadingBytes}
	matches := findMatches(analyzed)
	cut := selectSnippet(excerpt, selectMatch(matches, target, excerpt))
	if cut.start < analyzed.start || cut.end > analyzed.end {
		matches = findMatches(cut)
	}
	return string(excerpt[cut.start:cut.end]), buildHighlights(matches, cut)
}

// selectMatch returns the longest match that starts in target, since long words tend to be rare.
func selectMatch(matches []byteRange, target byteRange, body []byte) byteRange {
	start := alignToRune(body, target.start)
	best := byteRange{start, start}
	for _, match := range matches {
		if target.start <= match.start && match.start < target.end && match.end-match.start > best.end-best.start {
			best = match
		}
	}
	return best
}

// selectSnippet returns a range that contains match, and ends at whitespace where some is near.
func selectSnippet(body []byte, match byteRange) byteRange {
	start := max(min(match.start-leadingBytes, len(body)-snippetBytes), 0)
	start = min(max(start, match.end-snippetBytes), match.start)
	cut := byteRange{alignToRune(body, start), max(alignToRune(body, start+snippetBytes), match.end)}
	if cut.start > 0 {
		for i := cut.start; i <= min(cut.start+maxWordSearch, match.start); i++ {
			if isWhitespace(body[i-1]) {
				cut.start = i
				break
			}
		}
	}
	if cut.end < len(body) {
		for i := cut.end; i >= max(cut.end-maxWordSearch, match.end); i-- {
			if isWhitespace(body[i]) {
				cut.end = i
				break
			}
		}
	}
	return cut
}

// expandToWhitespace clamps part to body, and moves each end outward to whitespace if some is near.
func expandToWhitespace(body []byte, part byteRange) byteRange {
	start, end := max(part.start, 0), min(part.end, len(body))
	for limit := max(start-maxContextSearch, 0); start > limit && !isWhitespace(body[start-1]); {
		start--
	}
	for limit := min(end+maxContextSearch, len(body)); end < limit && !isWhitespace(body[end]); {
		end++
	}
	return byteRange{alignToRune(body, start), alignToRune(body, end)}
}

// buildHighlights returns the matches inside cut, relative to it. Overlapping matches are joined.
func buildHighlights(matches []byteRange, cut byteRange) [][2]int {
	var highlights [][2]int
	for _, match := range matches {
		if match.start < cut.start || match.end > cut.end {
			continue
		}
		start, end := match.start-cut.start, match.end-cut.start
		if last := len(highlights) - 1; last >= 0 && start < highlights[last][1] {
			highlights[last][1] = max(highlights[last][1], end)
		} else {
			highlights = append(highlights, [2]int{start, end})
		}
	}
	return highlights
}

// alignToRune returns the last rune boundary of body at or before offset.
func alignToRune(body []byte, offset int) int {
	if offset >= len(body) {
		return len(body)
	}
	for limit := max(offset-utf8.UTFMax+1, 0); offset > limit && !utf8.RuneStart(body[offset]); {
		offset--
	}
	return offset
}

func isWhitespace(character byte) bool {
	return character == ' ' || '\t' <= character && character <= '\r'
}

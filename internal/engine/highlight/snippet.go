package highlight

import (
	"math"
	"sort"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/document"
)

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
	// maxPhraseMargin bounds the text beside a snippet in which the rest of a phrase is sought first.
	maxPhraseMargin = 100
	// maxFirstTargetBytes bounds the part of a hit's range that is analyzed first. Only huge tokens or separators make a range longer.
	maxFirstTargetBytes = 32 << 10
)

// byteRange is a half-open range of a body.
type byteRange struct {
	start, end int
}

// MatchedBody is the location of a match in a body.
type MatchedBody struct {
	// ChunkStart and ChunkEnd are those of search.Hit.
	ChunkStart, ChunkEnd uint32
	ContentType          document.ContentType
}

// GetExcerptRange returns the part of the body that usually determines the snippet. end may be past the body's end.
func (b *MatchedBody) GetExcerptRange() (start, end int) {
	return max(int(b.ChunkStart)-snippetBytes-maxContextSearch, 0), int(max(b.ChunkStart, b.ChunkEnd)) + maxMatchBytes + maxContextSearch
}

// BodyReader returns a body from excerptStart on, at least from start to end or to its own end. The excerpt need only be
// valid until the next call.
type BodyReader func(start, end int) (excerpt []byte, excerptStart int, err error)

// snippetSource is the text around a hit's match.
type snippetSource struct {
	text   []byte
	target byteRange // in which the match starts
	// hasTextBefore and hasTextAfter mean that the body may continue beyond text.
	hasTextBefore, hasTextAfter bool
}

// BuildSnippet returns about 200 bytes of the body around a match in the best chunk of hit, or the start of the body if
// only the title matches. highlights are the increasing, disjoint byte ranges of what h matches in snippet.
func (h *Highlighter) BuildSnippet(hit MatchedBody, readBody BodyReader, budget Budget) (snippet string, highlights [][2]int, err error) {
	a := h.acquireAnalyzer(budget)
	defer a.release()
	excerpt, excerptStart, err := readBody(h.GetSourceRange(hit))
	if err != nil {
		return "", nil, err
	}
	if !h.NeedsWholeBody(hit, excerpt) {
		if snippet, highlights, isExact := a.cutSnippet(h, h.buildSnippetSource(hit, excerpt, excerptStart, false)); isExact {
			return snippet, highlights, a.CheckpointError
		}
	}
	if excerpt, _, err = readBody(0, math.MaxInt32); err != nil {
		return "", nil, err
	}
	snippet, highlights, _ = a.cutSnippet(h, h.buildSnippetSource(hit, excerpt, 0, true))
	return snippet, highlights, a.CheckpointError
}

// buildSnippetSource takes the body from excerptStart on. Unless isWhole, the result ends with the excerpt range of hit.
func (h *Highlighter) buildSnippetSource(hit MatchedBody, excerpt []byte, excerptStart int, isWhole bool) snippetSource {
	if h.Scheme.HasMarkup(hit.ContentType) {
		hit, excerpt = h.extractVisibleText(hit, excerpt, isWhole)
	}
	source := snippetSource{text: excerpt, hasTextBefore: excerptStart > 0}
	source.target = byteRange{min(int(hit.ChunkStart)-excerptStart, len(excerpt)), min(int(hit.ChunkEnd)-excerptStart, len(excerpt))}
	if _, end := hit.GetExcerptRange(); !isWhole && end-excerptStart <= len(excerpt) {
		source.text, source.hasTextAfter = excerpt[:end-excerptStart], true
	}
	return source
}

// cutSnippet is BuildSnippet for source. isExact is false if the highlights depend on text outside it.
func (a *textAnalyzer) cutSnippet(h *Highlighter, source snippetSource) (snippet string, highlights [][2]int, isExact bool) {
	text, target := source.text, source.target
	if target.start >= target.end {
		cut := selectSnippet(text, byteRange{})
		return string(text[cut.start:cut.end]), nil, true
	}
	var analyzed, match byteRange
	var matches []textMatch
	for _, end := range [...]int{min(target.end, target.start+maxFirstTargetBytes), target.end} {
		analyzed = byteRange{target.start - leadingBytes, end + snippetBytes - leadingBytes}
		matches, isExact = a.findBodyMatches(h, source, analyzed)
		if match = selectMatch(matches, byteRange{target.start, end}, text); end == target.end || match.start < match.end || !isExact || a.CheckpointError != nil {
			break
		}
	}
	cut := selectSnippet(text, match)
	if isExact && (cut.start < analyzed.start || cut.end > analyzed.end) {
		matches, isExact = a.findBodyMatches(h, source, cut)
	}
	return string(text[cut.start:cut.end]), buildHighlights(matches, cut), isExact
}

// findBodyMatches returns at least the matches in a part of source. It widens the analyzed text until that holds every
// sequence that may overlap part, without its outermost tokens, which can be truncated. isExact is false if source is too short.
func (a *textAnalyzer) findBodyMatches(h *Highlighter, source snippetSource, part byteRange) (_ []textMatch, isExact bool) {
	for margin := min(int(h.Highlights.MaxOffset)*maxWordSearch, maxPhraseMargin); ; margin *= 4 {
		analyzed := expandToWhitespace(source.text, byteRange{part.start - margin, part.end + margin})
		text := source.text[analyzed.start:analyzed.end]
		if h.sourcePrefixes != nil {
			text = a.selectWords(text, h.sourcePrefixes)
		}
		a.collectTokens(h, text, document.PlainText)
		before, after := a.measureContext(byteRange{part.start - analyzed.start, part.end - analyzed.start})
		lacksBefore, lacksAfter := before <= h.Highlights.MaxOffset, after <= h.Highlights.MaxOffset
		switch {
		case h.Highlights.MaxOffset == 0 || a.AddWork(len(text)) != nil:
		case lacksBefore && analyzed.start > 0, lacksAfter && analyzed.end < len(source.text):
			continue
		case lacksBefore && source.hasTextBefore, lacksAfter && source.hasTextAfter:
			return nil, false
		}
		return a.findMatches(h, source.text, analyzed, false), true
	}
}

// selectMatch returns the match that starts in target and whose snippet shows the most different terms. Long words
// count more, since they tend to be rare.
func selectMatch(matches []textMatch, target byteRange, body []byte) byteRange {
	start := alignToRune(body, target.start)
	best, bestBytes := byteRange{start, start}, 0
	for _, match := range matches {
		// An emoji follows the token whose variant it is.
		if isNear := match.start < target.end || best.start == best.end && match.start < target.end+leadingBytes; !isNear || match.start < target.start {
			continue
		}
		shownBytes := match.end - match.start
		if len(matches) > 1 {
			shownBytes = measureShownTerms(matches, selectSnippet(body, match.byteRange))
		}
		if shownBytes > bestBytes || shownBytes == bestBytes && match.end-match.start > best.end-best.start {
			best, bestBytes = match.byteRange, shownBytes
		}
	}
	return best
}

// measureShownTerms returns the bytes of the first match of each term inside cut.
func measureShownTerms(matches []textMatch, cut byteRange) (byteCount int) {
	var shownTerms uint64
	first := sort.Search(len(matches), func(i int) bool { return matches[i].start >= cut.start })
	for i := first; i < len(matches) && matches[i].start < cut.end; i++ {
		if bit := uint64(1) << (uint32(matches[i].term) % 64); matches[i].end <= cut.end && shownTerms&bit == 0 {
			shownTerms, byteCount = shownTerms|bit, byteCount+matches[i].end-matches[i].start
		}
	}
	return byteCount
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
func buildHighlights(matches []textMatch, cut byteRange) [][2]int {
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

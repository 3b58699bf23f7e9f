package highlight

import "math"

// markupMarginBytes of source usually hold the visible text that follows a match in its snippet.
const markupMarginBytes = 32 << 10

// GetSourceRange returns the part of the body that probably suffices for BuildSnippet. With markup it starts at 0,
// because what HTML displays at an offset depends on everything before it.
func (h *Highlighter) GetSourceRange(hit MatchedBody) (start, end int) {
	if start, end = hit.GetExcerptRange(); h.Scheme.HasMarkup(hit.ContentType) {
		return 0, end + markupMarginBytes
	}
	return start, end
}

// NeedsWholeBody reports whether the snippet can depend on more of the body than excerpt, which covers GetSourceRange.
func (h *Highlighter) NeedsWholeBody(hit MatchedBody, excerpt []byte) bool {
	if _, end := h.GetSourceRange(hit); !h.Scheme.HasMarkup(hit.ContentType) || len(excerpt) < end {
		return false
	}
	visible := h.Scheme.NewVisibleText()
	finalLength := visible.ExtractPrefix(excerpt, hit.ContentType, int(hit.ChunkEnd), 2*(maxMatchBytes+maxContextSearch))
	return finalLength < int(visible.FindOffset(hit.ChunkEnd))+maxMatchBytes+maxContextSearch
}

// extractVisibleText returns the visible text of body, and hit with offsets in that text. Unless isWhole, it may stop
// at the end of the excerpt range of hit.
func (h *Highlighter) extractVisibleText(hit MatchedBody, body []byte, isWhole bool) (MatchedBody, []byte) {
	visible := h.Scheme.NewVisibleText()
	marginBytes := maxMatchBytes + maxContextSearch
	if isWhole {
		marginBytes = math.MaxInt
	}
	visible.ExtractPrefix(body, hit.ContentType, int(hit.ChunkEnd), marginBytes)
	hit.ChunkStart, hit.ChunkEnd = visible.FindOffset(hit.ChunkStart), visible.FindOffset(hit.ChunkEnd)
	return hit, visible.Text
}

package search

import (
	"math"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// markupMarginBytes of source usually hold the visible text that follows a match in its snippet.
const markupMarginBytes = 32 << 10

// HasMarkup reports whether q matches only the visible part of a text of contentType.
func (q *Query) HasMarkup(contentType document.ContentType) bool {
	return q.scheme.HasMarkup(contentType)
}

// GetSourceRange returns the part of the body that probably suffices for BuildSnippet. With markup it starts at 0,
// because what HTML displays at an offset depends on everything before it.
func (q *Query) GetSourceRange(hit Hit) (start, end int) {
	if start, end = hit.GetExcerptRange(); q.scheme.HasMarkup(hit.ContentType) {
		return 0, end + markupMarginBytes
	}
	return start, end
}

// NeedsWholeBody reports whether the snippet can depend on more of the body than excerpt, which covers GetSourceRange.
func (q *Query) NeedsWholeBody(hit Hit, excerpt []byte) bool {
	if _, end := q.GetSourceRange(hit); !q.scheme.HasMarkup(hit.ContentType) || len(excerpt) < end {
		return false
	}
	var visible analysis.VisibleText
	finalLength := visible.ExtractPrefix(excerpt, hit.ContentType, int(hit.ChunkEnd), 2*(maxMatchBytes+maxContextSearch))
	return finalLength < int(visible.FindOffset(hit.ChunkEnd))+maxMatchBytes+maxContextSearch
}

// extractVisibleText returns the visible text of body, and hit with offsets in that text. Unless isWhole, it may stop
// at the end of the excerpt range of hit.
func extractVisibleText(hit Hit, body []byte, isWhole bool) (Hit, []byte) {
	var visible analysis.VisibleText
	marginBytes := maxMatchBytes + maxContextSearch
	if isWhole {
		marginBytes = math.MaxInt
	}
	visible.ExtractPrefix(body, hit.ContentType, int(hit.ChunkEnd), marginBytes)
	hit.ChunkStart, hit.ChunkEnd = visible.FindOffset(hit.ChunkStart), visible.FindOffset(hit.ChunkEnd)
	return hit, visible.Text
}

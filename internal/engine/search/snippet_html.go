package search

import "github.com/genswitch/genswitch/internal/engine/analysis"

// NeedsWholeBody reports whether the excerpt of BuildSnippet must be the whole body: what HTML
// displays at an offset depends on everything before it.
func (q *Query) NeedsWholeBody() bool { return q.scheme.Analyzer.StripHTML }

// extractVisibleText returns the visible text of body at least to the end of the excerpt range of
// hit, and hit with offsets in that text.
func extractVisibleText(hit Hit, body []byte) (Hit, []byte) {
	var visible analysis.VisibleText
	visible.ExtractPrefix(body, int(hit.ChunkEnd), maxMatchBytes+maxContextSearch)
	hit.ChunkStart, hit.ChunkEnd = visible.FindOffset(hit.ChunkStart), visible.FindOffset(hit.ChunkEnd)
	return hit, visible.Text
}

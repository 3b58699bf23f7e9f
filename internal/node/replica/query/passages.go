package query

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/highlight"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// buildPassages returns the best chunks of an encoded text.
func (w *worker) buildPassages(highlighter *highlight.Highlighter, budget *textBudget, encoded []byte) ([]*pb.Passage, error) {
	weights, err := search.WeighChunks(w.query.Plan, search.DecodeStatistics(cmp.Or(w.request.Statistics, w.statistics)))
	if err != nil {
		return nil, err
	}
	buffer := excerptPool.Get().(*[]byte)
	if _, *buffer, err = document.DecodeText(encoded, (*buffer)[:0]); err != nil {
		return nil, err
	} else if cap(*buffer) <= maxPooledExcerptBytes {
		defer excerptPool.Put(buffer)
	}
	contentType := document.GetContentType(encoded)
	if err := budget.reserveSource(*buffer, w.query.HasMarkup(contentType)); err != nil {
		return nil, err
	}
	return highlighter.NewPassageBuilder(weights).BuildPassages(*buffer, contentType, int(w.request.PassageCount), budget.limits, w.chargePage)
}

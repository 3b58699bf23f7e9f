package query

import "github.com/genswitch/genswitch/internal/engine/highlight"

// markupExpansion is the memory of a source with markup, of its visible text and of their offsets, in multiples of the source.
const markupExpansion = 8

// textBudget charges a worker for the memory that it takes to analyze the text of a hit, one at a time.
type textBudget struct {
	worker      *worker
	sourceBytes int64
	limits      highlight.Budget
}

func newTextBudget(w *worker) *textBudget {
	b := &textBudget{worker: w}
	b.limits = highlight.Budget{Checkpoint: w.yieldIfDue, ReserveMemory: b.reserveAnalysis}
	return b
}

// reserveSource must precede the first checkpoint at which source is held, and the extraction of its visible text.
func (b *textBudget) reserveSource(source []byte, hasMarkup bool) error {
	if b.sourceBytes = int64(len(source)); hasMarkup {
		b.sourceBytes *= markupExpansion
	}
	return b.reserveAnalysis(0)
}

func (b *textBudget) reserveAnalysis(byteCount int64) error {
	return b.worker.growLookup(b.sourceBytes + byteCount)
}

package highlight

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// maxTextAnalysisBytes bounds the memory for the matches in one text.
const maxTextAnalysisBytes = 384 << 20

// These are the bytes, with the growth of their slices, that a textAnalyzer needs for each item of a long text.
const bytesPerTextToken, bytesPerTextOccurrence, bytesPerTextTerm = 20, 72, 100

// Budget limits the work on the text of a hit. Its functions may be nil.
type Budget struct {
	// Checkpoint is that of a workmeter.Meter.
	Checkpoint func() error
	// ReserveMemory is called with the total that the analysis of a long text needs, before it takes that.
	ReserveMemory func(byteCount int64) error
}

// checkSection is analysis.TermSelector.CheckSection.
func (a *textAnalyzer) checkSection(tokenCount, occurrenceCount, termCount int) error {
	byteCount := int64(analysis.SelectionBytes + tokenCount*bytesPerTextToken + occurrenceCount*bytesPerTextOccurrence + termCount*bytesPerTextTerm)
	if byteCount > maxTextAnalysisBytes {
		return apierror.New(apierror.TooLarge, "the text of a hit has over %d words and identifiers that a term, a prefix or a phrase "+
			"of the query may match, which need over %d MiB; omit passages and title_highlights", occurrenceCount, maxTextAnalysisBytes>>20)
	}
	a.tokenBytes = byteCount
	return a.reserveTotal()
}

// reservePipeline is analysis.TermSelector.ReservePipeline.
func (a *textAnalyzer) reservePipeline(byteCount int) error {
	a.pipelineBytes = max(a.pipelineBytes, int64(byteCount))
	return a.reserveTotal()
}

func (a *textAnalyzer) reserveTotal() error {
	if a.reserveMemory != nil {
		if err := a.reserveMemory(a.tokenBytes + a.pipelineBytes); err != nil {
			return err
		}
	}
	return a.PassCheckpoint()
}

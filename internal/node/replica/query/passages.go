package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/highlight"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// textPart is the body of a text, whose number is 0, or one of its sections.
type textPart struct {
	number uint32
	name   string
	frames []byte
}

// listReadableParts appends the body of an encoded text to parts, and then the sections that reference names as readable.
func listReadableParts(encoded, compressedBody []byte, reference *pb.TextReference, parts []textPart) ([]textPart, error) {
	parts, readable := append(parts, textPart{frames: compressedBody}), document.SectionSet(reference.GetReadableSections())
	if readable == 0 {
		return parts, nil
	}
	sections, err := document.ListSections(encoded)
	for index, section := range sections {
		if readable.Contains(index) || fault.IsInjected(fault.ShowUnreadablePassages) {
			parts = append(parts, textPart{uint32(index + 1), section.Name, section.Frames})
		}
	}
	return parts, err
}

// buildPassages returns the best chunks of parts, or else their first chunk.
func (w *worker) buildPassages(highlighter *highlight.Highlighter, budget *textBudget, contentType document.ContentType, parts []textPart) (passages []*pb.Passage, _ error) {
	weights, err := search.WeighChunks(w.query.Plan, search.DecodeStatistics(cmp.Or(w.request.Statistics, w.statistics)))
	if err != nil {
		return nil, err
	}
	builder, count, buffer := highlighter.NewPassageBuilder(weights), int(w.request.PassageCount), excerptPool.Get().(*[]byte)
	for _, part := range parts {
		if len(part.frames) == 0 {
			continue
		} else if *buffer, _, err = document.DecodeExcerpt(part.frames, 0, math.MaxInt, (*buffer)[:0]); err != nil {
			return nil, err
		} else if err := budget.reserveSource(*buffer, w.query.HasMarkup(contentType)); err != nil {
			return nil, err
		}
		found, err := builder.BuildPassages(*buffer, contentType, count, budget.limits, w.chargePage)
		if err != nil {
			return nil, err
		}
		for _, passage := range found {
			passage.Section, passages = part.name, append(passages, passage)
		}
	}
	if cap(*buffer) <= maxPooledExcerptBytes {
		excerptPool.Put(buffer)
	}
	slices.SortStableFunc(passages, func(left, right *pb.Passage) int { return cmp.Compare(right.Score, left.Score) })
	if unmatched := slices.IndexFunc(passages, func(passage *pb.Passage) bool { return passage.Score == 0 }); unmatched >= 0 {
		count = min(count, max(unmatched, 1))
	}
	return passages[:min(len(passages), count)], nil
}

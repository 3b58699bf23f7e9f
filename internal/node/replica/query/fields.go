package query

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/typo"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// applyFields gives lookup the matches of w.query in the fields of v. It returns the finder for the query's conditions, or nil without fields.
func (w *worker) applyFields(v *view, lookup *search.Lookup, statistics *search.Statistics) (attribute.ValueFinder, error) {
	if len(w.query.Fields) == 0 {
		return nil, nil
	}
	fields := w.fields.NewMatcher(w.query, v.Catalog, w.yieldIfDue)
	totalBytes := w.lookupBytes
	fields.ReserveBytes = func(byteCount int) error {
		totalBytes += int64(byteCount)
		return w.growLookup(totalBytes)
	}
	matches, err := fields.FindMatches(w.ctx, w.query.Plan)
	if err != nil {
		return nil, err
	}
	lookup.Context = w.ctx
	return fields.NewValueFinder(w.ctx), lookup.SetOverlay(matches, statistics)
}

// addFieldCounts adds the readable documents that have one of words only in a field to its count. So a customer's name is not taken for a typo.
func (w *worker) addFieldCounts(v *view, lookup *search.Lookup, matcher *catalog.Matcher, options search.Options, words []*pb.Correction) error {
	fields, accept := w.fields.NewMatcher(w.query, v.Catalog, w.yieldIfDue), options.Accept
	for _, word := range words {
		text := word.Word
		if word.DocumentCount >= typo.CommonDocumentCount {
			continue
		} else if word.IsPrefix {
			text += "*"
		}
		matches, err := fields.FindMatches(w.ctx, w.query.ParseFieldValue(text))
		if err != nil {
			return err
		}
		readable := listReadable(matches, matcher, typo.CommonDocumentCount)
		if len(readable) == 0 {
			continue
		}
		options.Accept = func(ordinal search.Ordinal, textTimestamp uint64) bool {
			return !slices.Contains(readable, ordinal) && accept(ordinal, textTimestamp)
		}
		others, err := lookup.CountCandidates(w.ctx, options, []*pb.Correction{word}, 0)
		if err != nil {
			return err
		}
		if word.DocumentCount = min(others[0].DocumentCount+uint32(len(readable)), typo.CommonDocumentCount); word.DocumentCount == typo.CommonDocumentCount {
			word.Candidates = nil
		}
	}
	return nil
}

// listReadable returns up to limit distinct documents of matches that the subject of matcher may read.
func listReadable(matches []search.OverlayMatch, matcher *catalog.Matcher, limit int) (readable []search.Ordinal) {
	for _, match := range matches {
		for i := 0; i < len(match.Ordinals) && len(readable) < limit; i++ {
			if ordinal := match.Ordinals[i]; !slices.Contains(readable, ordinal) && matcher.CanRead(uint32(ordinal)) {
				readable = append(readable, ordinal)
			}
		}
	}
	return readable
}

package fieldindex

import (
	"cmp"
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// Source has the values of one attribute in one state of the documents. Its methods are those of an Index.
type Source interface {
	GetElements() (Elements, error)
	ListOrdinals(ids []ElementID) ([]search.Ordinal, error)
}

// Matcher matches one query against its fields.
type Matcher struct {
	Query *parser.Query
	// GetSource is called only with the names of Query.Fields.
	GetSource func(name string) Source
	// Checkpoint is that of a workmeter.Meter.
	Checkpoint func() error
	// ReserveBytes, if set, is called with the memory of each part of a result, which grows with the documents. Its error ends the search.
	ReserveBytes func(byteCount int) error
}

// A document of an overlay takes bytesPerOrdinal for each match, and a value of a condition bytesPerValue in sets and hash tables.
const bytesPerOrdinal, bytesPerValue = 32, 128

func (m *Matcher) reserveBytes(byteCount int) error {
	if m.ReserveBytes == nil {
		return nil
	}
	return m.ReserveBytes(byteCount)
}

// NewDocumentMatcher returns the Matcher of one document with encoded attributes, whose ordinal is 0.
func NewDocumentMatcher(query *parser.Query, attributes []byte) *Matcher {
	return &Matcher{Query: query, GetSource: func(name string) Source {
		index := NewIndex(query.Scheme)
		index.SetValue(0, attribute.FindValue(attributes, name))
		return index
	}}
}

// findElements returns the elements of source, and those that contain each of plan.OverlaySequences, or nil if there are none.
func (m *Matcher) findElements(ctx context.Context, source Source, plan *queryplan.Plan) (Elements, [][]ElementID, error) {
	elements, err := source.GetElements()
	if err != nil || len(elements.Encoded) == 0 {
		return elements, nil, err
	}
	lookup := elements.View.NewLookup(plan)
	lookup.Checkpoint = m.Checkpoint
	ids, err := lookup.FindOverlaySequences(ctx)
	return elements, ids, err
}

// FindMatches returns the argument of search.Lookup.SetOverlay for plan, which is that of m.Query or from its ParseFieldValue.
func (m *Matcher) FindMatches(ctx context.Context, plan *queryplan.Plan) (matches []search.OverlayMatch, _ error) {
	for fieldIndex := 0; fieldIndex < len(plan.Fields) && len(plan.OverlaySequences) > 0; fieldIndex++ {
		source := m.GetSource(plan.Fields[fieldIndex].Name)
		_, idsBySequence, err := m.findElements(ctx, source, plan)
		for i := 0; i < len(idsBySequence) && err == nil; i++ {
			if len(idsBySequence[i]) == 0 {
				continue
			}
			match := search.OverlayMatch{SequenceIndex: i, FieldIndex: fieldIndex}
			if match.Ordinals, err = source.ListOrdinals(idsBySequence[i]); len(match.Ordinals) > 0 {
				matches, err = append(matches, match), m.reserveBytes(bytesPerOrdinal*len(match.Ordinals))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(matches, func(a, b search.OverlayMatch) int { return cmp.Compare(a.SequenceIndex, b.SequenceIndex) })
	return matches, nil
}

// NewValueFinder returns the function with which a condition on a field finds the elements that contain its text.
func (m *Matcher) NewValueFinder(ctx context.Context) attribute.ValueFinder {
	return func(name string, texts []string) (found [][]byte, _ error) {
		if !m.Query.HasField(name) {
			return nil, nil
		}
		source, isFound := m.GetSource(name), map[ElementID]bool{}
		for _, text := range texts {
			elements, idsBySequence, err := m.findElements(ctx, source, m.Query.ParseFieldValue(text))
			if err != nil {
				return nil, err
			}
			for _, id := range slices.Concat(idsBySequence...) {
				if !isFound[id] {
					isFound[id], found = true, append(found, elements.Encoded[id])
				}
			}
		}
		return found, m.reserveBytes(bytesPerValue * len(found))
	}
}

package parser

import (
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// selectFields sets q.Fields to those of the scheme that the request may read.
func (q *Query) selectFields() {
	for _, field := range q.Scheme.Fields {
		if q.expander.isInScope(field.Name) {
			q.Fields = append(q.Fields, field)
		}
	}
}

// HasField reports whether q matches the named attribute as text.
func (q *Query) HasField(name string) bool {
	return slices.ContainsFunc(q.Fields, func(field analysis.AttributeField) bool { return field.Name == name })
}

// addOverlaySequences sets q.OverlaySequences, and the OverlayNumber of the alternatives of root.
func (q *Query) addOverlaySequences(root *expression) {
	numbersByKey := map[string]int{}
	root.visitLeaves(false, func(leaf *expression, isExcluded bool) {
		for i := 0; i < len(leaf.alternatives) && !leaf.isTitleOnly && !leaf.isStar; i++ {
			alternative := &leaf.alternatives[i]
			key := string(appendSequenceKey(alternative, nil))
			if numbersByKey[key] == 0 {
				q.OverlaySequences = append(q.OverlaySequences, queryplan.OverlaySequence{Sequence: *alternative})
				numbersByKey[key] = len(q.OverlaySequences)
			}
			if alternative.OverlayNumber = numbersByKey[key]; !isExcluded {
				q.OverlaySequences[alternative.OverlayNumber-1].IsScored = true
			}
		}
	})
}

// ParseFieldValue returns the plan whose OverlaySequences are the spellings of one word or phrase. A final '*' makes it a prefix.
func (q *Query) ParseFieldValue(value string) *queryplan.Plan {
	parsed, text := &Query{Plan: &queryplan.Plan{Scheme: q.Scheme, Fields: q.Fields}}, strings.TrimRight(value, "*")
	parsed.compileItems([]queryItem{{text: text, isQuoted: text == value, isPrefix: text != value}}, false)
	return parsed.Plan
}

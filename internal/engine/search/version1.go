package search

import (
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// This file and the tests of IsVersion1 and isVersion1 reproduce the answers of cluster version 1, including its defects, so that
// replicas of both releases agree during an upgrade. Delete them together with the support of that version.

// IsVersion1 reports whether request is answered by the rules of cluster version 1.
func IsVersion1(request *pb.SearchRequest) bool { return request.QueryVersion < 2 }

// setVersion1Conditions gives the condition of each group to its members, except those that are spelled like a keyword.
func setVersion1Conditions(items []queryItem, condition *attributeCondition) {
	for i := range items {
		switch item := &items[i]; {
		case item.isGroup && item.condition != nil:
			setVersion1Conditions(item.members, item.condition)
			item.condition = nil
		case item.isGroup:
			setVersion1Conditions(item.members, condition)
		case condition != nil && (!item.isPlainWord() || !isKeyword(item.text)):
			item.setCondition(*condition)
		}
	}
}

// applyVersion1Correction makes the candidates of correction, which may be nil, variants of e. The best one replaces a word that no
// readable document has.
func (e *expression) applyVersion1Correction(correction *pb.Correction, isRequired bool) {
	const exactWeight, optionalCorrectionWeight = 32, 0.125
	weight := 1.0
	if correction.GetDocumentCount() > 0 && isRequired {
		e.weight, weight = exactWeight*e.weight, 1.0/exactWeight
	} else if correction.GetDocumentCount() > 0 {
		weight = optionalCorrectionWeight
	}
	for rank, candidate := range correction.GetCandidates() {
		switch sequence := buildCandidateSequence(candidate); {
		case rank > 0:
			e.variants = append(e.variants, variant{Sequence: sequence, weight: laterCandidateWeight * weight})
		case correction.DocumentCount > 0:
			e.variants = append(e.variants, variant{Sequence: sequence, weight: weight})
		default:
			e.text, e.weight = analysis.QueryText{Alternatives: []analysis.Sequence{sequence}}, 1
			if len(candidate.Terms) == 1 && candidate.Text != candidate.Terms[0] {
				e.text.Unstemmed = candidate.Text
			}
		}
	}
}

// listVersion1Sources returns the sources of all variants of leaf.
func listVersion1Sources(leaf *expression) []*expression {
	if len(leaf.text.Alternatives[0].Terms) > 1 {
		return nil
	}
	return []*expression{leaf}
}

// addVersion1Use keeps the typed term of the first use of t, whose own index is index, unless the user has typed t.
func (t *queryTerm) addVersion1Use(index int, use termUse) {
	if len(use.limit) == 0 {
		t.typedTerm = index
	} else if t.weight == 0 {
		t.typedTerm = use.limit[0].term
	}
	t.weight = max(t.weight, use.weight)
}

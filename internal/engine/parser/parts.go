package parser

import (
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// addOptionalTerm is AddTerm, but returns queryplan.NoTerm for the empty term.
func (q *Query) addOptionalTerm(term string) int {
	if term == "" {
		return queryplan.NoTerm
	}
	return q.AddTerm(term)
}

// forbidInnerParts lets s continue at a later position only from the end of a token, and at the start of one.
// Within a token, s cannot continue from another occurrence of a part.
func (q *Query) forbidInnerParts(s *queryplan.Sequence) {
	addMarker := func(marker analysis.PartMarker, term int) int {
		s.IdentifierTerm = q.AddTerm(string(analysis.IdentifierMarker.AppendTerm(nil, nil)))
		return q.AddTerm(string(marker.AppendTerm(nil, q.Terms[term].Text)))
	}
	for i, token := range s.Tokens {
		isInitial := i > 0 && s.Tokens[i-1].Offset < token.Offset
		isFinal := token.Offset < s.LastOffset && (i+1 == len(s.Tokens) || token.Offset < s.Tokens[i+1].Offset)
		marker := analysis.IdentifierMarker
		switch {
		case !isInitial && !isFinal:
			continue
		case !isFinal:
			marker = analysis.InitialMarker
		case !isInitial:
			marker = analysis.FinalMarker
		}
		s.Markers = append(s.Markers, queryplan.Token{Term: addMarker(marker, token.Term), Offset: token.Offset})
	}
	if s.HasPrefix() && len(s.Tokens) > 0 && s.Tokens[len(s.Tokens)-1].Offset < s.LastOffset {
		markTerm := func(term string) string { return string(analysis.InitialMarker.AppendTerm(nil, []byte(term))) }
		s.MarkedPrefix = &queryplan.Prefix{Text: markTerm(q.Prefixes[s.Prefix].Text), Stem: markTerm(q.Prefixes[s.Prefix].Stem)}
	}
	for i := range s.Parts {
		if part := &s.Parts[i]; part.Term != queryplan.NoTerm {
			part.InitialMarker, part.FinalMarker = addMarker(analysis.InitialMarker, part.Term), addMarker(analysis.FinalMarker, part.Term)
		}
	}
	if len(s.Parts) > 0 {
		s.RepetitionTerm = q.AddTerm(string(analysis.RepetitionMarker.AppendTerm(nil, nil)))
	}
}

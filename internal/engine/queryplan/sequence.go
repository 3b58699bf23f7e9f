package queryplan

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// NoPrefix is the prefix of a sequence of complete tokens.
const NoPrefix = -1

// Sequence is tokens at fixed distances, within the title or within the body. It may end with a prefix.
type Sequence struct {
	Tokens      []Token
	Parts       []Part // as in analysis.Sequence: they end at the first token
	Prefix      int    // index in Plan.Prefixes, or NoPrefix
	LastOffset  uint32 // of the prefix, or else of the last token
	IsTitleOnly bool
	// An occurrence needs each of Markers at its offset, if that position has IdentifierTerm.
	Markers        []Token
	IdentifierTerm int
	RepetitionTerm int // set if there are parts
	// MarkedPrefix, unless nil, matches the markers of which it likewise needs one at LastOffset.
	MarkedPrefix *Prefix
	// RepeatedNumber is from 1 to Plan.RepeatedCount for a prefix or a phrase that the clauses repeat often, and otherwise 0.
	RepeatedNumber int
	// OverlayNumber is 1 plus its index in Plan.OverlaySequences, or 0.
	OverlayNumber int
}

// OverlaySequence is a distinct sequence of a query that text outside a document's segment can match too.
type OverlaySequence struct {
	Sequence
	// IsScored is false if the query has it only in exclusions.
	IsScored bool
}

// Token is a complete token of a Sequence.
type Token struct {
	Term   int    // index in Plan.Terms
	Offset uint32 // positions after the start of the sequence
}

// Part is an analysis.QueryPart, with its terms and their markers as indexes in Plan.Terms.
type Part struct {
	Term, Pair, InitialMarker, FinalMarker int
	Analyzed                               analysis.QueryPart
}

func (s Sequence) HasPrefix() bool { return s.Prefix != NoPrefix }

// IsPhrase reports whether matching s takes positions.
func (s Sequence) IsPhrase() bool {
	return len(s.Parts) > 0 || len(s.Tokens) > 1 || len(s.Tokens) == 1 && s.HasPrefix()
}

// IsConstrained reports whether a document can have the terms of s without containing s.
func (s Sequence) IsConstrained() bool { return s.IsTitleOnly || s.IsPhrase() }

// ListTerms yields the terms that every occurrence of s has.
func (s Sequence) ListTerms(yield func(term int) bool) {
	for _, part := range s.Parts[:max(len(s.Parts)-1, 0)] {
		if part.Term != NoTerm && !yield(part.Term) {
			return
		}
	}
	for _, token := range s.Tokens {
		if !yield(token.Term) {
			return
		}
	}
}

// Clause is satisfied by a document that contains any of Alternatives, or satisfies all clauses of any of Conjunctions.
// IsExcluded negates that.
type Clause struct {
	Alternatives []Sequence
	Conjunctions [][]Clause
	IsExcluded   bool
	// IsImplied means that the clause holds for each document that has all required terms, the required prefix, and
	// some scored term or prefix. Ranking proposes no other documents.
	IsImplied bool
}

// NeedsMatchSet reports whether c can be applied only to whole segments, and not to single documents.
func (c *Clause) NeedsMatchSet() bool {
	return len(c.Conjunctions) > 0 || slices.ContainsFunc(c.Alternatives, Sequence.HasPrefix)
}

// Highlights holds the sequences of a query that are not excluded.
type Highlights struct {
	// Sequences omits the single terms that match in any field, which have Term.IsStandalone.
	Sequences   []*Sequence
	WithPrefix  []*Sequence
	BodyPhrases []*Sequence // without a prefix
	MaxOffset   uint32      // bounds the distance between two tokens of one occurrence
	HasParts    bool        // in one of Sequences
}

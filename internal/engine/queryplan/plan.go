// Package queryplan defines what the parser derives from a query, and what the evaluator and the highlighter read.
package queryplan

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Plan is a compiled query. It is immutable once the parser has returned it.
type Plan struct {
	Scheme *analysis.Scheme
	// Err, if set, says why the query has no meaning.
	Err error
	// DocumentID, unless empty, is the ID that the whole query may be. That document is a match.
	DocumentID  string
	Boosts      Boosts
	RecencyTime int64

	// Terms are distinct. The first ScoredCount are scored, and are the terms of search.Statistics. The others
	// occur only in exclusions, or are CompletionTerm.
	Terms       []Term
	termIndexes map[string]int // nil up to MaxScannedTerms terms
	ScoredCount int
	// Prefixes are distinct, and the first ScoredPrefixCount are scored.
	Prefixes          []Prefix
	PrefixWeights     []float64 // parallel to Prefixes, and at most 1
	ScoredPrefixCount int
	// CompletionTerm is the element of Terms that stands for one completion of a prefix at a time.
	CompletionTerm int

	// MatchesUnscored means that a document without any scored term or prefix may match.
	MatchesUnscored bool
	// IsNested means that one of Clauses has conjunctions.
	IsNested bool
	// A match satisfies all of Clauses, and MinWordCount of Words, the bare words of the operator "or".
	Clauses, Words []Clause
	MinWordCount   int
	RepeatedCount  int
	// Every match has none of ExcludedTerms, and if RequiresPrefix the only scored prefix.
	ExcludedTerms  []int
	RequiresPrefix bool

	Highlights Highlights

	// Fields are those of Scheme that the request may read. Without any, OverlaySequences is empty.
	Fields           []analysis.AttributeField
	OverlaySequences []OverlaySequence
}

// Term is a distinct term of a query.
type Term struct {
	Text       []byte
	IsRequired bool // every match contains the term
	// IsStandalone means that each occurrence of the term is a match of some sequence.
	IsStandalone bool
	// Weight scales its scores. It is the highest among its uses without a limit, and LimitedUses are the others.
	Weight      float64
	LimitedUses []TermUse
}

// Prefix is the last token of a word with a trailing '*'. Its completions are the terms that start
// with Text, and the term Stem, which the token is if the word is complete.
type Prefix struct {
	Text string
	Stem string // empty if a filter removes the token
}

func (p Prefix) MatchesTerm(term []byte) bool {
	return bytes.HasPrefix(term, []byte(p.Text)) || string(term) == p.Stem
}

// MarkPrefix returns the prefix of the markers of those completions of p that have ordinal.
func (p Prefix) MarkPrefix(ordinal int) Prefix {
	marked := Prefix{Text: analysis.FormatOrdinalTerm(ordinal, p.Text)}
	if p.Stem != "" {
		marked.Stem = analysis.FormatOrdinalTerm(ordinal, p.Stem)
	}
	return marked
}

// TermUse is the weight of a term in one alternative of a leaf.
type TermUse struct {
	Weight float64
	// Unless Limit is empty, the term weighs at most the sum of its elements.
	Limit []WeightedTerm
}

// WeightedTerm is an element of TermUse.Limit.
type WeightedTerm struct {
	Term   int // index in Plan.Terms
	Weight float64
}

// NoTerm stands for an index in Plan.Terms where a Part has none.
const NoTerm = -1

// MaxScannedTerms is the number of terms up to which comparing all costs less than a map.
const MaxScannedTerms = 8

// FindTerm returns the index of term in p.Terms, or NoTerm.
func FindTerm[Text string | []byte](p *Plan, term Text) int {
	if p.termIndexes != nil {
		if index, exists := p.termIndexes[string(term)]; exists {
			return index
		}
		return NoTerm
	}
	for i := range p.Terms {
		if text := p.Terms[i].Text; len(text) == len(term) && (len(text) == 0 || text[0] == term[0]) && string(text) == string(term) {
			return i
		}
	}
	return NoTerm
}

// AddTerm returns the index of term in p.Terms.
func (p *Plan) AddTerm(term string) int {
	if index := FindTerm(p, term); index != NoTerm {
		return index
	}
	if p.Terms = append(p.Terms, Term{Text: []byte(term)}); len(p.Terms) == MaxScannedTerms+1 {
		p.termIndexes = make(map[string]int, cap(p.Terms))
	}
	for i := len(p.termIndexes); p.termIndexes != nil && i < len(p.Terms); i++ {
		p.termIndexes[string(p.Terms[i].Text)] = i
	}
	return len(p.Terms) - 1
}

// HasScores is false if every match has the score 0.
func (p *Plan) HasScores() bool { return p.ScoredCount+p.ScoredPrefixCount > 0 }

// HasMarkup reports whether p matches only the visible part of a text of contentType.
func (p *Plan) HasMarkup(contentType document.ContentType) bool {
	return p.Scheme.HasMarkup(contentType)
}

// HashAnalyzer returns the same value for all schemes with the analyzer and the chunker of p.
func (p *Plan) HashAnalyzer() xxh3.Uint128 {
	config, chunker := &p.Scheme.Analyzer, &p.Scheme.Chunker
	names := append(binary.AppendVarint(binary.AppendVarint(make([]byte, 0, 256), int64(chunker.Size)), int64(chunker.Overlap)), chunker.Type...)
	names = append(strconv.AppendBool(names, config.StripHTML), config.Tokenizer...)
	for _, filter := range config.Filters {
		names = append(append(names, ' '), filter...)
	}
	return xxh3.Hash128(names)
}

// ChunkWeights compute the weight of a term that occurs frequency times in a chunk of length tokens.
type ChunkWeights struct {
	// Terms has an element for each scored term.
	Terms []func(frequency, length uint32) float64
	// Prefix is that of any completion.
	Prefix func(frequency, length uint32) float64
}

package search

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Query is a parsed query. It is safe for concurrent use.
type Query struct {
	scheme *analysis.Scheme
	// terms are distinct. The first scoredCount are scored, and are the terms of Statistics. The others
	// occur only in exclusions, or are completionTerm.
	terms       []queryTerm
	termIndexes map[string]int
	scoredCount int
	// prefixes are distinct, and the first scoredPrefixCount are scored.
	prefixes          []queryPrefix
	prefixIndexes     map[queryPrefix]int
	scoredPrefixCount int
	// completionTerm is the element of terms that stands for one completion of a prefix at a time.
	completionTerm int

	matchesAll bool
	// A match satisfies all of clauses, and minWordCount of words, the bare words of the operator "or".
	clauses, words []clause
	minWordCount   int
	// Every match has all of requiredPhrases and none of excludedTerms, and if requiresPrefix the only scored prefix.
	requiredPhrases []*sequence
	excludedTerms   []int
	requiresPrefix  bool

	highlighter  highlighter
	analyzerPool *sync.Pool // of *textAnalyzer
}

type queryTerm struct {
	text       []byte
	isRequired bool // every match contains the term
	// isStandalone means that each occurrence of the term is a match of some sequence.
	isStandalone bool
}

// queryPrefix is the last token of a word with a trailing '*'. Its completions are the terms that start
// with text, and the term stem, which the token is if the word is complete.
type queryPrefix struct {
	text string
	stem string // empty if a filter removes the token
}

func (p queryPrefix) matchesTerm(term []byte) bool {
	return bytes.HasPrefix(term, []byte(p.text)) || string(term) == p.stem
}

// clause is satisfied by a document that contains any of alternatives or, if isExcluded, none.
type clause struct {
	alternatives []sequence
	isExcluded   bool
	// isImplied means that the clause holds for each document that has all required terms, the required prefix, and
	// some scored term or prefix. Ranking proposes no other documents.
	isImplied bool
}

// noPrefix is the prefix of a sequence of complete tokens.
const noPrefix = -1

// sequence is tokens at fixed distances, within the title or within the body. It may end with a prefix.
type sequence struct {
	tokens      []sequenceToken
	parts       []sequencePart // as in analysis.Sequence: they end at the first token
	prefix      int            // index in Query.prefixes, or noPrefix
	lastOffset  uint32         // of the prefix, or else of the last token
	isTitleOnly bool
	// An occurrence needs each of markers at its offset, if that position has identifierTerm.
	markers        []sequenceToken
	identifierTerm int
	repetitionTerm int // set if there are parts
	// markedPrefix, unless nil, matches the markers of which it likewise needs one at lastOffset.
	markedPrefix *queryPrefix
}

type sequenceToken struct {
	term   int    // index in Query.terms
	offset uint32 // positions after the start of the sequence
}

func (s sequence) hasPrefix() bool { return s.prefix != noPrefix }

// isPhrase reports whether matching s takes positions.
func (s sequence) isPhrase() bool {
	return len(s.parts) > 0 || len(s.tokens) > 1 || len(s.tokens) == 1 && s.hasPrefix()
}

// isConstrained reports whether a document can have the terms of s without containing s.
func (s sequence) isConstrained() bool { return s.isTitleOnly || s.isPhrase() }

func (c *clause) hasPrefix() bool { return slices.ContainsFunc(c.alternatives, sequence.hasPrefix) }

// analyzedGroup is an item, or several that OR joins.
type analyzedGroup struct {
	items []queryItem
	texts []analysis.QueryText // parallel to items
}

func (g analyzedGroup) isExcluded() bool { return g.items[0].isExcluded }

func (g analyzedGroup) isStopWord() bool {
	return len(g.items) == 1 && g.texts[0].IsOptional && g.items[0] == queryItem{text: g.items[0].text}
}

// analyzeGroups omits the groups without a term.
func analyzeGroups(scheme *analysis.Scheme, text string) (groups []analyzedGroup) {
	for _, items := range groupItems(splitItems(text)) {
		group, alternativeCount := analyzedGroup{items, make([]analysis.QueryText, len(items))}, 0
		for i, item := range items {
			group.texts[i] = scheme.AnalyzeQuery(item.text, item.isPrefix)
			alternativeCount += len(group.texts[i].Alternatives)
		}
		if alternativeCount > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// ParseQuery parses text, which is never a syntax error; docs/api.md has the syntax. matchAny selects the operator "or".
func ParseQuery(scheme *analysis.Scheme, text string, matchAny bool) *Query {
	q := &Query{
		scheme: scheme, termIndexes: map[string]int{}, prefixIndexes: map[queryPrefix]int{},
		matchesAll: strings.TrimSpace(text) == MatchAllQuery, analyzerPool: getAnalyzerPool(scheme.WithoutHTML().Analyzer),
	}
	groups := analyzeGroups(scheme, text)
	if !matchAny && slices.ContainsFunc(groups, func(g analyzedGroup) bool { return !g.isExcluded() && !g.isStopWord() }) {
		groups = slices.DeleteFunc(groups, analyzedGroup.isStopWord)
	}
	for _, group := range groups {
		switch {
		case group.isExcluded():
		case matchAny && !slices.ContainsFunc(group.items, func(item queryItem) bool { return item.isQuoted }):
			q.words = append(q.words, q.buildClause(group, true))
		default:
			q.clauses = append(q.clauses, q.buildClause(group, false))
		}
	}
	q.clauses, q.words = removeDuplicates(q.clauses), removeDuplicates(q.words)
	q.scoredCount, q.scoredPrefixCount = len(q.terms), len(q.prefixes)
	q.prepareHighlighter()
	requiredCount := len(q.clauses)
	var exclusions []clause
	for _, group := range groups {
		if group.isExcluded() {
			exclusions = append(exclusions, q.buildClause(group, false))
		}
	}
	q.clauses = append(q.clauses, removeDuplicates(exclusions)...)
	if scheme.HasPartMarkers() {
		for _, c := range slices.Concat(q.clauses, q.words) {
			for i := range c.alternatives {
				q.forbidInnerParts(&c.alternatives[i])
			}
		}
	}
	if len(q.prefixes) > 0 {
		q.completionTerm = q.addTerm("")
	}
	if len(q.words) > 0 && requiredCount == 0 {
		var anyWord clause
		for _, word := range q.words {
			anyWord.alternatives = append(anyWord.alternatives, word.alternatives...)
		}
		q.clauses = slices.Insert(q.clauses, 0, anyWord)
	}
	q.classifyClauses(requiredCount+min(len(q.words), 1) == 1)
	return q
}

// RequireWords makes a match of the operator "or" contain minWordCount of the distinct bare words, or all if there
// are fewer. 1 is the default, under which a phrase needs no word beside it. It must precede every other use of q.
func (q *Query) RequireWords(minWordCount int) {
	if minWordCount > 1 {
		q.minWordCount = min(minWordCount, len(q.words))
	}
}

// buildClause adds the terms of group to q. If splitsWords, each token of a word is an alternative of its own.
func (q *Query) buildClause(group analyzedGroup, splitsWords bool) clause {
	result := clause{isExcluded: group.isExcluded()}
	for i, item := range group.items {
		for rank, analyzed := range group.texts[i].Alternatives {
			for ; splitsWords && rank == 0 && len(analyzed.Terms) > 1; analyzed.Terms = analyzed.Terms[1:] {
				result.alternatives = append(result.alternatives, q.buildSequence(analysis.Sequence{Terms: analyzed.Terms[:1]}, item))
			}
			result.alternatives = append(result.alternatives, q.buildSequence(analyzed, item))
		}
	}
	return result
}

func (q *Query) buildSequence(analyzed analysis.Sequence, item queryItem) sequence {
	terms := analyzed.Terms
	first, last := terms[0], terms[len(terms)-1]
	result := sequence{prefix: noPrefix, lastOffset: last.Offset - first.Offset, isTitleOnly: item.isTitleOnly}
	if analyzed.Prefix != "" {
		result.prefix, terms = q.addPrefix(queryPrefix{analyzed.Prefix, last.Text}), terms[:len(terms)-1]
	}
	for _, part := range analyzed.Parts {
		result.parts = append(result.parts, sequencePart{q.addOptionalTerm(part.Text), q.addOptionalTerm(part.Pair), noTerm, noTerm, part})
	}
	for _, term := range terms {
		result.tokens = append(result.tokens, sequenceToken{q.addTerm(term.Text), term.Offset - first.Offset})
	}
	return result
}

// addTerm returns the index of term in q.terms.
func (q *Query) addTerm(term string) int {
	index, exists := q.termIndexes[term]
	if !exists {
		index = len(q.terms)
		q.termIndexes[term], q.terms = index, append(q.terms, queryTerm{text: []byte(term)})
	}
	return index
}

// addPrefix returns the index of prefix in q.prefixes.
func (q *Query) addPrefix(prefix queryPrefix) int {
	index, exists := q.prefixIndexes[prefix]
	if !exists {
		index = len(q.prefixes)
		q.prefixIndexes[prefix], q.prefixes = index, append(q.prefixes, prefix)
	}
	return index
}

func removeDuplicates(clauses []clause) []clause {
	if len(clauses) < 2 {
		return clauses
	}
	isSeen, key := map[string]bool{}, make([]byte, 0, 64)
	return slices.DeleteFunc(clauses, func(c clause) bool {
		key = strconv.AppendBool(key[:0], c.isExcluded)
		for _, s := range c.alternatives {
			key = appendVarints(strconv.AppendBool(key, s.isTitleOnly), s.prefix, int(s.lastOffset), len(s.tokens), len(s.parts))
			for _, part := range s.parts {
				key = appendVarints(key, part.term, part.pair)
			}
			for _, token := range s.tokens {
				key = appendVarints(key, token.term, int(token.offset))
			}
		}
		isDuplicate := isSeen[string(key)]
		isSeen[string(key)] = true
		return isDuplicate
	})
}

func appendVarints(buffer []byte, values ...int) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, int64(value))
	}
	return buffer
}

// classifyClauses derives what every match has or lacks. hasOneClause means that all scored terms are in q.clauses[0].
func (q *Query) classifyClauses(hasOneClause bool) {
	for i := range q.clauses {
		c := &q.clauses[i]
		switch first := &c.alternatives[0]; {
		case c.isExcluded:
			for _, alternative := range c.alternatives {
				if !alternative.isConstrained() && !alternative.hasPrefix() {
					q.excludedTerms = append(q.excludedTerms, alternative.tokens[0].term)
				}
			}
		case len(c.alternatives) > 1:
			c.isImplied = hasOneClause && !slices.ContainsFunc(c.alternatives, sequence.isConstrained)
		default:
			for _, token := range first.tokens {
				q.terms[token.term].isRequired = true
			}
			if len(first.tokens) > 1 {
				q.requiredPhrases = append(q.requiredPhrases, first)
			}
			q.requiresPrefix = q.requiresPrefix || first.hasPrefix() && q.scoredPrefixCount == 1
			c.isImplied = !first.isConstrained() && (!first.hasPrefix() || q.requiresPrefix)
		}
	}
}

// CanMatch returns false only if no document matches q among those that statistics count.
func (q *Query) CanMatch(statistics Statistics) bool {
	hasAnyTerm := q.matchesAll || q.scoredPrefixCount > 0
	for i, term := range q.terms[:q.scoredCount] {
		isPresent := statistics.TitleFrequencies[i]+statistics.ChunkFrequencies[i] > 0
		if term.isRequired && !isPresent {
			return false
		}
		hasAnyTerm = hasAnyTerm || isPresent
	}
	return hasAnyTerm
}

package reference

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// A sequence matches where its terms occur at the same position differences.
type sequence struct {
	analysis.Sequence
	isTitleOnly bool
	weight      float64
	// The terms of a synonym or a correction together weigh at most share of the words in sources.
	sources []*word
	share   float64
}

// A scoredTerm has the highest weight that any of its sequences gives it.
type scoredTerm struct {
	text      string
	sequences []sequence
}

// A node is a word or a phrase, which matches where any of its sequences does, or else an operation on its children.
type node struct {
	operator                                string // "AND", "OR", listOperator, or empty
	children                                []node
	sequences                               []sequence
	isNegated, isPhrase, isStopWord, isStar bool
	isOptional                              bool  // it only adds to scores
	word                                    *word // of a word or a phrase
}

// listOperator joins the items that stand side by side.
const listOperator = " "

type query struct {
	matchAny, matchesNothing bool
	items                    []node
	words                    []*word
	scoredTerms              []scoredTerm
	// scoredPrefixes are distinct sequences of one term.
	scoredPrefixes []sequence
}

// treeBuilder omits the words and phrases without a term. Each of its methods returns one node or none.
type treeBuilder struct {
	scheme                                *analysis.Scheme
	matchAny, hasStarOrNot, hasTextToFind bool
	wordCount                             int
	// runs has the bare words that stand side by side.
	runs [][]*word
}

func (b *treeBuilder) buildNode(s syntax, isTitleOnly, isExcluded bool) []node {
	isTitleOnly, isExcluded = isTitleOnly || s.isTitleOnly, isExcluded != s.isNegated
	b.hasStarOrNot = b.hasStarOrNot || s.hasNot
	var nodes []node
	b.endRunIf(s.isNegated || s.hasNot || s.isTitleOnly)
	if s.operator == "" {
		nodes = b.buildLeaf(s, isTitleOnly, isExcluded)
	}
	for i, child := range s.children {
		b.endRunIf(i > 0 && s.operator != listOperator)
		nodes = append(nodes, b.buildNode(child, isTitleOnly, isExcluded)...)
	}
	b.endRunIf(s.isNegated || s.isTitleOnly)
	if s.operator == listOperator && !b.matchAny {
		nodes = dropStopWords(nodes)
	}
	if s.operator != "OR" && !containsAll(nodes, node.matchesAll) {
		nodes = slices.DeleteFunc(nodes, node.matchesAll)
	}
	if len(nodes) > 1 {
		nodes = []node{{operator: s.operator, children: nodes}}
	}
	if len(nodes) == 1 && s.isNegated {
		nodes[0].isNegated, nodes[0].isStopWord = !nodes[0].isNegated, false
	}
	return nodes
}

// dropStopWords keeps a suggested stop word if documents have the typed word.
func dropStopWords(nodes []node) (kept []node) {
	hasWord := slices.ContainsFunc(nodes, func(n node) bool { return !n.isStopWord && n.listSequences(false) != nil })
	hasSuggestion := slices.ContainsFunc(nodes, func(n node) bool { return n.isStopWord && n.word.hasExactMatches() })
	for _, n := range nodes {
		if n.isStopWord && !n.word.hasExactMatches() && (hasWord || hasSuggestion) {
			n.word.weight = 0
			continue
		}
		n.isOptional = n.isStopWord && hasWord
		kept = append(kept, n)
	}
	return kept
}

// conditionForm matches a word such as error:timeout, whose exclusion lists the other documents as NOT does.
var conditionForm = regexp.MustCompile(`^[\pL\pM\pN_.-]+(:?[<>]([^=]|=.)|:([^<>/]|/$|/[^/]))`)

func (b *treeBuilder) buildLeaf(s syntax, isTitleOnly, isExcluded bool) []node {
	text, isPrefix := s.text, !s.isQuoted && strings.HasSuffix(s.text, "*")
	if isPrefix {
		text = strings.TrimRight(text, "*")
	}
	isStar := isPrefix && text == "" && !isTitleOnly
	b.hasStarOrNot, b.hasTextToFind = b.hasStarOrNot || isStar && !isExcluded, b.hasTextToFind || !isStar && !isExcluded
	b.hasStarOrNot = b.hasStarOrNot || isExcluded && !isTitleOnly && !s.isQuoted && conditionForm.MatchString(s.text)
	if isStar && !s.hasHyphen {
		// Every document lacks a term that is not UTF-8.
		absent := analysis.QueryText{Alternatives: []analysis.Sequence{{Terms: []analysis.QueryTerm{{Text: "\xfe*"}}}}}
		star := b.addWord(&word{QueryText: absent, isQuoted: true})
		return []node{{word: star, sequences: star.listSequences(), isStar: true, isNegated: true, isPhrase: true}}
	}
	analyzed := b.scheme.AnalyzeQuery(text, isPrefix)
	if analyzed.Alternatives == nil && s.correction == nil {
		return nil
	} else if analyzed.Alternatives == nil {
		analyzed = analysis.QueryText{Alternatives: []analysis.Sequence{buildCandidateSequence(s.correction.Candidates[0])}, IsOptional: true}
	}
	*s.word = word{QueryText: analyzed, text: text, isQuoted: s.isQuoted, isPrefix: isPrefix, isTitleOnly: isTitleOnly, isExcluded: isExcluded, correction: s.correction}
	leaf := b.addWord(s.word)
	return []node{{word: leaf, sequences: leaf.listSequences(), isPhrase: s.isQuoted, isStopWord: analyzed.IsOptional && !s.isQuoted && !isTitleOnly && !s.hasHyphen}}
}

func (n node) matchesAll() bool { return n.isStar && n.isNegated }

// isWord reports whether n consists of words alone, so that the operator "or" does not require it.
func (n node) isWord() bool {
	return !n.isNegated && !n.isPhrase && n.operator != "AND" && containsAll(n.children, node.isWord)
}

// splitWords lets each token of a word, as it was typed, match by itself.
func (n *node) splitWords() {
	for i := range n.children {
		n.children[i].splitWords()
	}
	if n.sequences != nil {
		var tokens []sequence
		for _, token := range splitSequence(n.sequences[0].Sequence) {
			tokens = append(tokens, sequence{Sequence: token, isTitleOnly: n.sequences[0].isTitleOnly, weight: n.sequences[0].weight})
		}
		n.sequences = append(tokens, n.sequences[1:]...)
	}
}

// listSequences returns the sequences under an even number of negations, or an odd number if isExcluded.
func (n node) listSequences(isExcluded bool) (sequences []sequence) {
	if isExcluded = isExcluded != n.isNegated; !isExcluded {
		sequences = slices.Clone(n.sequences)
	}
	for _, child := range n.children {
		sequences = append(sequences, child.listSequences(isExcluded)...)
	}
	return sequences
}

// splitSequence returns a sequence for each term of whole.
func splitSequence(whole analysis.Sequence) (parts []analysis.Sequence) {
	for _, term := range whole.Terms {
		parts = append(parts, analysis.Sequence{Terms: []analysis.QueryTerm{{Text: term.Text}}})
	}
	parts[len(parts)-1].Prefix = whole.Prefix
	return parts
}

func buildQuery(scheme *analysis.Scheme, request Request, root syntax) query {
	builder := treeBuilder{scheme: scheme, matchAny: request.MatchAny, runs: [][]*word{nil}}
	q := query{matchAny: request.MatchAny, items: builder.buildNode(root, false, false)}
	if len(q.items) == 1 && q.items[0].operator == listOperator && !q.items[0].isNegated {
		q.items = q.items[0].children
	}
	q.matchesNothing = q.listSequences() == nil && (builder.hasTextToFind || !builder.hasStarOrNot)
	expandWords(scheme, request, builder.runs)
	return q
}

func parseQuery(scheme *analysis.Scheme, request Request) query {
	root := parseSyntax(scheme, request.Query)
	q := buildQuery(scheme, request, root)
	if len(request.Corrections) > 0 {
		q = buildQuery(scheme, request, substituteSuggestions(root, request.Corrections))
	}
	requiresExactWord := node{operator: listOperator, children: q.items}.requiresExactWord(q.matchAny)
	for i := range q.items {
		q.items[i].correctWords(scheme, requiresExactWord)
		if q.matchAny && q.items[i].isWord() {
			q.items[i].splitWords()
		}
	}
	q.words = node{children: q.items}.listWords()
	for _, s := range q.listSequences() {
		for _, part := range splitSequence(s.includeParts()) {
			if part.Prefix != "" {
				q.addScoredPrefix(sequence{Sequence: part, weight: s.weight})
			} else if part.Terms[0].Text != "" {
				q.addScoredTerm(part.Terms[0].Text, s)
			}
		}
	}
	isSeen := map[string]bool{}
	q.items = slices.DeleteFunc(q.items, func(n node) bool {
		key := ""
		for _, s := range n.listSequences(false) {
			key += fmt.Sprintf("%#v %t", s.Sequence, s.isTitleOnly)
		}
		isRepeated := q.matchAny && n.isWord() && isSeen[key]
		isSeen[key] = isSeen[key] || n.isWord()
		return isRepeated
	})
	return q
}

// includeParts returns s with the terms of its parts among its own.
func (s sequence) includeParts() analysis.Sequence {
	for _, part := range s.Parts {
		s.Terms = slices.Concat([]analysis.QueryTerm{{Text: part.Text}, {Text: part.Pair}}, s.Terms)
	}
	return s.Sequence
}

// addScoredPrefix keeps the highest weight of a repeated prefix.
func (q *query) addScoredPrefix(added sequence) {
	for i, other := range q.scoredPrefixes {
		if other.Prefix == added.Prefix && other.Terms[0] == added.Terms[0] {
			q.scoredPrefixes[i].weight = max(other.weight, added.weight)
			return
		}
	}
	q.scoredPrefixes = append(q.scoredPrefixes, added)
}

func (q *query) addScoredTerm(text string, s sequence) {
	if term := q.findScoredTerm(text); term != nil {
		term.sequences = append(term.sequences, s)
	} else {
		q.scoredTerms = append(q.scoredTerms, scoredTerm{text, []sequence{s}})
	}
}

func (q *query) findScoredTerm(text string) *scoredTerm {
	for i := range q.scoredTerms {
		if q.scoredTerms[i].text == text {
			return &q.scoredTerms[i]
		}
	}
	return nil
}

// listSequences returns the sequences that are not excluded.
func (q query) listSequences() []sequence { return node{children: q.items}.listSequences(false) }

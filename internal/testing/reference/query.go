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
	// typedTerm, unless empty, is the term for which the sequence is a synonym or a correction.
	typedTerm string
}

// A node is a word or a phrase, which matches where any of its sequences does, or else an operation on its children.
type node struct {
	operator                                string // "AND", "OR", listOperator, or empty
	children                                []node
	sequences                               []sequence
	isNegated, isPhrase, isStopWord, isStar bool
	word                                    *word // of a word or a phrase
}

// listOperator joins the items that stand side by side.
const listOperator = " "

type query struct {
	matchAny, matchesNothing bool
	items                    []node
	words                    []*word
	// scoredTerms and scoredPrefixes are distinct sequences of one term.
	scoredTerms, scoredPrefixes []sequence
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
	hasOtherItem := slices.ContainsFunc(nodes, func(n node) bool { return !n.isStopWord && n.listSequences(false) != nil })
	if s.operator == listOperator && !b.matchAny && hasOtherItem {
		nodes = slices.DeleteFunc(nodes, func(n node) bool { return n.isStopWord })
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
	if analyzed.Alternatives == nil {
		return nil
	}
	leaf := b.addWord(&word{QueryText: analyzed, text: text, isQuoted: s.isQuoted, isPrefix: isPrefix, isTitleOnly: isTitleOnly, isExcluded: isExcluded})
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
			tokens = append(tokens, sequence{token, n.sequences[0].isTitleOnly, n.sequences[0].weight, ""})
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

func parseQuery(scheme *analysis.Scheme, request Request) query {
	text, matchAny := request.Query, request.MatchAny
	builder := treeBuilder{scheme: scheme, matchAny: matchAny, runs: [][]*word{nil}}
	q := query{matchAny: matchAny, items: builder.buildNode(parseSyntax(scheme, text), false, false)}
	if len(q.items) == 1 && q.items[0].operator == listOperator && !q.items[0].isNegated {
		q.items = q.items[0].children
	}
	q.matchesNothing = q.listSequences() == nil && (builder.hasTextToFind || !builder.hasStarOrNot)
	isSeen := map[string]bool{}
	isNew := func(value any) bool {
		key := fmt.Sprintf("%#v", value)
		defer func() { isSeen[key] = true }()
		return !isSeen[key]
	}
	expandWords(scheme, request, builder.runs)
	for i := range q.items {
		q.items[i].correctWords(request.Corrections, !matchAny || len(q.items) == 1)
		if matchAny && q.items[i].isWord() {
			q.items[i].splitWords()
		}
	}
	q.words = node{children: q.items}.listWords()
	q.items = slices.DeleteFunc(q.items, func(n node) bool { return matchAny && n.isWord() && !isNew(n.listSequences(false)) })
	for _, s := range q.listSequences() {
		for _, part := range s.Parts {
			s.Terms = slices.Concat([]analysis.QueryTerm{{Text: part.Text}, {Text: part.Pair}}, s.Terms)
		}
		for _, part := range splitSequence(s.Sequence) {
			switch {
			case part.Prefix != "":
				q.scoredPrefixes = addScored(q.scoredPrefixes, sequence{Sequence: part, weight: min(s.weight, 1)})
			case part.Terms[0].Text != "":
				q.scoredTerms = addScored(q.scoredTerms, sequence{Sequence: part, weight: s.weight, typedTerm: s.typedTerm})
			}
		}
	}
	return q
}

// addScored keeps the highest weight of a repeated term, and its first typedTerm unless it has been typed itself.
func addScored(scored []sequence, added sequence) []sequence {
	for i, other := range scored {
		if other.Prefix == added.Prefix && other.Terms[0] == added.Terms[0] {
			if scored[i].weight = max(other.weight, added.weight); added.typedTerm == "" {
				scored[i].typedTerm = ""
			}
			return scored
		}
	}
	return append(scored, added)
}

// listSequences returns the sequences that are not excluded.
func (q query) listSequences() []sequence { return node{children: q.items}.listSequences(false) }

package parser

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// operator joins the operands of an expression. A later one binds tighter.
type operator int

const (
	// listOperator joins items that stand side by side, as the request's "operator" says.
	listOperator operator = iota
	orOperator
	andOperator
	// noOperator marks a leaf: a word or a phrase.
	noOperator
)

var operatorKeywords = [...]string{orOperator: orKeyword, andOperator: andKeyword}

// absentTerm is in no document, since it is not UTF-8.
const absentTerm = "\xff*"

// expression is a node of a query's syntax tree. A leaf has a term, and any other node has two operands or more.
type expression struct {
	operator  operator
	operands  []*expression
	isNegated bool
	// isJoinedToCondition marks what remains of an AND without its conditions.
	isJoinedToCondition bool

	// The remaining fields are those of a leaf.
	item                              *queryItem
	index                             int // among the leaves of the query, including omitted stop words
	text                              analysis.QueryText
	isQuoted, isTitleOnly, isStopWord bool
	// isStar marks "*", which is the negation of absentTerm.
	isStar bool
	// splitsWord makes each token of the word an alternative of its own.
	splitsWord   bool
	alternatives []queryplan.Sequence // set by Query.addLeaf
	// weight scales the scores of the terms of text. It is 0 for an omitted stop word.
	weight   float64
	variants []variant
	// isOptional marks an operand of a list that only adds to scores.
	isOptional bool
}

// joinOperands returns nil if there are no operands.
func joinOperands(joiner operator, operands []*expression) *expression {
	if joiner != orOperator && slices.ContainsFunc(operands, func(e *expression) bool { return !e.matchesAll() }) {
		operands = slices.DeleteFunc(operands, (*expression).matchesAll)
	}
	switch len(operands) {
	case 0:
		return nil
	case 1:
		return operands[0]
	default:
		return &expression{operator: joiner, operands: slices.Clone(operands)}
	}
}

func (e *expression) matchesAll() bool { return e.isStar && e.isNegated }

// visitLeaves tells visit whether an odd number of negations applies to each leaf. IsExcluded says that of e's parent.
func (e *expression) visitLeaves(isExcluded bool, visit func(leaf *expression, isExcluded bool)) {
	if isExcluded = isExcluded != e.isNegated; e.operator == noOperator {
		visit(e, isExcluded)
	}
	for _, operand := range e.operands {
		operand.visitLeaves(isExcluded, visit)
	}
}

func (e *expression) hasIncludedLeaf() (isFound bool) {
	e.visitLeaves(false, func(_ *expression, isExcluded bool) { isFound = isFound || !isExcluded })
	return isFound
}

// hasIncludedText is hasIncludedLeaf without conditions.
func (e *expression) hasIncludedText() (isFound bool) {
	e.visitLeaves(false, func(leaf *expression, isExcluded bool) {
		isFound = isFound || !isExcluded && leaf.item.condition == nil
	})
	return isFound
}

// isCondition reports whether all leaves of e are conditions.
func (e *expression) isCondition() bool {
	return (e.operator != noOperator || e.item.condition != nil) && !slices.ContainsFunc(e.operands, (*expression).hasText)
}

func (e *expression) hasText() bool { return !e.isCondition() }

// IsRequired reports whether a list needs e under the operator "or" too.
func (e *expression) isRequired() bool {
	return e.isNegated || e.isQuoted || e.operator == andOperator || e.isJoinedToCondition || slices.ContainsFunc(e.operands, (*expression).isRequired)
}

// expressionParser builds a syntax tree without the words and phrases that have no term.
type expressionParser struct {
	scheme   *analysis.Scheme
	matchAny bool
	// items are the unread ones of the current group.
	items []queryItem
	itemGroup
	// startsFromAll means that the query has "*" or NOT, and hasIncludedText that it has another word or phrase to find.
	startsFromAll, hasIncludedText bool
	hasConditions                  bool
	leafCount                      int
	// words are the bare words so far, with nil after each run of those that stand side by side.
	words []*expression
}

// itemGroup describes the group whose items a parser reads.
type itemGroup struct {
	isTitleOnly, isExcluded bool
	condition               *attributeCondition // as in queryItem
}

// parseExpression returns nil for a query without a term. canMatch is false if the query has no hits whatever its
// expression is: it names nothing to find, and does not ask for all documents.
func (q *Query) parseExpression(items []queryItem, matchAny bool) (root *expression, canMatch bool) {
	p := expressionParser{scheme: q.Scheme, matchAny: matchAny, items: items}
	if root = p.parseList(); p.hasConditions {
		root = q.extractConditions(root)
	}
	if q.expandWords(p.words); root != nil && root.matchesAll() {
		root = nil
	}
	return root, p.startsFromAll && !p.hasIncludedText || root != nil && root.hasIncludedLeaf()
}

// parseList reads all of p.items.
func (p *expressionParser) parseList() *expression {
	operands := make([]*expression, 0, 8)
	for p.items = slices.DeleteFunc(p.items, p.isIgnoredPunctuation); len(p.items) > 0; {
		unread := p.items
		operand := p.parseOperation(orOperator)
		if unread[0].isListMember = len(p.items) == len(unread)-1; operand == nil {
			continue
		}
		if p.hasConditions && operand.isStopWordWithConditions() {
			operands = append(operands, operand.operands...)
		} else {
			operands = append(operands, operand)
		}
	}
	if !p.matchAny {
		operands = p.dropStopWords(operands)
	}
	return joinOperands(listOperator, operands)
}

// isStopWordWithConditions reports whether e is a group such as (IT status:open), which would be a bare stop word without its conditions.
func (e *expression) isStopWordWithConditions() bool {
	first := slices.IndexFunc(e.operands, (*expression).hasText)
	return e.operator == listOperator && !e.isNegated && first >= 0 && e.operands[first].isStopWord &&
		!slices.ContainsFunc(e.operands[first+1:], (*expression).hasText)
}

// dropStopWords omits the stop words of a list that has another word. A stop word that is the suggestion for a word which documents
// have counts as such a word. It is kept for the scores of those documents, and is required only if the list has no other word.
func (p *expressionParser) dropStopWords(operands []*expression) []*expression {
	hasWord := slices.ContainsFunc(operands, func(e *expression) bool {
		return !e.isStopWord && e.hasIncludedText()
	})
	if !hasWord && !slices.ContainsFunc(operands, func(e *expression) bool { return e.isStopWord && e.hasExactMatches() }) {
		return operands
	}
	for _, operand := range operands {
		if operand.isStopWord && operand.hasExactMatches() {
			operand.isOptional = hasWord
		} else if operand.isStopWord {
			operand.weight = 0
		}
	}
	return slices.DeleteFunc(operands, func(e *expression) bool { return e.isStopWord && e.weight == 0 })
}

// isIgnoredPunctuation reports whether item is punctuation without a term. As an operand, it would use up the keyword in "a :) OR b".
func (p *expressionParser) isIgnoredPunctuation(item queryItem) bool {
	if p.condition != nil {
		return item.isPlainWord() && strings.Trim(item.text, valueSeparators) == ""
	}
	return item.isPlainWord() && strings.TrimLeftFunc(item.text, unicode.IsPunct) == "" && len(p.scheme.AnalyzeQuery(item.text, false).Alternatives) == 0
}

// parseOperation reads one operand, or several that the keyword of joiner separates.
func (p *expressionParser) parseOperation(joiner operator) *expression {
	if joiner == noOperator {
		return p.parseOperand()
	}
	operands := make([]*expression, 0, 4)
	for hasNext, followsText := true, false; hasNext; hasNext = p.skipKeyword(operatorKeywords[joiner]) {
		wordCount := len(p.words)
		p.endRunIf(followsText)
		operand := p.parseOperation(joiner + 1)
		if operand != nil {
			operands = append(operands, operand)
		}
		if operand != nil && p.hasConditions && operand.isCondition() {
			p.words = p.words[:wordCount] // Neither a condition nor its keywords end a run.
		} else {
			followsText = true
		}
	}
	return joinOperands(joiner, operands)
}

// skipKeyword reads keyword if it is next. Without an item after it, a keyword is a word.
func (p *expressionParser) skipKeyword(keyword string) bool {
	if len(p.items) < 2 || p.items[0].text != keyword || !p.items[0].isPlainWord() || p.items[0].isLiteral {
		return false
	}
	p.items = p.items[1:]
	return true
}

func (p *expressionParser) endRunIf(isEnd bool) {
	if isEnd {
		p.words = append(p.words, nil)
	}
}

// parseOperand reads an item and the NOTs before it.
func (p *expressionParser) parseOperand() (operand *expression) {
	isNegated := false
	for p.skipKeyword(notKeyword) {
		isNegated, p.startsFromAll = !isNegated, true
		p.endRunIf(true)
	}
	item, rest, outer := &p.items[0], p.items[1:], p.itemGroup
	isNegated = isNegated != item.isExcluded
	p.items, p.itemGroup = item.members, itemGroup{outer.isTitleOnly || item.isTitleOnly, outer.isExcluded != isNegated, cmp.Or(outer.condition, item.condition)}
	if outer.condition != nil && !item.isGroup {
		item.setCondition(*outer.condition)
	}
	// The words of a plain group continue a run, as in (202) 555-0143.
	endsRun := isNegated || item.isTitleOnly
	if p.endRunIf(endsRun); item.isGroup {
		operand = p.parseList()
	} else if operand = p.parseLeaf(item); operand != nil {
		operand.item, operand.index, operand.weight = item, p.leafCount, 1-operand.text.RespelledShare
		if item.condition == nil {
			p.leafCount++
		}
		if operand.isBareWord() {
			p.words = append(p.words, operand)
		} else {
			endsRun = true
		}
	}
	p.endRunIf(endsRun)
	if p.items, p.itemGroup = rest, outer; operand != nil && isNegated {
		operand.isNegated, operand.isStopWord = !operand.isNegated, false
	}
	return operand
}

func (p *expressionParser) parseLeaf(item *queryItem) *expression {
	if item.condition != nil {
		p.startsFromAll, p.hasConditions = true, true
		return &expression{operator: noOperator}
	}
	isStar := item.isPrefix && item.text == "" && !p.isTitleOnly
	switch {
	case p.isExcluded:
		// -assignee:* lists documents even if none has an assignee.
		p.startsFromAll = p.startsFromAll || item.hasConditionForm
	case isStar:
		p.startsFromAll = true
	default:
		p.hasIncludedText = true
	}
	if isStar && !item.isExcluded {
		text := analysis.QueryText{Alternatives: []analysis.Sequence{{Terms: []analysis.QueryTerm{{Text: absentTerm}}}}}
		return &expression{operator: noOperator, text: text, isStar: true, isNegated: true, isQuoted: true}
	}
	text := p.scheme.AnalyzeQuery(item.text, item.isPrefix)
	if len(text.Alternatives) == 0 && item.correction != nil {
		// The suggestion is a stem that a filter removes as a stop word.
		text = analysis.QueryText{Alternatives: []analysis.Sequence{buildCandidateSequence(item.correction.Candidates[0])}, IsOptional: true}
	} else if len(text.Alternatives) == 0 {
		return nil
	}
	return &expression{
		operator: noOperator, text: text, isQuoted: item.isQuoted, isTitleOnly: p.isTitleOnly,
		isStopWord: text.IsOptional && item.isPlainWord() && !p.isTitleOnly,
	}
}

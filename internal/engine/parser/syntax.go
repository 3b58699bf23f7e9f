package parser

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// quotationMarks each open and close a phrase, because languages disagree on their directions.
	quotationMarks = `"“”„‟«»＂「」『』〝〞〟`
	// Chinese and Japanese keyboards type the full-width parentheses.
	openingParentheses = "(（"
	closingParentheses = ")）"
	titleQualifier     = "title:"
	andKeyword         = "AND"
	orKeyword          = "OR"
	notKeyword         = "NOT"
	// maxGroupDepth limits the nesting of parentheses, and so the bitmaps that matching holds at once.
	maxGroupDepth = 32
	// MatchAllQuery is the query that matches every document.
	MatchAllQuery = "*"
)

// negativeNumberPattern matches the start of -1, -.5 and -$50.
var negativeNumberPattern = regexp.MustCompile(`^-\p{Sc}?[.,]?\p{Nd}`)

// queryItem is a bare word, the text between quotes, or a group: the items between parentheses.
type queryItem struct {
	text                                                 string
	members                                              []queryItem // of a group
	isQuoted, isGroup, isExcluded, isTitleOnly, isPrefix bool
	// isLiteral means that text is no keyword, however it is spelled.
	isLiteral bool
	// offset is that of a bare word in the query.
	offset int
	// condition replaces text. That of a group lacks its value, and applies to each word and phrase in it.
	condition *attributeCondition
	// isListMember means that no keyword applies to the item. The parser sets it.
	isListMember bool
	correction   *itemCorrection // nil unless the item is a corrected word
	// hasConditionForm is also true if the name is no attribute.
	hasConditionForm bool
}

func (i *queryItem) isPlainWord() bool {
	return i.condition == nil && !i.isQuoted && !i.isGroup && !i.isExcluded && !i.isTitleOnly && !i.isPrefix
}

func isKeyword(word string) bool {
	return word == andKeyword || word == orKeyword || word == notKeyword
}

func isItemDelimiter(r rune) bool { return isQuotationMark(r) || unicode.IsSpace(r) }

func isOpeningParenthesis(r rune) bool { return strings.ContainsRune(openingParentheses, r) }

func isQuotationMark(r rune) bool {
	return r == '"' || r >= utf8.RuneSelf && strings.ContainsRune(quotationMarks, r)
}

// ValidateQuery returns an error if text nests its parentheses too deeply. No other text is an error.
func ValidateQuery(text string) error {
	if len(matchParentheses(text)) <= maxGroupDepth {
		return nil
	}
	for _, areNamesAttributes := range [...]bool{false, true} {
		if _, depth := splitItems(text, func(string) bool { return areNamesAttributes }); depth > maxGroupDepth {
			return fmt.Errorf("query nests parentheses more than %d deep", maxGroupDepth)
		}
	}
	return nil
}

// itemScanner cuts a query into items.
type itemScanner struct {
	query string
	// pairs has the balanced parentheses outside quotes, by the offset of the opening one.
	pairs       map[int]parenthesisPair
	maxDepth    int
	isAttribute func(name string) bool
}

// parenthesisPair has the offsets of the text between two parentheses, and of what follows the closing one.
type parenthesisPair struct{ contentStart, contentEnd, end int }

// splitItems cuts text at whitespace, quotes and the parentheses of groups. A quote opens a phrase wherever it stands,
// and an unclosed phrase ends with text. Groups deeper than maxGroupDepth are empty.
func splitItems(text string, isAttribute func(name string) bool) (items []queryItem, depth int) {
	scanner := itemScanner{query: text, pairs: matchParentheses(text), isAttribute: isAttribute}
	items = scanner.scanItems(0, len(text), 0, false)
	return items, scanner.maxDepth
}

// splitQuery is splitItems, or if isPlain returns only words.
func splitQuery(text string, isPlain bool, x *expander) (items []queryItem) {
	if !isPlain {
		items, _ = splitItems(text, x.isAttribute)
		return items
	}
	end := 0
	for word := range strings.FieldsFuncSeq(text, isItemDelimiter) {
		offset := end + strings.Index(text[end:], word)
		items, end = append(items, queryItem{text: word, isLiteral: true, offset: offset}), offset+len(word)
	}
	return items
}

func matchParentheses(text string) (pairs map[int]parenthesisPair) {
	if !strings.Contains(text, "(") && !strings.Contains(text, "（") {
		return nil
	}
	pairs, isQuoted := map[int]parenthesisPair{}, false
	var openOffsets []int
	for offset, r := range text {
		switch last := len(openOffsets) - 1; {
		case isQuotationMark(r):
			isQuoted = !isQuoted
		case isQuoted || startsEmoticon(text[:offset]):
		case isOpeningParenthesis(r):
			openOffsets = append(openOffsets, offset)
		case strings.ContainsRune(closingParentheses, r) && last >= 0:
			start := openOffsets[last]
			_, size := utf8.DecodeRuneInString(text[start:])
			pairs[start], openOffsets = parenthesisPair{start + size, offset, offset + utf8.RuneLen(r)}, openOffsets[:last]
		}
	}
	return pairs
}

// startsEmoticon reports whether the last word of text is one that a parenthesis turns into an emoticon, such as :-(.
func startsEmoticon(text string) bool {
	if text = strings.TrimSuffix(text, "-"); !strings.HasSuffix(text, ":") && !strings.HasSuffix(text, ";") {
		return false
	}
	previous, size := utf8.DecodeLastRuneInString(text[:len(text)-1])
	return size == 0 || unicode.IsSpace(previous)
}

// scanItems returns the items of s.query[start:end], which is inside depth groups. If isQualified, one of those
// follows title: or the name of an attribute.
func (s *itemScanner) scanItems(start, end, depth int, isQualified bool) (items []queryItem) {
	s.maxDepth = max(s.maxDepth, depth)
	for text := s.query[start:end]; ; {
		if text = strings.TrimLeftFunc(text, unicode.IsSpace); text == "" || depth > maxGroupDepth {
			return items
		}
		var item queryItem
		text, item.isExcluded = cutOperator(text, "-",
			func(next rune) bool {
				return next == '-' || unicode.IsSpace(next) || negativeNumberPattern.MatchString(text)
			})
		text, item.isTitleOnly = cutOperator(text, titleQualifier, unicode.IsSpace)
		var condition *attributeCondition
		if !isQualified && !item.isTitleOnly {
			condition, text, item.hasConditionForm = s.cutConditionName(text)
		}
		offset := end - len(text)
		if first, _ := utf8.DecodeRuneInString(text); isQuotationMark(first) {
			item.text, text = cutQuoted(text)
			item.isQuoted = true
		} else if rest, isGroup := s.cutGroup(offset, end); isGroup {
			pair := s.pairs[offset]
			item.members = s.scanItems(pair.contentStart, pair.contentEnd, depth+1, isQualified || item.isTitleOnly || condition != nil)
			item.isGroup, text = true, rest
		} else if keyword := s.findKeywordBeforeGroup(offset, end); keyword != "" && item.isPlainWord() {
			item.text, text = keyword, text[len(keyword):]
		} else {
			word, _ := cutBefore(text, isItemDelimiter)
			item.text, item.isPrefix, text = strings.TrimRight(word, "*"), strings.HasSuffix(word, "*"), text[len(word):]
		}
		if item.offset = offset; item.isGroup {
			item.condition = condition
		} else if condition != nil {
			item.setCondition(*condition)
		}
		items = append(items, item)
	}
}

// findKeywordBeforeGroup returns the keyword at offset if a group follows it without a space, as in "NOT(a b)".
func (s *itemScanner) findKeywordBeforeGroup(offset, end int) string {
	for _, keyword := range [...]string{andKeyword, orKeyword, notKeyword} {
		if strings.HasPrefix(s.query[offset:end], keyword) {
			if _, isGroup := s.cutGroup(offset+len(keyword), end); isGroup {
				return keyword
			}
		}
	}
	return ""
}

// cutGroup returns what follows the group at offset and any punctuation after it, up to end. Parentheses that are
// unbalanced or part of a word, as in "(re)install", are no group.
func (s *itemScanner) cutGroup(offset, end int) (rest string, isGroup bool) {
	pair, isClosed := s.pairs[offset]
	if !isClosed {
		return "", false
	}
	suffix, rest := cutBefore(s.query[pair.end:end], func(r rune) bool { return isOpeningParenthesis(r) || isItemDelimiter(r) })
	if isKeyword(suffix) {
		return s.query[pair.end:end], true
	}
	return rest, !strings.ContainsFunc(suffix, func(r rune) bool { return r == '*' || unicode.IsLetter(r) || unicode.IsNumber(r) })
}

// cutOperator removes operator from the start of text, unless nothing follows it or a rune for which isLiteral is true.
func cutOperator(text, operator string, isLiteral func(next rune) bool) (rest string, found bool) {
	rest, found = strings.CutPrefix(text, operator)
	if next, size := utf8.DecodeRuneInString(rest); !found || size == 0 || isLiteral(next) {
		return text, false
	}
	return rest, true
}

// cutQuoted splits text, which starts with a quotation mark, into what is before the next one and what follows that.
func cutQuoted(text string) (quoted, rest string) {
	_, size := utf8.DecodeRuneInString(text)
	quoted, rest = cutBefore(text[size:], isQuotationMark)
	_, size = utf8.DecodeRuneInString(rest)
	return quoted, rest[size:]
}

func cutBefore(text string, isDelimiter func(rune) bool) (before, rest string) {
	if index := strings.IndexFunc(text, isDelimiter); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

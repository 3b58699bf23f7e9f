package search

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
	titleQualifier = "title:"
	andKeyword     = "AND"
	orKeyword      = "OR"
	notKeyword     = "NOT"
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
}

func (i *queryItem) isPlainWord() bool {
	return !i.isQuoted && !i.isGroup && !i.isExcluded && !i.isTitleOnly && !i.isPrefix
}

func isKeyword(word string) bool {
	return word == andKeyword || word == orKeyword || word == notKeyword
}

func isItemDelimiter(r rune) bool { return isQuotationMark(r) || unicode.IsSpace(r) }

func isQuotationMark(r rune) bool {
	return r == '"' || r >= utf8.RuneSelf && strings.ContainsRune(quotationMarks, r)
}

// ValidateQuery returns an error if text nests its parentheses too deeply. No other text is an error.
func ValidateQuery(text string) error {
	if strings.Count(text, "(") <= maxGroupDepth {
		return nil
	}
	if _, depth := splitItems(text); depth > maxGroupDepth {
		return fmt.Errorf("query nests parentheses more than %d deep", maxGroupDepth)
	}
	return nil
}

// itemScanner cuts a query into items.
type itemScanner struct {
	query string
	// closingOffsets maps the offset of a '(' outside quotes to that of its ')'.
	closingOffsets map[int]int
	maxDepth       int
}

// splitItems cuts text at whitespace, quotes and the parentheses of groups. A quote opens a phrase wherever it stands,
// and an unclosed phrase ends with text. Groups deeper than maxGroupDepth are empty.
func splitItems(text string) (items []queryItem, depth int) {
	scanner := itemScanner{query: text}
	if strings.Contains(text, "(") {
		scanner.closingOffsets = matchParentheses(text)
	}
	items = scanner.scanItems(0, len(text), 0)
	return items, scanner.maxDepth
}

func matchParentheses(text string) map[int]int {
	closingOffsets, isQuoted := map[int]int{}, false
	var openOffsets []int
	for offset, r := range text {
		switch last := len(openOffsets) - 1; {
		case isQuotationMark(r):
			isQuoted = !isQuoted
		case r == '(' && !isQuoted:
			openOffsets = append(openOffsets, offset)
		case r == ')' && !isQuoted && last >= 0:
			closingOffsets[openOffsets[last]], openOffsets = offset, openOffsets[:last]
		}
	}
	return closingOffsets
}

// scanItems returns the items of s.query[start:end], which is inside depth groups.
func (s *itemScanner) scanItems(start, end, depth int) (items []queryItem) {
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
		offset := end - len(text)
		if first, size := utf8.DecodeRuneInString(text); isQuotationMark(first) {
			item.text, text = cutBefore(text[size:], isQuotationMark)
			_, size = utf8.DecodeRuneInString(text)
			text, item.isQuoted = text[size:], true
		} else if rest, isGroup := s.cutGroup(offset, end); isGroup {
			item.members, item.isGroup, text = s.scanItems(offset+1, s.closingOffsets[offset], depth+1), true, rest
		} else {
			word, _ := cutBefore(text, isItemDelimiter)
			if keyword, _, _ := strings.Cut(word, "("); isKeyword(keyword) && item.isPlainWord() {
				if _, isGroup := s.cutGroup(offset+len(keyword), end); isGroup {
					word = keyword
				}
			}
			item.text, item.isPrefix, text = strings.TrimRight(word, "*"), strings.HasSuffix(word, "*"), text[len(word):]
		}
		items = append(items, item)
	}
}

// cutGroup returns what follows the group at offset and any punctuation after it, up to end. Parentheses that are
// unbalanced or part of a word, as in "(re)install", are no group.
func (s *itemScanner) cutGroup(offset, end int) (rest string, isGroup bool) {
	closingOffset, isClosed := s.closingOffsets[offset]
	if !isClosed {
		return "", false
	}
	suffix, rest := cutBefore(s.query[closingOffset+1:end], func(r rune) bool { return r == '(' || isItemDelimiter(r) })
	if isKeyword(suffix) {
		return s.query[closingOffset+1 : end], true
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

func cutBefore(text string, isDelimiter func(rune) bool) (before, rest string) {
	if index := strings.IndexFunc(text, isDelimiter); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

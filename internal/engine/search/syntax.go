package search

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// quotationMarks each open and close a phrase, because languages disagree on their directions.
	quotationMarks = `"“”„‟«»＂「」『』〝〞〟`
	titleQualifier = "title:"
	orKeyword      = "OR"
	// MatchAllQuery is the query that matches every document.
	MatchAllQuery = "*"
)

// negativeNumberPattern matches the start of -1, -.5 and -$50.
var negativeNumberPattern = regexp.MustCompile(`^-\p{Sc}?[.,]?\p{Nd}`)

// queryItem is a bare word or the text between quotes.
type queryItem struct {
	text                                        string
	isQuoted, isExcluded, isTitleOnly, isPrefix bool
}

func isQuotationMark(r rune) bool {
	return r == '"' || r >= utf8.RuneSelf && strings.ContainsRune(quotationMarks, r)
}

// splitItems cuts text at whitespace and quotes. A quote opens a phrase wherever it stands, and an
// unclosed phrase ends with text.
func splitItems(text string) (items []queryItem) {
	for {
		if text = strings.TrimLeftFunc(text, unicode.IsSpace); text == "" {
			return items
		}
		var item queryItem
		text, item.isExcluded = cutOperator(text, "-",
			func(next rune) bool {
				return next == '-' || unicode.IsSpace(next) || negativeNumberPattern.MatchString(text)
			})
		text, item.isTitleOnly = cutOperator(text, titleQualifier, unicode.IsSpace)
		if first, size := utf8.DecodeRuneInString(text); isQuotationMark(first) {
			item.text, text = cutBefore(text[size:], isQuotationMark)
			_, size = utf8.DecodeRuneInString(text)
			text, item.isQuoted = text[size:], true
		} else {
			item.text, text = cutBefore(text, func(r rune) bool { return isQuotationMark(r) || unicode.IsSpace(r) })
			item.text, item.isPrefix = strings.TrimRight(item.text, "*"), strings.HasSuffix(item.text, "*")
		}
		items = append(items, item)
	}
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

// groupItems joins the items on both sides of each OR. At an end of the query or beside an exclusion, OR is a word.
func groupItems(items []queryItem) (groups [][]queryItem) {
	for len(items) > 0 {
		group := items[:1:1]
		for items = items[1:]; len(items) >= 2; items = items[2:] {
			if items[0] != (queryItem{text: orKeyword}) || group[0].isExcluded || items[1].isExcluded {
				break
			}
			group = append(group, items[1])
		}
		groups = append(groups, group)
	}
	return groups
}

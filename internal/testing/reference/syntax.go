package reference

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	quoteClass = `"“”„‟«»＂「」『』〝〞〟`
	// delimiterClass has the quotes and the runes of unicode.IsSpace.
	delimiterClass = quoteClass + `\t-\r\x{85}\p{Z}`
	wordRune       = `[^` + delimiterClass + `]`
)

var (
	// itemPattern matches one query item: a word whose hyphen is no operator, or else an optional minus
	// sign and field, and then a phrase or a word.
	itemPattern = regexp.MustCompile(
		`(-(?:-|\p{Sc}?[.,]?\p{Nd})` + wordRune + `*)|(-?)(title:)?(?:[` + quoteClass + `]([^` + quoteClass + `]*).?|(` + wordRune + `+))`)
	keywordPattern = regexp.MustCompile(`^(AND|OR|NOT)([(（]|$)`)
	// emoticonPattern matches the text before the parenthesis of an emoticon.
	emoticonPattern = regexp.MustCompile(`[\t-\r\x{85}\p{Z}][:;]-?$`)
	// suffixPattern matches what is attached to a closing parenthesis.
	suffixPattern       = regexp.MustCompile(`^[^(（` + delimiterClass + `]*`)
	punctuationPattern  = regexp.MustCompile(`^\pP*[^*\PP]$`)
	continuationPattern = regexp.MustCompile(`[*\pL\pN]`)
)

// syntax is a word, a phrase, or an operation on its children, before any analysis.
type syntax struct {
	operator, text                                      string
	children                                            []syntax
	isQuoted, isTitleOnly, isNegated, hasHyphen, hasNot bool
	// word receives the analysis of a word or a phrase.
	word       *word
	correction *correctedWord
}

func (s syntax) isPlainWord() bool { return !s.isQuoted && !s.isTitleOnly && !s.hasHyphen }

func (s syntax) isKeyword(keyword string) bool { return s.text == keyword && s.isPlainWord() }

// cutGroup returns what is inside and after the parentheses that start text, if they are a group.
func cutGroup(text string) (inside, rest string, isGroup bool) {
	depth, quoteCount := 0, 0
	for offset, r := range text {
		if strings.ContainsRune(quoteClass, r) {
			quoteCount++
		} else if step := map[rune]int{'(': 1, '（': 1, ')': -1, '）': -1}[r]; step != 0 && quoteCount%2 == 0 && !emoticonPattern.MatchString(text[:offset]) {
			depth += step
		}
		if first, firstSize := utf8.DecodeRuneInString(text); first != '(' && first != '（' {
			break
		} else if depth == 0 {
			rest = text[offset+utf8.RuneLen(r):]
			suffix := suffixPattern.FindString(rest)
			if keywordPattern.MatchString(suffix) {
				suffix = ""
			}
			return text[firstSize:offset], rest[len(suffix):], !continuationPattern.MatchString(suffix)
		}
	}
	return "", "", false
}

func splitItems(scheme *analysis.Scheme, text string) (items []syntax) {
	for bounds := itemPattern.FindStringIndex(text); bounds != nil; bounds = itemPattern.FindStringIndex(text) {
		match := itemPattern.FindStringSubmatch(text)
		item := syntax{text: match[1] + match[4] + match[5], isQuoted: match[1]+match[5] == "", hasHyphen: match[2] != "", isTitleOnly: match[3] != "", word: new(word)}
		fromWord, keyword := text[bounds[1]-len(match[5]):], strings.TrimRight(keywordPattern.FindString(match[0]), "(（")
		text = text[bounds[1]:]
		if inside, rest, isGroup := cutGroup(fromWord[len(keyword):]); isGroup && keyword != "" {
			item.text, text = keyword, fromWord[len(keyword):]
		} else if isGroup && match[5] != "" {
			item.operator, item.children, item.text, text = listOperator, parseSyntax(scheme, inside).children, "", rest
		}
		if !punctuationPattern.MatchString(item.text) || !item.isPlainWord() || len(scheme.AnalyzeQuery(item.text, false).Alternatives) > 0 {
			items = append(items, item)
		}
	}
	return items
}

// parseSyntax returns a list of ORs of ANDs of items. A keyword is a word where it lacks an operand.
func parseSyntax(scheme *analysis.Scheme, text string) syntax {
	list := syntax{operator: listOperator}
	for items := splitItems(scheme, text); len(items) > 0; items = items[1:] {
		joiner := listOperator
		if len(list.children) > 0 && len(items) > 1 && (items[0].isKeyword("AND") || items[0].isKeyword("OR")) {
			joiner, items = items[0].text, items[1:]
		}
		notCount := 0
		for ; len(items) > 1 && items[0].isKeyword("NOT"); items = items[1:] {
			notCount++
		}
		item := items[0]
		item.isNegated, item.hasNot = item.hasHyphen != (notCount%2 == 1), notCount > 0
		if joiner == listOperator {
			list.children = append(list.children, syntax{operator: "OR"})
		}
		or := &list.children[len(list.children)-1]
		if joiner != "AND" {
			or.children = append(or.children, syntax{operator: "AND"})
		}
		and := &or.children[len(or.children)-1]
		and.children = append(and.children, item)
	}
	return list
}

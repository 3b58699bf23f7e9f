package parser

import (
	"slices"
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

// removeConditions returns the text of q, or if its items are conditions beside one word or phrase, the text of that.
func (q *Query) removeConditions(items []queryItem) string {
	var isCondition func(queryItem) bool
	isCondition = func(item queryItem) bool {
		return item.condition != nil || item.isGroup && slices.ContainsFunc(item.members, isCondition) &&
			!slices.ContainsFunc(item.members, func(member queryItem) bool { return !isCondition(member) && !member.isKeyword() })
	}
	if q.isVersion2 || !slices.ContainsFunc(items, isCondition) {
		return q.text
	}
	text, wordCount := "", 0
	for index, item := range items {
		// A keyword at the end is a word.
		if isCondition(item) || item.isKeyword() && index < len(items)-1 {
			continue
		}
		if wordCount++; wordCount > 1 || item.isGroup || item.isExcluded || item.isTitleOnly {
			return ""
		}
		text = item.text
	}
	return text
}

func (i *queryItem) isKeyword() bool { return i.isPlainWord() && !i.isLiteral && isKeyword(i.text) }

// findDocumentID returns the ID that the whole of text may be, as in 48213, #48213, 48213* or "faq-vpn", or "".
func (q *Query) findDocumentID(text string) string {
	// A query without scores is a listing, or else has no hits, as -Kq3x has none as an exclusion.
	if !strings.ContainsAny(text, "0123456789-_") || !q.HasScores() && q.MatchesUnscored {
		return ""
	}
	text = strings.TrimPrefix(strings.Trim(strings.TrimRight(strings.TrimSpace(text), "*"), quotationMarks), "#")
	if len(text) > identifier.MaxBytes || strings.ContainsFunc(text, unicode.IsSpace) {
		return ""
	}
	return text
}

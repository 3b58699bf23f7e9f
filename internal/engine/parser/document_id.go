package parser

import (
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

// findDocumentID returns the ID that the whole text of q may be, as in 48213, #48213, 48213* or "faq-vpn", or "".
func (q *Query) findDocumentID() string {
	// A query without scores is a listing, or else has no hits, as -Kq3x has none as an exclusion.
	if !strings.ContainsAny(q.text, "0123456789-_") || !q.HasScores() && q.MatchesUnscored {
		return ""
	}
	text := strings.TrimPrefix(strings.Trim(strings.TrimRight(strings.TrimSpace(q.text), "*"), quotationMarks), "#")
	if len(text) > identifier.MaxBytes || strings.ContainsFunc(text, unicode.IsSpace) {
		return ""
	}
	return text
}

package opensearch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextDenialIsRefusedIfTheAnalyzerDividesIt(t *testing.T) {
	for principal, isAccepted := range map[string]bool{
		"Ann": true, "ann_17": true, "a.b.smith2": true, "group:agents": true, "Jose\u0301.b": true, "17": true,
		"mary-ann": false, "ann@example.com": false, "user:17": false, "u1.ann": false, "ann.": false, "ann, bob": false,
		"Анна": true, "ann和bob": false, "annさん": false, "annサン": false, "คุณann": false, "ann²": false, "\u0301ann": false,
		"Nguyễn": true, "ann\ua7c8bob": false, "ann\u0870bob": false, "ann\u1abfbob": false,
		strings.Repeat("a", 255): true, strings.Repeat("a", 256): false,
	} {
		_, err := listLowercaseTerms("blocked", map[string]bool{principal: true})
		require.Equal(t, isAccepted, err == nil, principal)
	}
}

func TestDenialBelowANameWithFinalPeriodsIsMappedOrRefused(t *testing.T) {
	for _, source := range []string{`{"acl.": {"blocked..": "ann"}}`, `{"acl.blocked.": ["ann"]}`} {
		_, _, err := convertSource(t, "acl.blocked=deny:user", source)
		require.ErrorContains(t, err, "differs from a deny path only in periods", source)
	}
	document, _, err := convertSource(t, "acl.blocked=deny:user acl.blocked.=deny:user text=body text.=- No.=attributes.number",
		`{"acl": {"blocked.": "ann", "blocked": "bo"}, "text": "a", "text.": "b", "No.": 7}`)
	require.NoError(t, err)
	require.Contains(t, document, `"attributes":{"number":7},"body":"a","deny":["user:bo","user:ann"]`)
}

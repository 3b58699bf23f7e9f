package opensearch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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

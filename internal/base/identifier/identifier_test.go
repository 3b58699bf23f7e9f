package identifier

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrincipalValidation(t *testing.T) {
	for principal, expectedError := range map[string]string{
		"everyone": "", "user:ann": "", "group:a:b": "", "user:" + strings.Repeat("a", MaxBytes): "",
		"Everyone": "expected user:ID", "user:": "expected user:ID", "team:a": "expected user:ID", "user:\xff": "UTF-8",
		"user:" + strings.Repeat("a", MaxBytes+1): "the limit is 256", "group:user:ann": "two prefixes",
	} {
		err := cmp.Or(ValidatePrincipal("deny", principal), RejectDoublePrefixes("deny", principal))
		if expectedError == "" {
			require.NoError(t, err, principal)
		} else {
			require.ErrorContains(t, err, expectedError, principal)
		}
	}
}

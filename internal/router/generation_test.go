package router

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestSchemeWithinTheLimitIsAcceptedWithItsDefaults(t *testing.T) {
	formatScheme := func(orgsPerOverride int) []byte {
		overrides := make([]string, analysis.MaxOverrideCount)
		for i := range overrides {
			orgs := make([]string, orgsPerOverride)
			for j := range orgs {
				orgs[j] = fmt.Sprintf(`"org-%02d-%04d"`, i, j)
			}
			overrides[i] = `{"orgs":[` + strings.Join(orgs, ",") + `],"scorer":{"type":"bm25"}}`
		}
		return fmt.Appendf(nil, `%s,"overrides":[%s]}`, strings.TrimSuffix(analysis.BenchmarkSchemeJSON, "}"), strings.Join(overrides, ","))
	}
	require.Less(t, len(formatScheme(140)), 64<<10)
	scheme, err := parseScheme(formatScheme(140))
	require.NoError(t, err)
	require.Greater(t, len(scheme.EncodeJSON()), 64<<10)
	// The name is checked after the body's size, and before the request reaches the cluster.
	startFixture(t, &fakeNode{}).expectProblem("POST /v1/generations", strings.NewReader(fmt.Sprintf(`{"name":"","scheme":%s}`, scheme.EncodeJSON())), 400, "name")
	_, err = parseScheme(scheme.EncodeJSON())
	require.NoError(t, err)
	_, err = parseScheme(formatScheme(150))
	require.True(t, apierror.HasCode(err, apierror.TooLarge), err)
}

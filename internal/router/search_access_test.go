package router

import (
	"strings"
	"testing"
)

func TestUserTokenCannotSelectGeneration(t *testing.T) {
	f := startAccessFixture(t)
	f.useClaims(claimsByCaller["user"])
	f.expectProblem("POST /v1/orgs/org/search", strings.NewReader(`{"query":"q","generation":"g1"}`), 403, "generation is set")
}

package search

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func TestSequenceStaysInOneRunOfARepetitiveToken(t *testing.T) {
	for _, test := range []struct {
		query, body string
		isMatch     bool
	}{
		{"getUserNameId", "getUserNameByUserNameId", false}, {"getUserNameI*", "getUserNameByUserNameId", false},
		{"byUserNameI*", "getUserNameByUserNameId", true}, {`"the user list"`, "the userByUser list", false},
		{`"the userbyuser list"`, "the userByUser list", true}, {`"getuser get"`, "getUserGet", true}, {"the_getuser_b*", "the getUserByUser", true},
		{"goGoStop", strings.Repeat("Go", 31) + "Stop", true}, {"setGoGoStop", "set" + strings.Repeat("Go", 30) + "Stop", false},
	} {
		checkMatch(t, getPreset(t, "technical"), test.query, test.body, test.isMatch)
	}
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"words","filters":["identifier_parts","lowercase","stop_english"]}}`)
	for _, query := range []string{"getUserByUser", "getUserByUs*", "userByUserIs", "getUserByUserI*"} {
		checkMatch(t, scheme, query, "forceGetUserByUserIs", true)
	}
}

// generateSpelling returns random parts with random separators, and the same parts with a space before each.
func generateSpelling(random *rand.Rand, partCount int, separators ...string) (spelling, parts string) {
	for i := range partCount {
		part := []string{"User", "Name", "Get"}[random.IntN(3)]
		if i > 0 {
			spelling += separators[random.IntN(len(separators))]
		}
		spelling, parts = spelling+part, parts+" "+part
	}
	return spelling, parts
}

func TestPartsMatchExactlyWhereTheyAreAdjacent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, scheme := range []*analysis.Scheme{
		getPreset(t, "technical"), mustParseScheme(t, `{"analyzer":{"tokenizer":"whitespace","filters":["identifier_parts","lowercase"]}}`),
		mustParseScheme(t, `{"analyzer":{"tokenizer":"unicode","filters":["identifier_parts","identifier_parts","lowercase"]}}`),
	} {
		var documents []reference.Document
		partsByBody := map[string]string{}
		for range 60 {
			if body, parts := generateSpelling(random, 3+random.IntN(8), "", "", "", "_", " "); partsByBody[body] == "" {
				documents, partsByBody[body] = append(documents, reference.Document{ID: body, Body: body}), parts
			}
		}
		view := buildIndex(scheme, documents...).GetView()
		for i := range 200 {
			text, parts := generateSpelling(random, 2+random.IntN(4), "", "_")
			switch i % 3 {
			case 0:
				text = text[:len(text)-1] + "*"
			case 1:
				text = `"` + strings.ReplaceAll(text, "_", " ") + `"`
			}
			var expected, actual []string
			for body, bodyParts := range partsByBody {
				if strings.Contains(bodyParts, parts) {
					expected = append(expected, body)
				}
			}
			query := parseTestQuery(scheme, text, false)
			for _, hit := range searchView(t, view, query.Query, Options{Limit: len(documents)}) {
				actual = append(actual, hit.ID)
				checkSnippet(t, query, hit, hit.ID)
			}
			require.ElementsMatch(t, expected, actual, text)
		}
	}
}

package search

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

func TestTyposFindWhatTheCorrectedQueryFinds(t *testing.T) {
	environment := parser.Environment{Synonyms: mustEncodeSynonyms(t, synonym.Sets{{"laptop", "notebook"}, {"sso", "single sign on"}})}
	bodies := []string{"laptop", "notebook", "printer jam", "with", "support team", "vpn", "printer toner", "Mueller", "fuller", "IP address", "a lot", "sso", "sigh"}
	for _, test := range []struct {
		query, corrected string
		expected         []int
	}{
		{"laptpo", "laptop", []int{0, 1}}, {"printer wiht jam", "printer with jam", []int{2}}, {"Müller", "", []int{7, 8}},
		{"vpn OR supportteam", "vpn OR (support team)", []int{4, 5}}, {"title:supportteam", "title:(support team)", []int{}},
		{"printr -(printr toner)", "printer -(printr toner)", []int{2, 6}}, {"printr NOT printr", "printer NOT printr", []int{2, 6}},
		{"ipaddress", "ip address", []int{9}}, {"alot", "a lot", []int{10}}, {"(single sign on) OR sign", "(single sign on) OR sigh", []int{11, 12}},
	} {
		request := &pb.SearchRequest{Query: test.query, CorrectsTypos: true}
		found, query := searchBodies(t, getPreset(t, "english"), request, environment, bodies...)
		assert.ElementsMatch(t, test.expected, found, test.query)
		assert.Equal(t, test.corrected, parser.FormatCorrectedQuery(request, query.GetExpansion()), test.query)
	}
}

func TestCorrectionsDisplaceNoSynonymOfATypedWord(t *testing.T) {
	environment := parser.Environment{Synonyms: mustEncodeSynonyms(t, synonym.Sets{buildLargestSet(), {"laptop", "notebook"}})}
	request := &pb.SearchRequest{Query: strings.Repeat("lagre ", 5) + "laptop", MatchAny: true, CorrectsTypos: true}
	found, _ := searchBodies(t, getPreset(t, "simple"), request, environment, "large", "entry1", "notebook")
	assert.ElementsMatch(t, []int{0, 1, 2}, found)
}

func TestAnEditAddsAnyLetterOfTheScript(t *testing.T) {
	for query, body := range map[string]string{"haslo": "hasło", "sifre": "şifre", "viet": "việt", "şşčč": "aşčč"} {
		found, _ := searchBodies(t, getPreset(t, "simple"), &pb.SearchRequest{Query: query, CorrectsTypos: true}, parser.Environment{}, body)
		assert.Len(t, found, 1, query)
	}
}

func TestExactMatchInALongDocumentRanksFirst(t *testing.T) {
	for _, request := range []*pb.SearchRequest{{Query: "stripe*"}, {Query: "stripe zzz", MatchAny: true}, {Query: "stripe* -(strike* zzz)"}} {
		request.CorrectsTypos = true
		found, _ := searchBodies(t, getPreset(t, "simple"), request, parser.Environment{}, "Stripe"+strings.Repeat(" invoice", 2000), "strike strike")
		assert.Equal(t, []int{0, 1}, found, request.Query)
	}
}

func TestPhraseFindsAllItsRespellingsTogether(t *testing.T) {
	for query, body := range map[string]string{
		`"Jürgen Müller"`: "Juergen Mueller", "Müller-Lüdenscheid": "Mueller-Luedenscheid", `"e-mail log-in"`: "email login",
		`"Jürgen Müller e-mail"`: "Juergen Mueller email", `"pay-as-you-go Wi-Fi"`: "payasyougo wifi", "Müller-Lüden*": "Mueller-Luedenscheid",
	} {
		found, _ := searchBodies(t, getPreset(t, "german"), &pb.SearchRequest{Query: query}, parser.Environment{}, body)
		assert.Len(t, found, 1, query)
	}
}

func TestSynonymEntryStandsForAllItsSpellings(t *testing.T) {
	for entry, spelling := range map[string]string{"Wi-Fi": "wifi", "Kühlung": "Kuehlung", "(202) 555-0143": "2025550143", "log in": "login", "Juergen Mueller": "Jürgen Müller"} {
		environment := parser.Environment{Synonyms: mustEncodeSynonyms(t, synonym.Sets{{entry, "other"}})}
		for query, expected := range map[string][]int{"other": {0, 1}, spelling: {0, 1}, "ticket -other": {}} {
			found, _ := searchBodies(t, getPreset(t, "english"), &pb.SearchRequest{Query: query}, environment, "ticket "+spelling, "ticket other")
			assert.ElementsMatch(t, expected, found, "entry=%q, query=%q", entry, query)
		}
	}
}

func TestRareSynonymRanksBelowTheTypedWord(t *testing.T) {
	for _, test := range []struct{ query, entry, typedBody, synonymBody string }{
		{"e-mail", "courriel", "e-mail", "courriel x"}, {"Kühlung", "cooling", "Kühlung", "cooling"}, {"laptop", "ultrabook", "laptops", "ultrabooks"},
		{"courriel", "email", "courriel x", "e-mail"}, {"single sign on", "sso", "single sign on", "sso x y"}, {"wlan", "Wi-Fi", "wlan x", "Wi-Fi"},
	} {
		environment := parser.Environment{Synonyms: mustEncodeSynonyms(t, synonym.Sets{{test.query, test.entry}})}
		// The synonym's document is the longest by one word, so that equal weights do not tie.
		bodies := append(slices.Repeat([]string{test.typedBody + strings.Repeat(" z", 40)}, 30), test.synonymBody+strings.Repeat(" z", 41))
		found, _ := searchBodies(t, getPreset(t, "english"), &pb.SearchRequest{Query: test.query}, environment, bodies...)
		assert.Equal(t, 30, slices.Index(found, 30), test.query)
	}
}

func TestConditionsAcceptTheirDocuments(t *testing.T) {
	var values []string
	for i := range 300 {
		values = append(values, fmt.Sprint(i))
	}
	largestFilter, anyValue := `{"or":[`+strings.Repeat(`{"n":1},`, 99)+`{"n":299}]}`, "n:("+strings.Join(values, " OR ")+")"
	encoded, err := attribute.Encode([]byte(`{"state":"OR","tags":["vpn","urgent"],"due":"9999-12-31T23:59:59.5Z","start":"9999-01-01T10:00:00Z","n":299}`))
	require.NoError(t, err)
	for text, expected := range map[string]bool{
		"state:(OR OR WA)": true, "state:(WA OR OR)": true, "state:(NOT OR)": false, "state:(AND)": false, "tags:(vpn , urgent)": true, "tags:(vpn ; OR , x)": true,
		"due<=9999-12-31": true, "due:9999-12-31": true, "-due:9999-12-31": false, "due>9999-12-31": false, "due>9999-12-30": true, "start:9999-01-01": true,
		anyValue: true, "-" + anyValue: false, "n:299 state:WA": false,
	} {
		query := parser.ParseRequest(getPreset(t, "english"), newRequest(text, false, false), parser.Environment{Attributes: attributeNames{"state", "tags", "due", "start", "n"}})
		for filterJSON, isAccepted := range map[string]bool{"": true, largestFilter: true, `{"n":1}`: false} {
			filter, err := query.ParseFilter([]byte(filterJSON), time.Time{}, nil)
			require.NoError(t, err, text)
			assert.Equal(t, expected && isAccepted, filter.MatchesEncoded(encoded), "query=%.40q, filter=%.20s", text, filterJSON)
		}
	}
}

func TestRecencyNeedsItsAttributeInTheScope(t *testing.T) {
	scheme, request := getPreset(t, "english"), newRequest("printer", false, false)
	scheme.Scorer.Recency = analysis.Recency{Attribute: "escalated_at", HalfLifeDays: 90, Boost: 0.25}
	for scope, expected := range map[string]string{"": "escalated_at", "status escalated_at": "escalated_at", "status": ""} {
		request.AttributeScope = strings.Fields(scope)
		assert.Equal(t, expected, parser.ParseRequest(scheme, request, parser.Environment{}).GetRecencyAttribute(), scope)
	}
}

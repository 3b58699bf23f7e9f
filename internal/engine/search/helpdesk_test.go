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
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// searchBodies returns the indexes of the matching bodies, from the best, and the query that found them.
func searchBodies(t *testing.T, scheme *analysis.Scheme, request *pb.SearchRequest, environment parser.Environment, bodies ...string) ([]int, *parser.Query) {
	t.Helper()
	documents, indexes := make([]reference.Document, len(bodies)), []int{}
	for i, body := range bodies {
		documents[i] = reference.Document{ID: fmt.Sprint(i), Body: body}
	}
	view := buildIndex(scheme, documents...).GetView()
	request.QueryVersion = 2
	query := parseCorrected(t, view, scheme, request, environment)
	for _, hit := range searchView(t, view, query, Options{Limit: len(bodies)}) {
		checkSnippet(t, testQuery{query, request.Query, request.MatchAny}, hit, bodies[hit.Ordinal])
		indexes = append(indexes, int(hit.Ordinal))
	}
	return indexes, query
}

func TestPresetsFindEachSpellingByTheOthers(t *testing.T) {
	const all, english = "english technical multilingual german", "english technical"
	for _, test := range []struct {
		presets, spellings string
		isEqual            bool
	}{
		{all, "(202) 555-0143|2025550143|+12025550143|202-555-0143|202.555.0143|+1 (202) 555-0143|1-202-555-0143|202 555 0143", true},
		{all, "+44 20 7946 0958|020 7946 0958|02079460958|+44 (0)20 7946 0958|00442079460958", true},
		{all, "+33 1 23 45 67 89|01 23 45 67 89|01.23.45.67.89|0123456789", true},
		{all, "+49 30 1234567|030/1234567|030 123 45 67", true},
		{all, "+353 85 123 4567|0851234567", true},
		{all, "INC0004821|INC4821", true}, {all, "0004821|4821", true}, {all, "INC-0007|INC-7", true},
		{all, "Wi-Fi|wifi|WiFi|wi‑fi", true}, {all, "COVID-19|covid19", true}, {all, "pay-as-you-go|payasyougo", true}, {all, "re-install|reinstall", true},
		{english, "log in|login|log-in", true}, {english, "user name|username", true}, {english, "set up|setup", true},
		{all, "can't|cant|can’t", true}, {all, "O'Brien|obrien", true},
		{all, "Müller|Mueller|MÜLLER|Mu\u0308ller", true}, {all, "Größe|groesse", true}, {all, "Søren|Soeren", true},
		{all, "🔥|🔥️", true}, {all, "⚠️|⚠", true}, {all, "👍🏽|👍", true}, {all, "✅|✅", true}, {all, "🇩🇪|🇩🇪", true},

		{all, "(202) 555-0143|(302) 555-0143|2025550144", false}, {all, "192.168.11.111|192.168.111.11", false}, {all, "1-11-2022|11-1-2022", false},
		{all, "1234.5678|12345.678|12345678", false}, {all, "1.005|1.5", false}, {all, "0x00000005|INC0005|REQ0005", false},
		{all, "Mueller|Muller", false}, {all, "🔥|👍|🇩🇪|🇩🇰", false}, {english, "therapist|the rapist", false},
	} {
		for preset := range strings.FieldsSeq(test.presets) {
			for query := range strings.SplitSeq(test.spellings, "|") {
				for spelling := range strings.SplitSeq(test.spellings, "|") {
					found, _ := searchBodies(t, getPreset(t, preset), &pb.SearchRequest{Query: query}, parser.Environment{}, "About "+spelling+" today")
					assert.Equal(t, test.isEqual || query == spelling, len(found) == 1, "preset=%s, query=%q, spelling=%q", preset, query, spelling)
				}
			}
		}
	}
	for body, query := range map[string]string{"Duplicate of INC0004821": "4821", "🔥": "🔥", "Call 202-555-0143 24 hours": "2025550143", "I can't print": "cant print"} {
		for preset := range strings.FieldsSeq(all) {
			found, _ := searchBodies(t, getPreset(t, preset), &pb.SearchRequest{Query: query}, parser.Environment{}, body)
			assert.Len(t, found, 1, "preset=%s, query=%q", preset, query)
		}
	}
}

func TestPresetRanksExactAndAdjacentWordsFirst(t *testing.T) {
	for query, bodies := range map[string][]string{
		"accounting":      {"Account is locked", "Accounting export is late"},
		"account":         {"Accounting is late", "My account is locked"},
		"ship":            {"Shipping is late", "The ship is late"},
		"gift card":       {"Card for a gift shop", "My gift card was declined today"},
		"reset the token": {"Token for a factory reset", "Please reset my token again today"},
	} {
		found, _ := searchBodies(t, getPreset(t, "english"), &pb.SearchRequest{Query: query}, parser.Environment{}, bodies...)
		assert.Equal(t, []int{1, 0}, found, query)
	}
}

func TestWordWithAnUmlautWeighsLikeAnyOther(t *testing.T) {
	request := &pb.SearchRequest{Query: "Müller Schmidt", MatchAny: true}
	found, _ := searchBodies(t, getPreset(t, "multilingual"), request, parser.Environment{}, "Schmidt", "Frau Müller", "Frau Anna Schmidt", "Frau Anna Lena Müller")
	assert.Equal(t, []int{0, 1, 2, 3}, found)
}

func TestSnippetShowsTheMostQueryWords(t *testing.T) {
	filler := strings.Repeat("Nothing else happened here. ", 45)
	for _, body := range []string{
		"The toner is new. " + filler + "Now toner leaks.",
		"Water leaks. " + filler + "The toner is new. " + filler + "Now toner leaks. " + filler + "Buy toner.",
	} {
		for _, preset := range []string{"simple", "english"} {
			for _, text := range []string{"toner leaks", "toner lea*", "ton* leaks", "ton* lea*"} {
				query := parser.ParseQuery(getPreset(t, preset), text, false)
				hits := searchView(t, buildIndex(query.Scheme, reference.Document{Body: body}).GetView(), query, Options{Limit: 1})
				snippet, _ := mustBuildSnippet(t, query, hits[0], []byte(body))
				assert.Contains(t, snippet, "toner leaks", "%s: %s", preset, text)
			}
		}
	}
}

func TestPartOfAFoldedCharacterHighlightsThatCharacter(t *testing.T) {
	query := parser.ParseQuery(mustParseScheme(t, `{"analyzer":{"tokenizer":"unicode","filters":["fold_unicode","split_identifiers"]}}`), "1", false)
	for body, expected := range map[string][][2]int{"½Cup of 1 sugar": {{0, 2}, {9, 10}}, "½Cup": {{0, 2}}} {
		hits := searchView(t, buildIndex(query.Scheme, reference.Document{Body: body}).GetView(), query, Options{Limit: 1})
		_, highlights := mustBuildSnippet(t, query, hits[0], []byte(body))
		assert.Equal(t, expected, highlights)
	}
}

func TestPassagesAreWholeChunksWithoutMarkup(t *testing.T) {
	query := parser.ParseQuery(getPreset(t, "english"), "toner leak*", true)
	statistics := Statistics{ChunkCount: 10, ChunkTokenCount: 40, TitleFrequencies: []uint64{0}, ChunkFrequencies: []uint64{2}}
	for _, test := range []struct {
		body        string
		contentType document.ContentType
		expected    []string
	}{
		{"Hello :)\n\n- Buy toner, please.\n\n\"Toner leaks!\"\n", document.PlainText, []string{`"Toner leaks!"`, `"Toner leaks!"`, "- Buy toner, please.", "- Buy toner, please."}},
		{"<p>Hello</p><p>The <b>toner</b> &amp; ink.</p>", document.HTML, []string{"The toner & ink.", "The <b>toner</b> &amp; ink."}},
		{"Only the title matches.\n\nMore.", document.PlainText, []string{"Only the title matches.", "Only the title matches."}},
		{"", document.PlainText, nil},
	} {
		var textsAndSources []string
		for _, passage := range mustBuildPassages(t, query, statistics, test.body, test.contentType) {
			textsAndSources = append(textsAndSources, passage.Text, test.body[passage.Start:passage.End])
		}
		assert.Equal(t, test.expected, textsAndSources)
	}
}

func TestTyposAreCorrectedAndExactMatchesRankFirst(t *testing.T) {
	bodies := []string{
		"signature", "invoice invoice invoice", "invoce " + strings.Repeat("and more ", 200), "vpn 48213 getUser ipv4", "support team", "пароль",
	}
	for _, test := range []struct {
		query, corrected string
		expected         []int
	}{
		{"signatrue", "signature", []int{0}}, {"isgnature?", "signature?", []int{0}}, {"sygnatyre", "signature", []int{0}}, {"sygnatyrx", "", []int{}},
		{"sigant*", "signat*", []int{0}}, {"invoce", "", []int{2, 1}}, {"invoice", "", []int{1, 2}}, {"onvoize", "", []int{}},
		{"supportteam", "support team", []int{4}}, {"(taem OR x) -suport", "(team OR x) -suport", []int{4}}, {"пороль", "пароль", []int{5}},
		{`"signatrue"`, "", []int{}}, {"vpm", "", []int{}}, {"48214", "", []int{}}, {"getUsar", "", []int{}}, {"ipv6", "", []int{}},
	} {
		for _, preset := range []string{"simple", "english"} {
			request := &pb.SearchRequest{Query: test.query, CorrectsTypos: true}
			found, query := searchBodies(t, getPreset(t, preset), request, parser.Environment{}, bodies...)
			assert.Equal(t, test.expected, found, "%s: %s", preset, test.query)
			assert.Equal(t, test.corrected, parser.FormatCorrectedQuery(request, query.GetExpansion()), "%s: %s", preset, test.query)
		}
	}
}

func TestSynonymsMatchAsPhrasesInBothDirections(t *testing.T) {
	environment := parser.Environment{Synonyms: mustEncodeSynonyms(t, synonym.Sets{{"SSO", "single sign on"}, {"segfault", "segmentation fault"}, {"wifi", "wlan"}})}
	bodies := []string{"SSO fails", "Single sign-on fails", "Sign a single form on Monday", "Segmentation faults", "default", "WLAN"}
	for query, expected := range map[string][]int{
		"sso": {0, 1}, "single sign-on fails": {0, 1}, "single sign on": {0, 1, 2}, `"sso"`: {0}, "fails -sso": {}, "segfault": {3}, "single OR sign on": {1, 2},
		"wifi": {5}, "Wi-Fi": {5},
	} {
		found, _ := searchBodies(t, getPreset(t, "english"), &pb.SearchRequest{Query: query, CorrectsTypos: true}, environment, bodies...)
		assert.ElementsMatch(t, expected, found, query)
	}
}

type attributeNames []string

func (n attributeNames) HasAttribute(name string) bool { return slices.Contains(n, name) }

func TestConditionsBecomeAFilter(t *testing.T) {
	environment := parser.Environment{Attributes: attributeNames{"status", "created", "priority", "salary"}}
	for _, test := range []struct {
		query, filter string
		expected      []int
	}{
		{"vpn status:open", `{"status":"open"}`, []int{0}},
		{`status:"on hold" -vpn`, `{"status":"on hold"}`, []int{1}},
		{"vpn AND NOT status:*", `{"status":{"not":{"exists":true}}}`, []int{0}},
		{"created>2022-01-31 created:<=2022-12-31", `{"and":[{"created":{"gte":"2022-02-01"}},{"created":{"lt":"2023-01-01"}}]}`, []int{0, 1}},
		{"created:2022-01-01", `{"created":{"gte":"2022-01-01","lt":"2022-01-02"}}`, []int{0, 1}},
		{"vpn (priority>=3 OR priority:1)", `{"or":[{"priority":{"gte":3}},{"priority":["1",1]}]}`, []int{0}},
		{"-(status:open OR created<now-7d)", `{"and":[{"created":{"not":{"lt":"now-7d"}}},{"status":{"not":"open"}}]}`, []int{0, 1}},
		{`vpn status:(new OR "on hold")`, `{"status":["new","on hold"]}`, []int{0}},
		{"-status:(new OR (open -spam))", `{"and":[{"or":[{"status":{"not":"open"}},{"status":"spam"}]},{"status":{"not":"new"}}]}`, []int{0, 1}},
		{"status:open, vpn", `{"status":"open"}`, []int{0}}, {"vpn status:open*", `{"status":"open"}`, []int{0}},
		{"-assignee:*", "", []int{0, 1}}, {"-error:timeout", "", []int{0}}, {"title:status:open", "", []int{}}, {"status://open", "", []int{}},
		{"error:timeout", "", []int{1}}, {`"status:open"`, "", []int{}}, {"status: open", "", []int{}}, {"salary>5", "", []int{}},
	} {
		request := &pb.SearchRequest{Query: test.query, AttributeScope: []string{"status", "created", "priority", "error"}}
		found, query := searchBodies(t, getPreset(t, "english"), request, environment, "vpn", "error: timeout")
		filter, err := query.ParseFilter(nil, time.Time{}.AddDate(2000, 0, 0), nil)
		require.NoError(t, err)
		expectedFilter, err := attribute.ParseFilter([]byte(test.filter), time.Time{}.AddDate(2000, 0, 0))
		require.NoError(t, err)
		assert.Equal(t, expectedFilter, filter, test.query)
		assert.Equal(t, test.expected, found, test.query)
	}
	_, err := parser.ParseRequest(getPreset(t, "english"), &pb.SearchRequest{Query: "vpn OR status:open"}, environment).ParseFilter(nil, time.Time{}, nil)
	require.ErrorContains(t, err, `"status"`)
}

func TestAWordThatANDJoinsToAConditionIsRequired(t *testing.T) {
	request := &pb.SearchRequest{Query: "printer vpn AND status:open", MatchAny: true}
	found, _ := searchBodies(t, getPreset(t, "english"), request, parser.Environment{Attributes: attributeNames{"status"}}, "vpn", "printer")
	assert.Equal(t, []int{0}, found)
}

func TestADocumentIDMayBeQuotedOrTypedAsAPrefix(t *testing.T) {
	for query, expected := range map[string]string{
		" #48213 ": "48213", "48213*": "48213", `"ticket:9"`: "ticket:9", "“#48213”": "48213", "##77": "#77", "printer": "", "-faq-vpn": "-faq-vpn", "_": "_", "-error:e-1": "", "48213 vpn": "",
	} {
		assert.Equal(t, expected, parser.ParseQuery(getPreset(t, "english"), query, false).DocumentID, query)
	}
}

func buildLargestSet() []string {
	large := []string{"large"}
	for i := 1; i < synonym.MaxSetSize; i++ {
		large = append(large, fmt.Sprint("entry", i))
	}
	return large
}

func TestSynonymsEndAtTheFirstSetThatExceedsTheLimit(t *testing.T) {
	scheme, request := getPreset(t, "simple"), &pb.SearchRequest{Query: strings.Repeat("large ", 5) + "laptop", MatchAny: true}
	found, query := searchBodies(t, scheme, request, parser.Environment{Synonyms: mustEncodeSynonyms(t, synonym.Sets{buildLargestSet(), {"laptop", "notebook"}})}, "entry1", "notebook")
	assert.Equal(t, []int{0}, found)
	request.Expansion = query.GetExpansion()
	assert.Equal(t, query.Terms, parser.ParseRequest(scheme, request, parser.Environment{}).Terms)
}

func TestAbsentPrefixesChangeNoPassage(t *testing.T) {
	const body, text = "The battery leaks.\n\nPrint the printer's batteries.\n\nHello.", "pri* printer* batteries* leaking*"
	scheme := getPreset(t, "english")
	view := buildIndex(scheme, reference.Document{ID: "a", Body: body}).GetView()
	buildPassages := func(text string) []*pb.Passage {
		query := parser.ParseQuery(scheme, text, true)
		statistics, err := view.NewLookup(query.Plan).CollectStatistics()
		require.NoError(t, err)
		return mustBuildPassages(t, query, statistics, body, document.PlainText)
	}
	expected := buildPassages(text)
	require.Len(t, expected, 2)
	assert.Equal(t, expected, buildPassages(text+" za* zb* zc* zd* ze* zf* zg* zh* hells*"))
}

package search

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/highlight"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// testQuery is a Query with the arguments that it was parsed from.
type testQuery struct {
	*parser.Query
	text     string
	matchAny bool
}

func parseTestQuery(scheme *analysis.Scheme, text string, matchAny bool) testQuery {
	return testQuery{parser.ParseQuery(scheme, text, matchAny), text, matchAny}
}

// maxHighlightBytes limits the part of one token that is highlighted.
const maxHighlightBytes = 256

// findExpectedMatches returns the byte ranges that the reference highlights in a title or body, by increasing start.
func (q testQuery) findExpectedMatches(field string, isTitle bool) (matches [][2]int) {
	for _, token := range reference.FindMatchedTokens(q.Scheme, q.buildReferenceRequest(), field, isTitle) {
		end := min(token.End, token.Start+maxHighlightBytes)
		for end < token.End && !utf8.RuneStart(field[end]) {
			end--
		}
		matches = append(matches, [2]int{token.Start, end})
	}
	slices.SortFunc(matches, func(left, right [2]int) int { return left[0] - right[0] })
	return matches
}

// joinMatches returns the matches from start to end, relative to start. Overlapping ones are joined.
func joinMatches(matches [][2]int, start, end int) (joined [][2]int) {
	for _, match := range matches {
		if last := len(joined) - 1; match[0] < start || match[1] > end {
			continue
		} else if last >= 0 && match[0]-start < joined[last][1] {
			joined[last][1] = max(joined[last][1], match[1]-start)
		} else {
			joined = append(joined, [2]int{match[0] - start, match[1] - start})
		}
	}
	return joined
}

func checkTitleHighlights(t testing.TB, query testQuery, title string) {
	t.Helper()
	expected := joinMatches(query.findExpectedMatches(title, true), 0, len(title))
	if actual, err := highlight.NewHighlighter(query.Plan).HighlightTitle([]byte(title), document.Undeclared, highlight.Budget{}); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("query=%q, title=%q: highlights=%v, expected %v", query.text, title, actual, expected)
	}
}

// mustBuildSnippet gives BuildSnippet no more of body than it requests.
func mustBuildSnippet(t testing.TB, query *parser.Query, hit Hit, body []byte) (string, [][2]int) {
	readBody := func(start, end int) ([]byte, int, error) { return body[start:min(end, len(body))], start, nil }
	snippet, highlights, err := highlight.NewHighlighter(query.Plan).BuildSnippet(highlight.MatchedBody{ChunkStart: hit.ChunkStart, ChunkEnd: hit.ChunkEnd}, readBody, highlight.Budget{})
	if err != nil {
		t.Fatal(err)
	}
	return snippet, highlights
}

// checkSnippet requires a short part of body whose highlights are those of the reference, and
// at least one highlight if body has a match.
func checkSnippet(t testing.TB, query testQuery, hit Hit, body string) {
	t.Helper()
	snippet, highlights := mustBuildSnippet(t, query.Query, hit, []byte(body))
	checkHighlights(t, query, hit, body, snippet, highlights)
}

func checkHighlights(t testing.TB, query testQuery, hit Hit, body, snippet string, highlights [][2]int) {
	t.Helper()
	if !strings.Contains(body, snippet) || !utf8.ValidString(snippet) || len(snippet) > maxHighlightBytes+utf8.UTFMax {
		t.Fatalf("snippet=%q, expected a short part of body=%q", snippet, body)
	}
	matches := query.findExpectedMatches(body, false)
	if len(matches) == 0 && strings.HasPrefix(body, snippet) && len(highlights) == 0 {
		return
	}
	for start := range len(body) - len(snippet) + 1 {
		if len(highlights) > 0 && strings.HasPrefix(body[start:], snippet) &&
			slices.Equal(highlights, joinMatches(matches, start, start+len(snippet))) {
			return
		}
	}
	t.Fatalf("query=%q, hit=%+v, snippet=%q, highlights=%v, expected a non-empty run of %v in body=%q",
		query.text, hit, snippet, highlights, matches, body)
}

func TestSnippetShowsMatchInBestChunk(t *testing.T) {
	filler := strings.Repeat("lorem ipsum dolor ", 300)
	for _, test := range []struct {
		name, scheme, query, title, body string
		expectedText                     string
		expectedHighlights               []string
	}{
		{"short body", analysis.BenchmarkSchemeJSON, "reset", "", "Resetting it, I reset.", "Resetting it, I reset.",
			[]string{"Resetting", "reset"}},
		{"best window", analysis.BenchmarkSchemeJSON, "vpn token", "", "vpn " + filler + "my VPN tokens " + filler, "my VPN tokens",
			[]string{"VPN", "tokens"}},
		{"phrase", analysis.InitialSchemeJSON, `"vpn token"`, "", "token vpn " + filler + "a vpn token " + filler, "a vpn token",
			[]string{"vpn", "token"}},
		{"end of body", analysis.InitialSchemeJSON, "vpn", "vpn", filler + "vpn", "dolor vpn", []string{"vpn"}},
		{"title only", analysis.BenchmarkSchemeJSON, "vpn", "vpn", "First words " + filler, "First words", nil},
		{"empty body", analysis.BenchmarkSchemeJSON, "vpn", "vpn", "", "", nil},
		{"excluded phrase", analysis.InitialSchemeJSON, `vpn -"ipsum lorem"`, "", "lorem vpn ipsum", "lorem vpn ipsum", []string{"vpn"}},
		{"bigrams", analysis.BenchmarkSchemeJSON, "東京都", "", strings.Repeat("日本語", 500) + "東京都" + strings.Repeat("日本語", 500), "語東京都日",
			[]string{"東京都"}},
		{"part of a word", analysis.InitialSchemeJSON, "set", "",
			strings.Repeat("reset,", 200) + "set," + strings.Repeat("settle,", 200), "reset,set,settle", []string{"set"}},
		{"distant tokens", analysis.InitialSchemeJSON, "vpn", "",
			"a" + strings.Repeat(".", 9000) + "vpn" + strings.Repeat(".", 9000) + "b", "..vpn..", []string{"vpn"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			scheme := mustParseScheme(t, test.scheme)
			query := parseTestQuery(scheme, test.query, false)
			view := buildIndex(scheme, reference.Document{ID: "d", Title: test.title, Body: test.body}).GetView()
			hit := searchView(t, view, query.Query, Options{Limit: 1})[0]
			checkSnippet(t, query, hit, test.body)
			snippet, ranges := mustBuildSnippet(t, query.Query, hit, []byte(test.body))
			var highlights []string
			for _, highlight := range ranges {
				highlights = append(highlights, snippet[highlight[0]:highlight[1]])
			}
			if !strings.Contains(snippet, test.expectedText) || !slices.Equal(highlights, test.expectedHighlights) {
				t.Errorf("snippet=%q, highlights=%q, expected %q and %q", snippet, highlights, test.expectedText, test.expectedHighlights)
			}
		})
	}
}

func TestSnippetAcceptsAnyRange(t *testing.T) {
	query, body := parser.ParseQuery(mustParseScheme(t, analysis.BenchmarkSchemeJSON), "é", false), strings.Repeat("日本 é ", 40)
	for start := uint32(0); start < uint32(len(body))+10; start++ {
		for _, end := range []uint32{0, start + 1, 1 << 31} {
			if snippet, _ := mustBuildSnippet(t, query, Hit{ChunkStart: start, ChunkEnd: end}, []byte(body)); snippet == "" ||
				!utf8.ValidString(snippet) {
				t.Fatalf("start=%d, end=%d: snippet=%q, expected valid text", start, end, snippet)
			}
		}
	}
}

package search

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// findHitsAndCount returns the hits and the number of accepted matches.
func findHitsAndCount(t testing.TB, lookup *Lookup, options Options) (hits []Hit, count int, err error) {
	var matches bitset.BitSet
	if err := lookup.FindMatches(t.Context(), options, true, &matches); err != nil {
		return nil, 0, err
	}
	options.Candidates = &matches
	hits, err = lookup.Search(t.Context(), options)
	return hits, int(matches.Count()), err
}

// checkCountAndSort compares the count, and the first pages in an order with many ties, with matches.
func (s modelState) checkCountAndSort(t *testing.T, query *parser.Query, options Options, matches []reference.Hit) {
	t.Helper()
	count := 0
	for _, view := range s.views {
		hits, part, err := findHitsAndCount(t, view.NewLookup(query.Plan), options)
		require.NoError(t, err)
		expected, err := view.NewLookup(query.Plan).Search(t.Context(), options)
		if require.NoError(t, err); !reflect.DeepEqual(hits, expected) {
			t.Fatalf("hits=%v, expected %v as without a count", hits, expected)
		}
		count += part
	}
	require.Len(t, matches, count)
	getKey := func(id string) string { return id[len(id)-1:] }
	compareIDs := func(left, right string) int {
		return cmp.Or(cmp.Compare(getKey(left), getKey(right)), cmp.Compare(left, right))
	}
	expected := slices.SortedFunc(slices.Values(matches), func(left, right reference.Hit) int { return compareIDs(left.ID, right.ID) })
	for page := 0; page < 2 && len(expected) > 0; page++ {
		var hits []Hit
		for _, view := range s.views {
			var ordinals bitset.BitSet
			require.NoError(t, view.NewLookup(query.Plan).FindMatches(t.Context(), options, false, &ordinals))
			options.FillPage = func(page Page) error {
				var ties [10]bitset.BitSet
				for ordinal := range ordinals.EachSet() {
					ties[getKey(s.documents[Ordinal(ordinal)].ID)[0]-'0'].Set(ordinal)
				}
				for digit := 0; digit < len(ties) && !page.IsFull(); digit++ {
					page.OfferTies([]byte{'0' + byte(digit)}, &ties[digit])
				}
				return nil
			}
			part, err := view.NewLookup(query.Plan).Search(t.Context(), options)
			require.NoError(t, err)
			hits = append(hits, part...)
		}
		slices.SortFunc(hits, func(left, right Hit) int { return compareIDs(left.ID, right.ID) })
		length := min(options.Limit, len(expected))
		if len(hits) < length || !slices.Equal(convertHits(hits[:length]), expected[:length]) {
			t.Fatalf("page=%d: sorted hits=%v, expected %v", page, hits, expected[:length])
		}
		last := hits[length-1]
		expected, options.After = expected[length:], &After{ID: last.ID, SortKey: last.SortKey}
	}
}

func TestPrefixHasTheScoreOfItsBestCompletion(t *testing.T) {
	scheme := mustParseScheme(t,
		`{"analyzer":{"tokenizer":"simple","filters":["lowercase","stop_english","stem_english"]},"scorer":{"type":"tfidf","title_boost":2}}`)
	view := buildIndex(scheme, reference.Document{ID: "a", Title: "Printer", Body: "printing theme printer x"},
		reference.Document{ID: "b", Body: "The principal"}, reference.Document{ID: "c", Title: "prints"}).GetView()
	for text, expected := range map[string]string{
		"PRIN*": "[{a 2.5} {c 2} {b 1}]", "printing*": "[{c 2} {a 0.5}]", "the*": "[{a 0.5}]", "prin* the*": "[{a 3}]",
		"prin** -print*": "[{b 1}]", "*": "[{a 0} {b 0} {c 0}]", "-prin*": "[]", `"prin*"`: "[]", "y*": "[]",
	} {
		if actual := fmt.Sprint(convertHits(searchView(t, view, parser.ParseQuery(scheme, text, false), Options{Limit: 10}))); actual != expected {
			t.Errorf("query=%q: hits=%s, expected %s", text, actual, expected)
		}
	}
}

func TestHTMLSnippetIsVisibleText(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"simple","filters":["lowercase"],"strip_html":true},"chunker":{"type":"paragraph"}}`)
	filler := strings.Repeat(`<p class="hidden">lorem &amp; ipsum</p><script>hidden()</script>`, 300)
	document := reference.Document{ID: "d", Title: "<b>Menu</b>", Body: filler + "<p>The <b>ca</b>f&eacute; is &lt;open&gt;</p>" + filler}
	view := buildIndex(scheme, document).GetView()
	for text, expected := range map[string][]string{"café": {"café"}, "CAF*": {"café"}, "<open>": {"open"}, "menu": nil} {
		query := parser.ParseQuery(scheme, text, false)
		snippet, ranges := mustBuildSnippet(t, query, searchView(t, view, query, Options{Limit: 1})[0], []byte(document.Body))
		var highlights []string
		for _, highlight := range ranges {
			highlights = append(highlights, snippet[highlight[0]:highlight[1]])
		}
		if !slices.Equal(highlights, expected) || strings.Contains(snippet, "hidden") || !strings.Contains(snippet, "lorem & ipsum") {
			t.Errorf("query=%q: snippet=%q, highlights=%q, expected visible text and %q", text, snippet, highlights, expected)
		}
	}
	if hits := searchView(t, view, parser.ParseQuery(scheme, "hidden script amp b", true), Options{Limit: 1}); len(hits) > 0 {
		t.Errorf("hits=%v, expected markup not to match", hits)
	}
}

// markup converts generated text to HTML with the same visible words.
var markup = strings.NewReplacer("\n\n", `</p><p id="vpn">`, "\n", "<br>", "é", "&eacute;", "ok", "<b>ok</b>", ", ",
	",<script>reset</script> ", "東", "&#x6771;")

// Markup must change no score, and the snippet must be that of the visible text.
func TestRandomHTMLMatchesReference(t *testing.T) {
	hitCount := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 3))
		scheme := generateScheme(t, random)
		scheme.Analyzer.StripHTML = true
		var pages, visibleDocuments []reference.Document
		for i := range 40 {
			document := generateDocument(random, fmt.Sprint(i))
			pages = append(pages, reference.Document{ID: document.ID, Title: markup.Replace(document.Title),
				Body: markup.Replace(document.Body)})
			document.Body = strings.TrimSpace(document.Body)
			visibleDocuments = append(visibleDocuments, document)
		}
		view := buildIndex(scheme, pages...).GetView()
		references := []*reference.Index{reference.NewIndex(scheme, pages), reference.NewIndex(scheme.WithoutHTML(), visibleDocuments)}
		for range 20 {
			text, matchAny := generateQuery(random), random.IntN(2) == 0
			query := parser.ParseQuery(scheme, text, matchAny)
			hits := searchView(t, view, query, Options{Limit: 5})
			for _, index := range references {
				if err := reference.CompareHits(index.Search(text, matchAny), convertHits(hits), 5); err != nil {
					t.Fatalf("seed=%d, query=%q: %v", seed, text, err)
				}
			}
			for _, hit := range hits {
				snippet, highlights := mustBuildSnippet(t, query, hit, []byte(pages[hit.Ordinal].Body))
				checkHighlights(t, parseTestQuery(scheme.WithoutHTML(), text, matchAny), hit, visibleDocuments[hit.Ordinal].Body,
					snippet, highlights)
				hitCount++
			}
		}
	}
	if hitCount < 100 {
		t.Errorf("hitCount=%d, expected at least 100", hitCount)
	}
}

func TestDocumentThatIsAGroupByItselfIsOnOnePageOnly(t *testing.T) {
	scheme := getPreset(t, "simple")
	view := buildIndex(scheme, reference.Document{ID: "a", Body: "vpn"}, reference.Document{ID: "b", Body: "vpn"}).GetView()
	// Both now score below the end of the first page, on which "a" was.
	after := &After{Score: 100, Groups: []uint64{attribute.HashSingleGroup([]byte("a"))}}
	hits := searchView(t, view, parser.ParseQuery(scheme, "vpn", false), Options{Limit: 2, After: after, GetGroup: func(Ordinal) uint64 { return 0 }})
	require.Len(t, hits, 1)
	require.Equal(t, "b", hits[0].ID)
}

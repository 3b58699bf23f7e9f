package search

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

const stopWordScheme = `{"analyzer":{"tokenizer":"simple","filters":["lowercase","stop_english"]},` +
	`"chunker":{"type":"window","size":2},"scorer":{"type":"bm25"}}`

var exampleDocuments = []reference.Document{
	{ID: "a", Title: "Reset VPN", Body: "token expired on android"},
	{ID: "b", Title: "Laptop", Body: "please reset the vpn token"},
	{ID: "c", Title: "VPN token", Body: ""},
	{ID: "d", Title: "", Body: "reset vpn, vpn, vpn"},
	{ID: "e"},
}

func TestQuerySyntax(t *testing.T) {
	scheme := mustParseScheme(t, stopWordScheme)
	view := buildIndex(scheme, exampleDocuments...).GetView()
	for _, test := range []struct {
		query       string
		matchAny    bool
		expectedIDs string
	}{
		{"reset token", false, "ab"},
		{"laptop android", true, "ab"},
		{"laptop-android", false, ""},
		{`"vpn token"`, false, "bc"}, // never from a title into its body
		{`"vpn token`, false, "bc"},
		{`android"vpn token"`, true, "bc"},
		{`"laptop" android`, true, "b"},
		{`"reset a vpn"`, false, "bd"},
		{`"vpn vpn vpn"`, false, "d"},
		{`"vpn vpn vpn vpn"`, false, ""},
		{"vpn -android", false, "bcd"},
		{"vpn -vpn-token", false, "ad"},
		{`vpn -"reset vpn"`, false, "bc"},
		{"vpn -.5", false, ""},
		{"vpn -$50", false, ""},
		{"vpn -€,٥", false, ""},
		{"vpn -.android", false, "bcd"},
		{"vpn - android", false, "a"},
		{"vpn\u3000-vpn", true, ""},
		{`vpn -the "" -absent`, false, "abcd"},
		{"-android", true, ""},
		{"the", true, ""},
		{"", false, ""},
		{"vpn NOT android", false, "bcd"},
		{"laptop android NOT expired", true, "b"},
		{"vpn AND NOT (android OR laptop)", false, "cd"},
		{"vpn AND NOT(android)AND(reset)", false, "bd"},
		{"reset AND token", true, "ab"},
		{"reset AND token laptop", true, "ab"},
		{"laptop NOT android AND NOT expired", true, "b"},
		{"(android expired) OR (laptop please)", false, "ab"},
		{"(android laptop) OR (expired please)", false, ""},
		{"android AND laptop OR please", false, "b"},
		{"android laptop OR please", false, ""},
		{"vpn -(reset token)", false, "cd"},
		{"vpn -(android laptop)", true, "cd"},
		{"title:(reset OR token)", false, "ac"},
		{"laptop OR NOT token", false, "bde"},
		{"laptop OR -token", false, "bde"},
		{"NOT (reset NOT lap*)", false, "bce"},
		{`"absent" OR ("laptop" vpn)`, true, "b"},
		{"NOT NOT laptop", false, "b"},
		{"NOT android", false, "bcde"},
		{"* -android", false, "bcde"},
		{`* -"vpn token" -andr*`, true, "de"},
		{"* laptop", true, "b"},
		{"laptop OR *", false, "abcde"},
		{"(*) OR laptop", true, "abcde"},
		{"laptop AND (android OR *)", false, "b"},
		{"NOT *", false, ""},
		{"laptop NOT *", true, ""},
		{"laptop OR NOT *", false, "b"},
		{"laptop -*", false, "b"},
		{"the NOT android", false, ""},
		{"laptop :)", false, "b"},
		{"(laptop OR android", false, "ab"},
		{":( vpn NOT (laptop OR android)?", false, "cd"},
		{"vpn AND NOT（android OR laptop）", false, "cd"},
		{"vpn AND NOT (android :) OR laptop)", false, "cd"},
		{"vpn AND NOT (android :-( OR laptop)", false, "cd"},
		{"laptop , OR - android", false, "ab"},
		{"(token)vpn", false, ""},
		{`"(" laptop OR android ")"`, false, "ab"},
		{"laptop NOT", false, "b"},
		{"vpn not android", false, "a"},
	} {
		var ids []string
		for _, hit := range searchView(t, view, parser.ParseQuery(scheme, test.query, test.matchAny), Options{Limit: 10}) {
			ids = append(ids, hit.ID)
		}
		if slices.Sort(ids); strings.Join(ids, "") != test.expectedIDs {
			t.Errorf("query=%q, matchAny=%t: ids=%v, expected %q", test.query, test.matchAny, ids, test.expectedIDs)
		}
	}
}

func TestNestingHasALimit(t *testing.T) {
	nestQuery := func(depth int) string {
		return strings.Repeat("absent OR (vpn ", depth) + "laptop" + strings.Repeat(")", depth)
	}
	scheme := mustParseScheme(t, stopWordScheme)
	require.NoError(t, parser.ValidateQuery(nestQuery(32)+strings.Repeat(" (a) :(", 100)))
	require.Len(t, searchView(t, buildIndex(scheme, exampleDocuments...).GetView(), parser.ParseQuery(scheme, nestQuery(32), false), Options{Limit: 9}), 1)
	require.ErrorContains(t, parser.ValidateQuery(nestQuery(33)), "more than 32 deep")
}

func FuzzQuery(f *testing.F) {
	for _, text := range []string{`reset "vpn token" -android`, `--a -"b"c"`, "-\u00a0\" -", `vpn*"the`, "東京 \xff",
		"title:«vpn» OR -1 reset-v*", "NOT(vpn AND -(token OR *)), :) (re)set", "laptop OR NOT (reset tok*)", "vpn NOT（android :) OR laptop）"} {
		f.Add(text, false)
		f.Add(text, true)
	}
	scheme := mustParseScheme(f, stopWordScheme)
	view, referenceIndex := buildIndex(scheme, exampleDocuments...).GetView(), reference.NewIndex(scheme, exampleDocuments)
	f.Fuzz(func(t *testing.T, text string, matchAny bool) {
		if parser.ValidateQuery(text) != nil {
			t.Skip()
		}
		query := parser.ParseQuery(scheme, text, matchAny)
		hits := searchView(t, view, query, Options{Limit: 3})
		require.NoError(t, reference.CompareHits(referenceIndex.Search(text, matchAny), convertHits(hits), 3))
		for _, hit := range hits {
			checkSnippet(t, testQuery{query, text, matchAny}, hit, exampleDocuments[hit.Ordinal].Body)
		}
	})
}

func TestScoresAreFiniteForAnyStatistics(t *testing.T) {
	values := []uint64{0, 1, math.MaxUint64}
	for _, schemeText := range []string{stopWordScheme, analysis.InitialSchemeJSON} {
		scheme := mustParseScheme(t, schemeText)
		view, query := buildIndex(scheme, exampleDocuments...).GetView(), parser.ParseQuery(scheme, "vpn", false)
		for combination := range 27 {
			unitCount, tokenCount, frequencies := values[combination%3], values[combination/3%3], []uint64{values[combination/9]}
			statistics := Statistics{unitCount, tokenCount, unitCount, tokenCount, frequencies, frequencies}
			hits, err := view.NewLookup(query.Plan).Search(t.Context(), Options{Statistics: statistics, Limit: 3})
			require.NoError(t, err)
			if len(hits) != 3 || slices.ContainsFunc(hits, func(hit Hit) bool { return !(hit.Score > 0) || math.IsInf(hit.Score, 0) }) {
				t.Errorf("statistics=%+v: hits=%v, expected 3 finite positive scores", statistics, hits)
			}
		}
	}
}

func TestSearchErrors(t *testing.T) {
	scheme := mustParseScheme(t, stopWordScheme)
	index, query := buildIndex(scheme, exampleDocuments...), parser.ParseQuery(scheme, "vpn", false)
	if _, err := index.GetView().NewLookup(query.Plan).Search(t.Context(), Options{Limit: 1}); !errors.Is(err, ErrStatisticsMismatch) {
		t.Errorf("error=%v, expected ErrStatisticsMismatch", err)
	}
	statistics, err := index.GetView().NewLookup(query.Plan).CollectStatistics()
	require.NoError(t, err)
	options := Options{Statistics: statistics, Limit: 1}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := index.GetView().NewLookup(query.Plan).Search(ctx, options); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected context.Canceled", err)
	}

	original := slices.Collect(index.GetView().GetSegments())[0]
	mapped := copyToFile(t, original)
	index.ReplaceSegment(original, mapped)
	file, err := os.OpenFile(mapped.GetFile().GetPath(), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(mapped.GetSize()-30))
	require.NoError(t, errors.Join(err, file.Close()))
	_, statisticsError := index.GetView().NewLookup(query.Plan).CollectStatistics()
	_, searchError := index.GetView().NewLookup(query.Plan).Search(t.Context(), options)
	for _, err := range []error{statisticsError, searchError} {
		if corruption, isCorruption := errors.AsType[*segment.CorruptionError](err); !isCorruption || corruption.Segment != mapped {
			t.Errorf("error=%v, expected a *segment.CorruptionError of the mapped segment", err)
		}
	}
	if lost := index.RemoveSegment(mapped); len(lost) != len(exampleDocuments) {
		t.Errorf("lost=%v, expected all %d ordinals", lost, len(exampleDocuments))
	}
}

func TestTruncatedFileDoesNotCrashTheIndex(t *testing.T) {
	scheme := mustParseScheme(t, stopWordScheme)
	index := buildIndex(scheme, exampleDocuments...)
	original := slices.Collect(index.GetView().GetSegments())[0]
	mapped := copyToFile(t, original)
	index.ReplaceSegment(original, mapped)
	require.NoError(t, os.Truncate(mapped.GetFile().GetPath(), 0))
	if documents := slices.Collect(index.GetView().GetDocuments()); len(documents) != 0 {
		t.Errorf("documents=%v, expected none", documents)
	}
	index.Remove(0)
	if timestamp := index.GetTextTimestamp(1); timestamp != 0 {
		t.Errorf("timestamp=%d, expected 0", timestamp)
	}
	NewIndex().Add(mapped, slices.Repeat([]Ordinal{NoOrdinal}, len(exampleDocuments)))
	_, err := index.GetView().NewLookup(parser.ParseQuery(scheme, "vpn", false).Plan).CollectStatistics()
	if corruption, isCorruption := errors.AsType[*segment.CorruptionError](err); !isCorruption || corruption.Segment != mapped {
		t.Errorf("error=%v, expected a *segment.CorruptionError of the mapped segment", err)
	}
	if lost := index.RemoveSegment(mapped); len(lost) != len(exampleDocuments)-1 {
		t.Errorf("lost=%v, expected %d ordinals", lost, len(exampleDocuments)-1)
	}
}

func TestLargestDocumentAndQuery(t *testing.T) {
	t.Parallel()
	var paragraph strings.Builder
	for i := 0; paragraph.Len() < 16<<10-10; i++ {
		fmt.Fprintf(&paragraph, "%c ", 0x400+i%40+i/40*256)
	}
	ending := "final words " + paragraph.String()
	body := strings.Repeat("a b ", (8<<20-len(ending))/4) + ending
	for _, schemeText := range []string{analysis.InitialSchemeJSON, analysis.BenchmarkSchemeJSON} {
		scheme := mustParseScheme(t, schemeText)
		view := buildIndex(scheme, reference.Document{ID: "small", Body: "other"}, reference.Document{ID: "large", Body: body}).GetView()
		for text, expectedSnippet := range map[string]string{
			"final": "a b final words", `"b final words"`: "a b final words", `"a b a" -"a final"`: "a b a",
			paragraph.String(): "", `"` + paragraph.String(): "",
		} {
			query := parser.ParseQuery(scheme, text, true)
			hits := searchView(t, view, query, Options{Limit: 10})
			if len(hits) != 1 || hits[0].ID != "large" || hits[0].ChunkEnd-hits[0].ChunkStart > 1000 {
				t.Fatalf("query=%.20q: hits=%+v, expected the large document with a short range", text, hits)
			}
			if snippet, highlights := mustBuildSnippet(t, query, hits[0], []byte(body)); !strings.Contains(snippet, expectedSnippet) ||
				len(highlights) == 0 || !utf8.ValidString(snippet) {
				t.Errorf("query=%.20q: snippet=%q, highlights=%v, expected a highlight in %q", text, snippet, highlights, expectedSnippet)
			}
		}
	}
}

package reference

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func buildIndex(t *testing.T, scorerJSON string, documents ...Document) *Index {
	t.Helper()
	scheme, err := analysis.ParseScheme([]byte(`{"analyzer": {"tokenizer": "simple", "filters": ["lowercase", "stop_english"]},
		"chunker": {"type": "paragraph"}, "scorer": ` + scorerJSON + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return NewIndex(scheme, documents)
}

func TestSearchMatches(t *testing.T) {
	index := buildIndex(t, `{"type": "bm25"}`,
		Document{ID: "1", Title: "Reset VPN", Body: "token expired"},
		Document{ID: "2", Title: "", Body: "reset the vpn\n\ntoken on android"},
		Document{ID: "3", Title: "VPN token", Body: "wi-fi"},
		Document{ID: "4", Title: "", Body: "fi wi"},
	)
	for _, test := range []struct{ query, expectedAll, expectedAny string }{
		{`reset token`, "12", "123"},
		{"reset\u00a0-android", "1", "1"},
		{`"vpn token"`, "23", "23"},
		{`"vpn token`, "23", "23"},
		{`"vpn token" reset`, "2", "23"},
		{`reset"vpn token"`, "2", "23"},
		{`"vpn token"-android`, "3", "3"},
		{`"reset vpn"`, "1", "1"},
		{`"the reset a vpn"`, "2", "2"},
		{`vpn -"reset vpn"`, "23", "23"},
		{`wi-fi`, "3", "34"},
		{`wi-f*`, "3", "34"},
		{`„vpn token“ reset`, "2", "23"},
		{`token --android`, "2", "123"},
		{`expired OR android reset`, "12", "12"},
		{`"reset vpn" OR fi token`, "13", "134"},
		{`title:vpn -title:"vpn token"`, "1", "1"},
		{` * `, "1234", "1234"},
		{`* -android`, "134", "134"},
		{`reset AND NOT (android OR absent)`, "1", "1"},
		{`wi -wi-fi`, "4", "4"},
		{`token - android "" "the"`, "2", "123"},
		{`token - "android"`, "2", "2"},
		{`-android`, "", ""},
		{`the ...`, "", ""},
		{``, "", ""},
	} {
		for matchAny, expected := range map[bool]string{false: test.expectedAll, true: test.expectedAny} {
			var ids []string
			for _, hit := range index.Search(test.query, matchAny) {
				ids = append(ids, hit.ID)
			}
			slices.Sort(ids)
			if actual := strings.Join(ids, ""); actual != expected {
				t.Errorf("matches of %q with matchAny=%v are %q, expected %q", test.query, matchAny, actual, expected)
			}
		}
	}
}

func TestSearchScores(t *testing.T) {
	// Titles: N=3, 2 tokens, df(x)=1. Chunks: N=4, 9 tokens, df(x)=2, df(y)=3.
	documents := []Document{{ID: "1", Title: "x z", Body: "x x z\n\nx y z z"}, {ID: "3", Title: "", Body: "y"}, {ID: "2", Title: "", Body: "y"}}
	bm25Y := math.Log(1+1.5/3.5) / (1 + 1.2*(0.25+0.75/2.25))
	tfidfY := 1 + math.Log(5.0/4)
	for scorerJSON, expected := range map[string][]Hit{
		`{"type": "bm25", "title_boost": 2}`: {
			{"1", 2*math.Log(1+2.5/1.5)/(1+1.2*(0.25+0.75*3)) + math.Log(2)*2/(2+1.2*(0.25+0.75*3/2.25))},
			{"2", bm25Y}, {"3", bm25Y},
		},
		`{"type": "tfidf"}`: {
			{"1", (1+math.Log(2))*math.Sqrt(0.5) + (1+math.Log(5.0/3)+tfidfY)/2},
			{"2", tfidfY}, {"3", tfidfY},
		},
	} {
		if err := CompareHits(expected, buildIndex(t, scorerJSON, documents...).Search("x y x", true), 10); err != nil {
			t.Errorf("scorer %s: %v", scorerJSON, err)
		}
	}
}

func TestCompareHits(t *testing.T) {
	expected := []Hit{{"a", 3}, {"c", 2.00001}, {"b", 2}, {"d", 1}}
	for name, test := range map[string]struct {
		actual    []Hit
		limit     int
		isCorrect bool
	}{
		"all matches":           {expected, 10, true},
		"reordered near-tie":    {[]Hit{{"a", 3}, {"b", 2}, {"c", 2}}, 3, true},
		"near-tie at the limit": {[]Hit{{"a", 3}, {"b", 2}}, 2, true},
		"tie not in ID order":   {[]Hit{{"a", 3}, {"c", 2}, {"b", 2}}, 3, false},
		"short page":            {expected[:3], 4, false},
		"long page":             {expected, 3, false},
		"skipped hit":           {[]Hit{{"a", 3}, {"d", 1}}, 2, false},
		"duplicate":             {[]Hit{{"a", 3}, {"b", 2}, {"b", 2}}, 3, false},
		"unknown ID":            {[]Hit{{"z", 3}}, 1, false},
		"incorrect score":       {[]Hit{{"a", 3.001}}, 1, false},
		"NaN score":             {[]Hit{{"a", math.NaN()}}, 1, false},
	} {
		if err := CompareHits(expected, test.actual, test.limit); (err == nil) != test.isCorrect {
			t.Errorf("%s: error is %v, expected isCorrect=%v", name, err, test.isCorrect)
		}
	}
}

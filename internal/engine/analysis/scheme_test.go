package analysis

import (
	"reflect"
	"strings"
	"testing"
)

func TestEncodeJSONIsCanonical(t *testing.T) {
	for input, expected := range map[string]string{
		InitialSchemeJSON:   InitialSchemeJSON,
		BenchmarkSchemeJSON: BenchmarkSchemeJSON,
		`{"analyzer": {"tokenizer": "simple", "strip_html": false}}`: `{"analyzer":{"tokenizer":"simple","filters":[]},` +
			`"chunker":{"type":"document"},"scorer":{"type":"bm25","k1":1.2,"b":0.75,"title_boost":1}}`,
		`{"scorer": {"type": "bm25", "k1": 0, "b": -0.0, "title_boost": 2.0}, "chunker": {"type": "window"},
		  "analyzer": {"tokenizer": "unicode"}}`: `{"analyzer":{"tokenizer":"unicode","filters":[]},` +
			`"chunker":{"type":"window","size":200,"overlap":0},"scorer":{"type":"bm25","k1":0,"b":0,"title_boost":2}}`,
	} {
		scheme := mustParseScheme(t, input)
		if actual := string(scheme.EncodeJSON()); actual != expected {
			t.Errorf("encoding of %s is %s, expected %s", input, actual, expected)
		}
		if decoded := mustParseScheme(t, expected); !reflect.DeepEqual(decoded, scheme) {
			t.Errorf("%s decodes to %+v, expected %+v", expected, decoded, scheme)
		}
	}
}

func TestParseSchemeNamesInvalidField(t *testing.T) {
	const analyzer = `{"analyzer": {"tokenizer": "simple"`
	for input, expected := range map[string]string{
		``:                                      "scheme is required",
		`[]`:                                    "scheme has an invalid type",
		`null`:                                  "scheme.analyzer.tokenizer",
		`{"analyzer": {"tokenizer": 1}}`:        "scheme.analyzer.tokenizer",
		analyzer + `}} {}`:                      "not valid JSON",
		analyzer + `, "language": "en"}}`:       "scheme.analyzer.language is an unknown field",
		`{"analyzer": {"Tokenizer": "simple"}}`: "scheme.analyzer.Tokenizer is an unknown field",
		analyzer + `, "tokenizer": "unicode"}}`: "duplicate",
		analyzer + `, "strip_html": "on"}}`:     "scheme.analyzer.strip_html",
		analyzer + `, "filters": ["lowercase", "stem_klingon"]}}`:                           "scheme.analyzer.filters[1]",
		analyzer + `, "filters": [` + strings.Repeat(`"lowercase",`, 16) + `"lowercase"]}}`: "at most 16",
		analyzer + `}, "chunker": {}}`:                                                      "scheme.chunker.type",
		analyzer + `}, "chunker": {"type": "document", "size": 5}}`:                         "scheme.chunker.size",
		analyzer + `}, "chunker": {"type": "window", "size": 0}}`:                           "scheme.chunker.size",
		analyzer + `}, "chunker": {"type": "window", "size": 1.5}}`:                         "scheme.chunker.size",
		analyzer + `}, "chunker": {"type": "window", "size": 5, "overlap": 5}}`:             "scheme.chunker.overlap is 5, expected 0 to 4",
		analyzer + `}, "chunker": {"type": "window", "overlap": 199}}`:                      "expected 0 to 193",
		analyzer + `}, "chunker": {"type": "window", "overlap": -1}}`:                       "scheme.chunker.overlap",
		analyzer + `}, "scorer": {"type": "dfr"}}`:                                          "scheme.scorer.type",
		analyzer + `}, "scorer": {"type": "tfidf", "k1": 1}}`:                               "scheme.scorer.k1",
		analyzer + `}, "scorer": {"type": "bm25", "k1": -1}}`:                               "scheme.scorer.k1",
		analyzer + `}, "scorer": {"type": "bm25", "b": 1.5}}`:                               "scheme.scorer.b",
		analyzer + `}, "scorer": {"type": "bm25", "title_boost": 1e300}}`:                   "scheme.scorer.title_boost",
	} {
		if _, err := ParseScheme([]byte(input)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected one that contains %q", input, err, expected)
		}
	}
}

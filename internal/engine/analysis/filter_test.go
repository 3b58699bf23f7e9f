package analysis

import (
	"slices"
	"strings"
	"testing"
)

// buildScheme returns the scheme for a tokenizer name followed by filter names, separated by spaces.
func buildScheme(names string) *Scheme {
	fields := strings.Fields(names)
	return &Scheme{Analyzer: AnalyzerConfig{Tokenizer: fields[0], Filters: fields[1:]}}
}

func TestAnalyzeTerms(t *testing.T) {
	// In expected, "-" is a position gap.
	for _, test := range []struct{ analyzer, text, expected string }{
		{"simple", "Don't a_b 3.14 e\u0301x हिन्दी", "Don t a b 3 14 e\u0301x हिन्दी"},
		{"whitespace", " a-b,\u00a0c\r\n(d) ", "a-b, c (d)"},
		{"unicode", "Don't a_b 3.14, a.b. x-y __ 😀", "Don't a_b 3.14 a.b x y"},
		{"unicode", "\ufeffquoi\u202f? word\u200e \u0301x", "quoi word x"},
		{"unicode", "東京のタワー", "東 京 の タワー"},
		{"unicode", "ab\xffcd ef\xe3\x81", "ab cd ef"},
		{"whitespace", "ab\xffcd", "ab cd"},
		{"simple", strings.Repeat("é", 200), strings.Repeat("é", 127)},
		{"simple lowercase", "ÉCOLE İzmir ΟΔΟΣ οδος", "école izmir οδοσ οδοσ"},
		{"simple fold_accents", "Café cafe\u0301 Straße Łódź Việt ǿ ﬁn Ａ１ άλφα", "Cafe cafe Strasse Lodz Viet o fin A1 αλφα"},
		{"simple fold_accents", "한국어 ガパ हिन्दी क़ தமிழ் น้ำ йїў", "한국어 ガパ हिन्दी क़ தமிழ் น้ำ йїў"},
		{"simple fold_accents", "\u1112\u1161\u11ab カ\u3099 ｶﾞ и\u0306 ёлка за\u0301мок", "한 ガ ガ й елка замок"},
		{"simple fold_accents", "שָׁלוֹם كِتَاب أحمد كـتب", "שלום كتاب احمد كتب"},
		{"unicode fold_accents", "co\u00adop it’s", "coop it's"},
		{"simple fold_accents", "a \u0301 b", "a - b"},
		{"unicode split_identifiers", "HTTPServer utf8mb4 a.b_c getURLsFor __init__", "HTTP Server utf 8 mb 4 a b c get URLs For init"},
		{"unicode split_identifiers", "XMLHttpRequest E\u0301cole ÉtéÀParis", "XML Http Request E\u0301cole Été À Paris"},
		{"unicode split_identifiers", "don't O'Brien 3.14 10.0.0.1 v1.2 1,000", "don't O'Brien 3.14 10.0.0.1 v 1.2 1,000"},
		{"whitespace split_identifiers", "(a-b) -- c/d.", "a b - c d"},
		{"unicode cjk_bigrams", "東京都 私 東、京 タワーの 한국어", "東京 京都 私 東 京 タワ ワー ーの 한국 국어"},
		{"simple cjk_bigrams", "abc東京都def東 カ\u3099ス", "abc 東京 京都 def 東 カ\u3099ス"},
		{"whitespace cjk_bigrams", "東京、大阪。", "東京 大阪"},
		{"simple cjk_bigrams", strings.Repeat("東", 100) + "京", strings.Repeat("東東 ", 99) + "東京"},
		{"simple stop_english", "the state of The art", "- state - The art"},
		{"unicode stop_english split_identifiers", "of getValue in a_box", "- get Value - a box"},
		{"unicode stem_english", "resetting tokens user's skies 42", "reset token user sky 42"},
		{"whitespace stem_english", "''s", "''s"},
		{"simple stem_german", "häuser", "haus"},
		{"simple stem_french", "continuation", "continu"},
		{"simple stem_russian", "книги", "книг"},
	} {
		var terms []string
		for _, token := range buildScheme(test.analyzer).Analyze([]byte(test.text)) {
			terms = append(append(terms, slices.Repeat([]string{"-"}, token.Position-len(terms))...), token.Term)
		}
		if actual := strings.Join(terms, " "); actual != test.expected {
			t.Errorf("%s on %q: terms are %q, expected %q", test.analyzer, test.text, actual, test.expected)
		}
	}
}

func TestAnalyzeOffsets(t *testing.T) {
	// Lowercasing and folding change the byte count before the token is split.
	for _, test := range []struct{ analyzer, text, expectedSources string }{
		{"unicode split_identifiers lowercase stem_english", "Resetting a.HTTPServers", "Resetting a HTTP Servers"},
		{"simple lowercase fold_accents cjk_bigrams", "İÉß東京都x", "İÉß 東京 京都 x"},
		{"unicode fold_accents split_identifiers", "ÉtéCafe\u0301_ﬁn", "Été Cafe\u0301 ﬁn"},
		{"unicode fold_accents cjk_bigrams", "ｶﾞｽの", "ｶﾞｽ ｽの"},
		{"unicode stem_english split_identifiers", "user_settings", "user settings"},
		{"simple", strings.Repeat("a", 300), strings.Repeat("a", 300)},
	} {
		var sources []string
		for _, token := range buildScheme(test.analyzer).Analyze([]byte(test.text)) {
			sources = append(sources, test.text[token.Start:token.End])
		}
		if actual := strings.Join(sources, " "); actual != test.expectedSources {
			t.Errorf("%s on %q: offsets select %q, expected %q", test.analyzer, test.text, actual, test.expectedSources)
		}
	}
}

func TestSplitChunks(t *testing.T) {
	document, paragraph := ChunkerConfig{Type: ChunkerDocument}, ChunkerConfig{Type: ChunkerParagraph}
	window := ChunkerConfig{Type: ChunkerWindow, Size: 4, Overlap: 1}
	for _, test := range []struct {
		chunker  ChunkerConfig
		text     string
		expected []Chunk
	}{
		{document, "x\n\ny", []Chunk{{0, 2}}},
		{document, "the ...", nil},
		{paragraph, "\n\nx\ny\n\n\n\nz\n\n", []Chunk{{0, 2}, {2, 3}}},
		{paragraph, "x\r\ny\r\n \t\r\nz", []Chunk{{0, 2}, {2, 3}}},
		{paragraph, "x\n\n-- the\n\ny\n--\nz", []Chunk{{0, 1}, {1, 3}}},
		{window, "1 2", []Chunk{{0, 2}}},
		{window, "1 the 2 3 4", []Chunk{{0, 4}}},
		{window, "1 2 3 4 5", []Chunk{{0, 4}, {3, 5}}},
		{window, "1 2 3 4 5 6 7", []Chunk{{0, 4}, {3, 7}}},
		{window, "", nil},
	} {
		scheme, text := buildScheme("simple stop_english"), []byte(test.text)
		scheme.Chunker = test.chunker
		if actual := scheme.SplitChunks(text, scheme.Analyze(text)); !slices.Equal(actual, test.expected) {
			t.Errorf("%v on %q: chunks are %v, expected %v", test.chunker, test.text, actual, test.expected)
		}
	}
}

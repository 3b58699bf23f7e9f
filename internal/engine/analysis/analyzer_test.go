package analysis

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
)

// fragments covers every UAX #29 word break property, every branch of the filters, and invalid UTF-8.
var fragments = []string{
	"a", "s", "B", "Z", "1", "0", "the", "The", "running", "HTTPServer", "URLs", "internationalization", "häuser",
	" ", " ", " ", "  ", "\n", "\r\n", "\r", "\t", "\v", "\x00", ".", ".", ",", ":", ";", "'", "'", `"`, "_", "-", "/",
	"é", "É", "ß", "İ", "Ⱥ", "ǅ", "ﬁ", "ŀ", "²", "Ⓜ", "ℹ", "ς", "й", "Ё", "книги", "א", "ב", "\u05b0", "كتاب", "\u0640", "٣",
	"कि", "ก", "\u0e31", "東", "京", "〇", "の", "カ", "ガ", "ー", "ｶ", "\uff9e", "\u3099", "한", "\u1112", "\u1161", "Ａ", "𠮷",
	"\u0301", "\u00ad", "\u200d", "\u200e", "\ufe0f", "\ufeff", "\u00a0", "\u202f", "\u3000", "\u2028", "\u0085",
	"’", "·", "‿", "。", "，", "😀", "🇩", "\ufffd", "\xff", "\xe3\x81", "\x80", "\xf0",
	"007", "202-555", "0143", "🔥", "✅", "ü", "+", "++", "#", "ʼ", "\u0e33", "\u200b", "ک", "ﷺ", "½", "\u2f47", "\u093c",
}

func generateText(random *rand.Rand, fragmentCount int) []byte {
	// A small alphabet makes rare sequences of its members likely.
	alphabet := make([]string, 2+random.IntN(12))
	for i := range alphabet {
		alphabet[i] = fragments[random.IntN(len(fragments))]
	}
	var text []byte
	for range fragmentCount {
		switch random.IntN(2000) {
		case 0:
			text = append(text, strings.Repeat(alphabet[0], random.IntN(300))...)
		case 1, 2, 3, 4, 5, 6, 7, 8, 9:
			text = utf8.AppendRune(text, random.Int32N(0x11000))
		default:
			text = append(text, alphabet[random.IntN(len(alphabet))]...)
		}
	}
	return slices.Clip(text)
}

func generateScheme(random *rand.Rand) *Scheme {
	tokenizerNames := []string{tokenizerSimple, tokenizerWhitespace, tokenizerUnicode, tokenizerUnicode, tokenizerWords, tokenizerWords}
	commonFilters := []string{filterSplitIdentifiers, "lowercase", "fold_accents", "cjk_bigrams", "stop_english", "stem_english",
		filterIdentifierParts, "fold_unicode", "keep_unstemmed", filterJoinWords, filterNumberVariants, filterKeepEmoji}
	chunkers := []ChunkerConfig{{Type: ChunkerDocument}, {Type: ChunkerParagraph}, {Type: ChunkerWindow, Size: 5, Overlap: 2}}
	scheme := &Scheme{Chunker: chunkers[random.IntN(len(chunkers))]}
	scheme.Analyzer.Tokenizer = tokenizerNames[random.IntN(len(tokenizerNames))]
	for range random.IntN(6) {
		names := commonFilters
		if random.IntN(4) == 0 {
			names = slices.Sorted(maps.Keys(filters))
		}
		scheme.Analyzer.Filters = append(scheme.Analyzer.Filters, names[random.IntN(len(names))])
	}
	return scheme
}

func isEqualToken(left, right Token) bool {
	return left.Term == right.Term && left.Start == right.Start && left.End == right.End && left.Position == right.Position &&
		slices.Equal(left.Variants, right.Variants)
}

// checkAnalyzer compares the Analyzer with Scheme.Analyze, and checks the invariants of Token.
func checkAnalyzer(t testing.TB, analyzer *Analyzer, field *Field, text []byte) {
	t.Helper()
	scheme := analyzer.scheme
	expected := scheme.Analyze(text)
	analyzer.AnalyzeField(text, field)
	tokens, previous := analyzer.GetTokens(field), Token{Position: -1}
	for i, token := range expected[:min(len(expected), len(field.Terms))] {
		if actual := tokens[i]; !isEqualToken(actual, token) {
			t.Fatalf("%v on %+.300q: token %d is %#v, expected %#v", scheme.Analyzer, text, i, actual, token)
		}
		if token.Term == "" || len(token.Term) > MaxTermBytes || !utf8.ValidString(token.Term) || strings.Contains(token.Term, " ") ||
			token.Position <= previous.Position || token.Start < previous.Start || !utf8.Valid(text[token.Start:token.End]) {
			t.Fatalf("%v on %+.300q: invalid token %#v after %#v", scheme.Analyzer, text, token, previous)
		}
		previous = token
	}
	if len(field.Terms) != len(expected) {
		t.Fatalf("%v on %+.300q: token count is %d, expected %d", scheme.Analyzer, text, len(field.Terms), len(expected))
	}
	if expectedChunks := scheme.SplitChunks(text, expected); !slices.Equal(field.Chunks, expectedChunks) {
		t.Fatalf("%v on %+.300q: chunks are %v, expected %v", scheme.Chunker, text, field.Chunks, expectedChunks)
	}
}

func TestAnalyzerEqualsAnalyze(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 400 {
		scheme := generateScheme(random)
		switch i % 8 {
		case 0:
			scheme = mustParseScheme(t, BenchmarkSchemeJSON)
		case 1:
			scheme = mustParseScheme(t, Presets[i/8%len(Presets)].SchemeJSON)
		}
		analyzer, field := NewAnalyzer(scheme), new(Field)
		for range 100 {
			checkAnalyzer(t, analyzer, field, generateText(random, random.IntN(60)))
		}
		checkAnalyzer(t, analyzer, field, generateText(random, windowBytes))

		terms := map[string]bool{}
		for id := range TermID(analyzer.GetTermCount()) {
			terms[string(analyzer.GetTerm(id))] = true
		}
		if len(terms) != analyzer.GetTermCount() {
			t.Fatalf("%v: %d term IDs name %d distinct terms", scheme.Analyzer, analyzer.GetTermCount(), len(terms))
		}
	}
}

func TestAnalyzerCutsAtEveryASCIIByte(t *testing.T) {
	neighbors := []string{"", "a", "1", "א", "カ", "東", "_", "\u0301"}
	for _, filterNames := range [][]string{nil, {filterSplitIdentifiers}} {
		for tokenizerName := range tokenizers {
			analyzer, field := NewAnalyzer(&Scheme{Analyzer: AnalyzerConfig{Tokenizer: tokenizerName, Filters: filterNames}}), new(Field)
			for r := range rune(utf8.RuneSelf) {
				for _, before := range neighbors {
					for _, after := range neighbors {
						checkAnalyzer(t, analyzer, field, []byte(before+string(r)+after))
					}
				}
			}
		}
	}
}

func TestAnalyzerSurvivesCacheEviction(t *testing.T) {
	analyzer, field := NewAnalyzer(mustParseScheme(t, BenchmarkSchemeJSON)), new(Field)
	checkAnalyzer(t, analyzer, field, []byte("small vocabulary"))
	analyzer.TrimCache()
	if analyzer.GetTermCount() != 2 {
		t.Fatalf("term count after trimming a small cache is %d, expected 2", analyzer.GetTermCount())
	}
	// Long distinct words fill the tables by size, which takes far fewer words than filling them by count.
	const wordBytes = maxCachedPieceBytes - 2
	random := rand.New(rand.NewPCG(2, 2))
	for range 11 {
		var text []byte
		for range maxCachedLongKeyBytes / wordBytes / 10 {
			for range wordBytes {
				text = append(text, byte('a'+random.IntN(26)))
			}
			text = append(text, "42 getValue "...)
		}
		checkAnalyzer(t, analyzer, field, text)
	}
	if analyzer.pieces.keyCount >= analyzer.GetTermCount()/2 {
		t.Fatalf("%d pieces are cached for %d terms, expected an eviction", analyzer.pieces.keyCount, analyzer.GetTermCount())
	}
	analyzer.TrimCache()
	if analyzer.GetTermCount() != 0 {
		t.Fatalf("term count after trimming a full cache is %d, expected 0", analyzer.GetTermCount())
	}
	checkAnalyzer(t, analyzer, field, []byte("getValue of a small vocabulary"))
}

func TestAnalyzerHandlesTextWithoutSeparators(t *testing.T) {
	analyzer, field := NewAnalyzer(mustParseScheme(t, BenchmarkSchemeJSON)), new(Field)
	for _, unit := range repetitiveUnits {
		checkAnalyzer(t, analyzer, field, []byte("A"+strings.Repeat(unit, 2*maxRetainedWindowBytes/len(unit))))
	}
}

func TestUnicodeTokenizerEqualsLibrary(t *testing.T) {
	scheme := &Scheme{Analyzer: AnalyzerConfig{Tokenizer: tokenizerUnicode}}
	isAlphanumeric := func(r rune) bool { return unicode.In(r, unicode.L, unicode.N) && !isMark(r) }
	random := rand.New(rand.NewPCG(3, 3))
	for range 20000 {
		text := strings.ToValidUTF8(string(generateText(random, 30)), "")
		var expected []Token
		for segments := words.FromString(text); segments.Next(); {
			if !strings.ContainsFunc(segments.Value(), isAlphanumeric) {
				continue
			}
			word := strings.TrimLeftFunc(segments.Value(), func(r rune) bool { return !isAlphanumeric(r) && !unicode.Is(unicode.Pc, r) })
			start := segments.End() - len(word)
			word = strings.TrimRightFunc(word, func(r rune) bool { return unicode.In(r, unicode.Cf, unicode.White_Space) })
			expected = append(expected, Token{Term: string(cutTerm([]byte(word))), Start: start, End: start + len(word), Position: len(expected)})
		}
		if actual := scheme.Analyze([]byte(text)); !slices.EqualFunc(actual, expected, isEqualToken) {
			t.Fatalf("tokens of %+q are %v, expected %v", text, actual, expected)
		}
	}
}

func FuzzAnalyzer(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed, generateText(rand.New(rand.NewPCG(seed, 4)), 40))
	}
	benchmarkScheme := mustParseScheme(f, BenchmarkSchemeJSON)
	f.Fuzz(func(t *testing.T, schemeSeed uint64, text []byte) {
		for _, scheme := range []*Scheme{benchmarkScheme, generateScheme(rand.New(rand.NewPCG(schemeSeed, 5)))} {
			// The second copy is served from the cache.
			checkAnalyzer(t, NewAnalyzer(scheme), new(Field), fmt.Appendf(nil, "%s %s", text, text))
		}
	})
}

func mustParseScheme(t testing.TB, schemeJSON string) *Scheme {
	t.Helper()
	scheme, err := ParseScheme([]byte(schemeJSON))
	if err != nil {
		t.Fatalf("ParseScheme(%s): %v", schemeJSON, err)
	}
	return scheme
}

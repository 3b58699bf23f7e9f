package search

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func mustParseScheme(t testing.TB, text string) *analysis.Scheme {
	t.Helper()
	scheme, err := analysis.ParseScheme([]byte(text))
	require.NoError(t, err)
	return scheme
}

func selectOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generateScheme(t testing.TB, random *rand.Rand) *analysis.Scheme {
	filters := []string{}
	for _, filter := range []string{"split_identifiers", "lowercase", "fold_accents", "cjk_bigrams", "stop_english", "stem_english"} {
		if random.IntN(3) > 0 {
			filters = append(filters, `"`+filter+`"`)
		}
	}
	size := selectOne(random, 1, 2, 5, 8, 20, 32)
	chunker := selectOne(random, `{"type":"document"}`, `{"type":"paragraph"}`,
		fmt.Sprintf(`{"type":"window","size":%d,"overlap":%d}`, size, random.IntN(size)), `{"type":"window","size":10,"overlap":2}`)
	scorer := selectOne(random, `"type":"tfidf"`, `"type":"bm25"`,
		fmt.Sprintf(`"type":"bm25","k1":%g,"b":%g`, selectOne(random, 0, 0.5, 1000), selectOne(random, 0, 0.3, 1)))
	scheme := mustParseScheme(t, fmt.Sprintf(`{"analyzer":{"tokenizer":%q,"filters":[%s]},"chunker":%s,"scorer":{%s,"title_boost":%g}}`,
		selectOne(random, "simple", "whitespace", "unicode"), strings.Join(filters, ","), chunker, scorer, selectOne(random, 0, 0.1, 1,
			2, 1000)))
	if random.IntN(3) == 0 {
		scheme.Analyzer = mustParseScheme(t, selectOne(random, analysis.Presets[1:]...).SchemeJSON).Analyzer
	}
	return scheme
}

// vocabulary is ordered by descending frequency, and has words for every filter.
var vocabulary = []string{
	"the", "vpn", "of", "reset", "token", "Resetting", "a", "tokens", "café", "東京都", "getUserName", "user_name", "error",
	"internationalization", "internationalize", "internationally", "v1.2", "don't", "京都", "—", "get_user_name", "userName", "C++",
	strings.Repeat("long", 70),
}

func generateWord(random *rand.Rand) string {
	if random.IntN(6) == 0 {
		return fmt.Sprintf("w%c%c", 'a'+random.IntN(26), 'a'+random.IntN(1+random.IntN(12)))
	}
	return vocabulary[random.IntN(1+random.IntN(len(vocabulary)))]
}

func generateText(random *rand.Rand, maxWordCount int) string {
	var text strings.Builder
	for range random.IntN(maxWordCount + 1) {
		text.WriteString(generateWord(random))
		text.WriteString(selectOne(random, " ", " ", " ", " ", " ", " ", ", ", "\n", "-", "\n\n"))
	}
	return text.String()
}

func generateDocument(random *rand.Rand, id string) reference.Document {
	return reference.Document{ID: id, Title: generateText(random, 4), Body: generateText(random, selectOne(random, 1, 4, 12, 12, 40, 150))}
}

func generateQuery(random *rand.Rand) string {
	if random.IntN(4) == 0 {
		return generateBooleanQuery(random, 1+random.IntN(3))
	}
	return generateFlatQuery(random)
}

func generateBooleanQuery(random *rand.Rand, depth int) string {
	text := ""
	for i := range 1 + random.IntN(3) {
		if i > 0 {
			text += selectOne(random, " ", " AND ", " OR ")
		}
		text += selectOne(random, "", "", "", "", "NOT ", "NOT ", "-", "title:")
		if depth > 0 && random.IntN(2) == 0 {
			text += "(" + generateBooleanQuery(random, depth-1) + ")"
		} else {
			word := generateWord(random)
			text += selectOne(random, word, word, word, word, word, word+"*", `"`+word+" "+generateWord(random)+`"`,
				selectOne(random, "*", ":)", "(", "AND", "NOT", word+"-"+generateWord(random)))
		}
	}
	return text
}

func generateFlatQuery(random *rand.Rand) string {
	items := make([]string, 1+random.IntN(selectOne(random, 1, 2, 4, 25)))
	for i := range items {
		items[i] = generateWord(random)
		if random.IntN(8) == 0 {
			items[i] += selectOne(random, "-", "_", "@") + generateWord(random)
		}
		if random.IntN(2*len(items)+4) == 0 {
			items[i] = selectOne(random, `"`, "“") + items[i] + " " + generateText(random, 2) + selectOne(random, `"`, `"`, "”", "")
		}
		if word := []rune(items[i]); random.IntN(3*len(items)+2) == 0 {
			items[i] = string(word[:random.IntN(len(word)+1)]) + "*"
		}
		if random.IntN(12) == 0 {
			items[i] = "title:" + items[i]
		}
		if i > 0 && random.IntN(2*len(items)+2) == 0 {
			items[i] = selectOne(random, "-", "-", "-", "--") + items[i]
		}
		if i > 0 && random.IntN(5) == 0 {
			items[i] = "OR " + items[i]
		}
	}
	return strings.Join(items, " ")
}

// buildIndex returns an index with one segment, in which each document's ordinal is its index.
func buildIndex(scheme *analysis.Scheme, documents ...reference.Document) *Index {
	builder, ordinals := segment.NewBuilder(scheme), make([]Ordinal, len(documents))
	for i, document := range documents {
		builder.Add(segment.Document{ID: document.ID, Title: []byte(document.Title), Body: []byte(document.Body)})
		ordinals[i] = Ordinal(i)
	}
	index := NewIndex()
	index.Add(builder.Finish(), ordinals)
	return index
}

// copyToFile returns a file-backed copy of s, in which the bytes that no reader has required are random.
func copyToFile(t testing.TB, s *segment.Segment) *segment.Segment {
	return copyToCachedFile(t, blockcache.NewWithBlockSize(1), s)
}

func copyToCachedFile(t testing.TB, cache *blockcache.Cache, s *segment.Segment) *segment.Segment {
	t.Helper()
	var content bytes.Buffer
	require.NoError(t, segment.WriteFile(&content, []segment.Entry{{Org: "org", Segment: s}}))
	path := filepath.Join(t.TempDir(), "segments")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	_, entries, err := segment.OpenFile(cache, path)
	require.NoError(t, err)
	return entries[0].Segment
}

// searchView searches view with its own statistics.
func searchView(t testing.TB, view *View, query *parser.Query, options Options) []Hit {
	var err error
	lookup := view.NewLookup(query.Plan)
	options.Statistics, err = lookup.CollectStatistics()
	if err != nil {
		t.Fatal(err)
	}
	hits, err := lookup.Search(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return hits
}

func convertHits(hits []Hit) []reference.Hit {
	converted := make([]reference.Hit, len(hits))
	for i, hit := range hits {
		converted[i] = reference.Hit{ID: hit.ID, Score: hit.Score}
	}
	return converted
}

// runMerges runs merges until none is due, and returns the sum of their input sizes.
func runMerges(t testing.TB, index *Index) (inputBytes int) {
	for merge := index.PlanMerge(); merge != nil; merge = index.PlanMerge() {
		require.NoError(t, merge.Run())
		index.FinishMerge(merge)
		inputBytes += merge.GetInputBytes()
	}
	return inputBytes
}

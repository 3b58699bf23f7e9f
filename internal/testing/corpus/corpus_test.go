package corpus

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"
)

func TestDocumentsDependOnlyOnSeedIndexAndRevision(t *testing.T) {
	config := Config{Seed: 7, DocumentCount: 200}
	source, otherSeed := NewSynthetic(config), NewSynthetic(Config{Seed: 8, DocumentCount: 200})
	expected := make([]Document, config.DocumentCount)
	for index := range expected {
		expected[index] = source.GetDocument(index, 0)
	}
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for index, document := range slices.Backward(expected) {
				if actual := NewSynthetic(config).GetDocument(index, 0); actual != document || actual.ID != source.GetID(index) {
					t.Errorf("document %d differs when generated again", index)
				}
				if edited := source.GetDocument(index, 1); edited.Body == document.Body || edited.ID != document.ID || edited.Org != document.Org {
					t.Errorf("revision 1 of document %d must change the text only", index)
				}
				if otherSeed.GetDocument(index, 0).Body == document.Body {
					t.Errorf("document %d is equal for two seeds", index)
				}
			}
		})
	}
	workers.Wait()
}

func TestOrgsAreZipfDistributedAndCoverAllDocuments(t *testing.T) {
	for _, test := range []struct {
		orgCount, documentCount int
		largestShare            float64
	}{{40_000, 50_000_000, 0.09}, {200, 1_500_000, 0.17}, {200, 10, 0.1}, {1, 5, 1}} {
		orgs := NewSynthetic(Config{OrgCount: test.orgCount, DocumentCount: test.documentCount}).GetOrgs()
		nextDocument := 0
		for i, org := range orgs {
			if org.FirstDocument != nextDocument || org.DocumentCount < 1 || i > 0 && org.DocumentCount > orgs[i-1].DocumentCount {
				t.Fatalf("%+v: organization %d is %+v after %d documents", test, i, org, nextDocument)
			}
			nextDocument += org.DocumentCount
			if FindOrg(orgs, org.FirstDocument) != i || FindOrg(orgs, nextDocument-1) != i {
				t.Fatalf("%+v: FindOrg misses a boundary of organization %d", test, i)
			}
		}
		share := float64(orgs[0].DocumentCount) / float64(test.documentCount)
		if nextDocument != test.documentCount || math.Abs(share-test.largestShare) > 0.005 {
			t.Errorf("%+v: documentCount=%d, largestShare=%.3f", test, nextDocument, share)
		}
	}
}

func TestSizesAreLogNormalAndTextHasEveryKindOfContent(t *testing.T) {
	source := NewSynthetic(Config{Seed: 3, DocumentCount: 2000})
	var sizes []int
	var sample strings.Builder
	for index := range source.GetDocumentCount() {
		document := source.GetDocument(index, 0)
		if !utf8.ValidString(document.Title) || !utf8.ValidString(document.Body) || document.Title == "" {
			t.Fatalf("document %d has invalid UTF-8 or no title", index)
		}
		sizes = append(sizes, len(document.Body))
		if index < 100 {
			sample.WriteString(document.Body)
		}
	}
	slices.Sort(sizes)
	logMean := math.Log(DefaultMeanBytes) - 0.5
	for deviations, quantile := range map[float64]float64{-1: 0.159, 0: 0.5, 1: 0.841} {
		actual, expected := float64(sizes[int(quantile*float64(len(sizes)))]), math.Exp(logMean+deviations)
		if math.Abs(actual/expected-1) > 0.1 {
			t.Errorf("size quantile %g is %.0f, expected %.0f", quantile, actual, expected)
		}
	}
	for _, pattern := range []string{`\bconnected\b`, `\bconnecting\b`, `[a-z][A-Z][a-z]`, `[a-z]_[a-z]`, `[a-z]\.[a-z]`,
		`\n2026-\S+ \S+ ERROR`, `wrote:\n> `, `\.\n\n[A-Z]`, `[äéíöü]`, `\p{Cyrillic}`, `\p{Han}{2}`} {
		if !regexp.MustCompile(pattern).MatchString(sample.String()) {
			t.Errorf("no text matches %s", pattern)
		}
	}
}

func TestShortDocumentsStayWithinBounds(t *testing.T) {
	source := NewSynthetic(Config{DocumentCount: 2000, MeanBytes: 120, MinBytes: 60, MaxBytes: 200})
	for index := range source.GetDocumentCount() {
		if size := len(source.GetDocument(index, 0).Body); size < 60-utf8.UTFMax || size > 200 {
			t.Fatalf("document %d has %d bytes, expected 60 to 200", index, size)
		}
	}
}

func TestQueriesRangeFromOneWordToAParagraph(t *testing.T) {
	source := NewSynthetic(Config{Seed: 5, DocumentCount: 100, OrgCount: 3})
	random := rand.New(rand.NewPCG(1, 2))
	kinds := map[string]int{}
	for range 1000 {
		query := NewQueryText(source, random, source.GetOrgs()[1])
		switch wordCount := len(strings.Fields(query)); {
		case wordCount == 0 || !utf8.ValidString(query) || strings.Count(query, `"`)%2 != 0:
			t.Fatalf("malformed query %q", query)
		case strings.Contains(query, `"`):
			kinds["phrase"]++
		case strings.Contains(query, " -"):
			kinds["exclusion"]++
		case wordCount == 1:
			kinds["word"]++
		case wordCount >= 20:
			kinds["paragraph"]++
		}
	}
	if len(kinds) != 4 {
		t.Errorf("query kinds are %v, expected 4 kinds", kinds)
	}
}

func openFileWithContent(t *testing.T, content string) (Source, error) {
	path := filepath.Join(t.TempDir(), "corpus.ndjson")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return OpenFile(path)
}

func TestFileDocumentsAreGroupedByOrg(t *testing.T) {
	source, err := openFileWithContent(t, `{"org":"small","id":"1","title":"a","body":"one"}
{"org":"large","id":"1","title":"b","body":"two"}
{"org":"large","id":"2"}`)
	if err != nil {
		t.Fatal(err)
	}
	if expected := []Org{{"large", 0, 2}, {"small", 2, 1}}; !slices.Equal(source.GetOrgs(), expected) {
		t.Errorf("orgs are %v, expected %v", source.GetOrgs(), expected)
	}
	first, edited := source.GetDocument(2, 0), source.GetDocument(2, 1)
	if first != (Document{"small", "1", "a", "one"}) || edited == first || edited.Org != "small" || edited.ID != "1" {
		t.Errorf("revisions are %+v and %+v", first, edited)
	}
	if query := NewQueryText(source, rand.New(rand.NewPCG(1, 1)), Org{"large", 1, 1}); !strings.Contains(query, "2") {
		t.Errorf("query for a document without text is %q, expected its ID", query)
	}
}

func TestInvalidFilesAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		``:                         "no documents",
		`{"org":"a"}`:              "must not be empty",
		`{"org":"a","id":"1"} {"o`: "document 2",
		`{"org":"a","id":"1"} {"org":"a","id":"1"}`: "twice",
	} {
		if _, err := openFileWithContent(t, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content %q: error is %v, expected %q", content, err, expected)
		}
	}
}

func TestTitlesAndIDsAgreeWithDocuments(t *testing.T) {
	source := NewSynthetic(Config{Seed: 1, DocumentCount: 200, OrgCount: 2, MeanBytes: 100})
	orgs := source.GetOrgs()
	for index := range source.GetDocumentCount() {
		document, owner := source.GetDocument(index, 0), FindOrg(orgs, index)
		found, isFound := source.FindDocument(orgs[owner], document.ID)
		_, isInOtherOrg := source.FindDocument(orgs[1-owner], document.ID)
		if title := source.GetTitle(index); title != document.Title || found != index || !isFound || isInOtherOrg {
			t.Fatalf("document %d has title %q and index %d (found=%t, in the other organization=%t), expected %+v", index, title, found, isFound, isInOtherOrg, document)
		}
	}
	for _, id := range []string{"", "1", "t-01", "t-+1", "t--1"} {
		if index, isFound := source.FindDocument(orgs[0], id); isFound {
			t.Errorf("the ID %q names document %d", id, index)
		}
	}
}

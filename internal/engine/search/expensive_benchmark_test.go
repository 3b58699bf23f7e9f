package search

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// BenchmarkExpensiveQueries runs queries of 16 KiB with a total on 30,000 documents of one organization.
func BenchmarkExpensiveQueries(b *testing.B) {
	c := loadCorpus(corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 30_000, OrgCount: 1}))
	scheme, random := mustParseScheme(b, *schemeJSON), rand.New(rand.NewPCG(1, 1))
	view := c.buildIndexes(segment.NewBuilder(scheme), batchBytes)[0].GetView()
	drawWords := func(count int) string {
		body := string(c.documents[random.IntN(len(c.documents))].Body)
		return drawConsecutiveWords(strings.FieldsFunc(body, func(r rune) bool { return r < 'a' || r > 'z' }), random, count)
	}
	repeatItem := func(drawItem func() string) (text string) {
		for len(text) < 16<<10 {
			text += " " + drawItem()
		}
		return text
	}
	for _, test := range []struct {
		name, text string
		matchAny   bool
	}{
		{"pasted", repeatItem(func() string { return drawWords(500) }), true},
		{"pasted-prefix", repeatItem(func() string { return drawWords(500) }) + " re*", true},
		{"repeated-phrase", repeatItem(func() string { return `"to the"` }), false},
		{"long-phrase", `"` + repeatItem(func() string { return "to the" }), false},
		{"excluded-words", "the" + repeatItem(func() string { return "-" + drawWords(1) + "s" }), false},
		{"excluded-phrases", "the" + repeatItem(func() string { return `-"` + drawWords(3) + `"` }), false},
		{"alternative-phrases", "x" + repeatItem(func() string { return `OR "` + drawWords(3) + `"` }), false},
		{"nested", "x" + repeatItem(func() string {
			return "OR (" + drawWords(1) + " (" + drawWords(1)[:1] + "* OR NOT " + drawWords(1) + `) -"` + drawWords(2) + `")`
		}), false},
		{"repeated-prefixes", repeatItem(func() string { return strings.ReplaceAll("(L* OR -L*)", "L", (drawWords(1) + "r")[:1]) }), false},
		{"repeated-longer-prefixes", repeatItem(func() string { return strings.ReplaceAll("(L* OR -L*)", "L", (drawWords(1) + "re")[:2]) }), false},
		{"repeated-phrases", repeatItem(func() string { return strings.ReplaceAll(`("the L*" OR -"the L*")`, "L", (drawWords(1) + "r")[:1]) }), false},
		{"prefixes", repeatItem(func() string { return drawWords(1) + "*" }), true},
	} {
		b.Run(test.name, func(b *testing.B) {
			var maxInterval time.Duration
			for b.Loop() {
				lookup, last := view.NewLookup(parser.ParseQuery(scheme, test.text, test.matchAny).Plan), time.Now()
				lookup.Checkpoint = func() error {
					maxInterval, last = max(maxInterval, time.Since(last)), time.Now()
					return nil
				}
				statistics, err := lookup.CollectStatistics()
				require.NoError(b, err)
				_, _, err = findHitsAndCount(b, lookup, Options{Statistics: statistics, Limit: 11})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(maxInterval.Microseconds()), "max-µs/checkpoint")
		})
	}
}

package corpus

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// wholeDocumentSource hides that its source can generate a prefix.
type wholeDocumentSource struct{ Source }

func TestQueriesFromAPrefixEqualThoseFromTheWholeDocument(t *testing.T) {
	source := NewSynthetic(Config{Seed: 1, DocumentCount: 5000})
	org, differenceCount := source.GetOrgs()[0], 0
	for seed := range uint64(2000) {
		if NewQueryText(source, rand.New(rand.NewPCG(seed, 0)), org) != NewQueryText(wholeDocumentSource{source}, rand.New(rand.NewPCG(seed, 0)), org) {
			differenceCount++
		}
	}
	require.Less(t, differenceCount, 10, "only a body that is cut before a character may move its window")
}

func BenchmarkQueryText(b *testing.B) {
	source := NewSynthetic(Config{Seed: 1, DocumentCount: 500_000})
	for name, source := range map[string]Source{"prefix": source, "whole": wholeDocumentSource{source}} {
		b.Run(name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 0))
			for b.Loop() {
				NewQueryText(source, random, source.GetOrgs()[0])
			}
		})
	}
}

package workload

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

func TestHelpdeskMixHasItsShares(t *testing.T) {
	const drawCount = 4000
	source := corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 100, OrgCount: 1})
	org, random := history.NewOrgLayout(0, source.GetOrgs()[0]), rand.New(rand.NewPCG(1, 2))
	counts := map[string]float64{}
	for range drawCount {
		var search history.Search
		switch HelpdeskMix.adaptSearch(source, random, &org, &search); {
		case search.Sort != nil && search.CountsTotal:
			counts["list"]++
		case strings.HasSuffix(search.Query, "*"):
			counts["prefix"]++
		case strings.ContainsAny(search.Query, "@_.0123456789"):
			counts["identifier"]++
		}
		revision := HelpdeskMix.drawRevision(random, 0)
		if revision != 0 && strings.HasPrefix(history.GetDocumentText(source, 7, revision).Body, source.GetDocument(7, 0).Body) {
			counts["comment"] += 1 - deleteShare
		}
	}
	for kind, expected := range map[string]float64{"list": 0.1, "prefix": 0.15, "identifier": 0.1, "comment": 0.4} {
		if share := counts[kind] / drawCount; math.Abs(share-expected) > 0.02 {
			t.Errorf("the share of %s is %.3f, expected %.2f", kind, share, expected)
		}
	}
}

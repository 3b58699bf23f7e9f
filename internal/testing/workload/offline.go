package workload

import (
	"math/rand/v2"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// DrawSearchRequest returns a query of m for org, for a benchmark that has no cluster.
func (m Mix) DrawSearchRequest(source corpus.Source, random *rand.Rand, org *history.OrgLayout) client.SearchRequest {
	search := (&Workload{source: source}).drawSearch(random, org)
	m.adaptSearch(source, random, org, &search)
	return buildSearchRequest(&search, "")
}

// GetInitialAttributes returns the attributes with which a document is loaded.
func GetInitialAttributes(seed uint64, document history.DocumentIndex) client.Attributes {
	return encodeAttributes(history.DrawAttributes(seed, document, history.InitialVersion))
}

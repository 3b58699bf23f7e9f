package query

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// searchAndCount returns the hits, and sets the total and the facets of answer if the request has them.
func (w *worker) searchAndCount(v *view, lookup *search.Lookup, options search.Options, answer *pb.SearchResponse) ([]search.Hit, error) {
	if !w.request.CountTotal {
		return lookup.Search(w.ctx, options)
	}
	var facets []*attribute.Facet
	for _, name := range w.request.Facets {
		facets = append(facets, attribute.NewFacet(name))
	}
	if len(facets) > 0 {
		source := v.Catalog.NewMatcher(nil, nil)
		options.VisitMatch = func(ordinal search.Ordinal) {
			attributes := source.GetAttributes(catalog.Ordinal(ordinal))
			for _, facet := range facets {
				facet.AddDocument(attributes)
			}
		}
	}
	hits, total, err := lookup.SearchAndCount(w.ctx, options)
	if answer.Total = uint64(total); err != nil {
		return nil, err
	}
	for _, facet := range facets {
		encoded, err := facet.Encode()
		if err := cmp.Or(err, w.chargePage(encoded.SizeVT())); err != nil {
			return nil, err
		}
		answer.Facets = append(answer.Facets, encoded)
	}
	return hits, nil
}

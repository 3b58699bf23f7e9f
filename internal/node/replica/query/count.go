package query

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// countMatches sets the total and the facets of answer.
func (w *worker) countMatches(v *view, lookup *search.Lookup, options search.Options, answer *pb.SearchResponse) error {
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
	total, err := lookup.CountMatches(w.ctx, options)
	if answer.Total = uint64(total); err != nil {
		return err
	}
	for _, facet := range facets {
		encoded, err := facet.Encode()
		if err := cmp.Or(err, w.chargePage(encoded.SizeVT())); err != nil {
			return err
		}
		answer.Facets = append(answer.Facets, encoded)
	}
	return nil
}

package query

import (
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// findTable returns the table of statistics that the generation of v scores org from, or nil. Only the home partition has one.
func (v *view) findTable(org string) *pb.StatisticsTable {
	if len(v.generation.GetSettings().StatisticsSecret) == 0 {
		return nil
	}
	key := v.generation.GetIndex(org).GetKey()
	return v.Catalog.FindStatisticsTable(uint64(key.ID), key.UUID)
}

// findStatistics returns those with which w.query scores in an organization that v holds entirely, or that has a table. It also sets w.statistics.
func (w *worker) findStatistics(v *view, lookup *search.Lookup) (search.Statistics, error) {
	if _, err := w.findPartialStatistics(v, lookup); err != nil {
		return search.Statistics{}, err
	}
	search.ApplyNoise(w.statistics)
	return search.DecodeStatistics(w.statistics), nil
}

// findPartialStatistics returns those of w.query in the organization's table, or else counts them in v. It also sets w.statistics.
func (w *worker) findPartialStatistics(v *view, lookup *search.Lookup) (counted search.Statistics, err error) {
	secret := v.generation.GetSettings().StatisticsSecret
	if table := v.findTable(w.request.Org); table != nil {
		w.statistics = search.EncodeTableStatistics(w.query.Plan, table, w.request.ListsTerms)
	} else if len(secret) == 0 {
		counted, err = lookup.CollectStatistics()
		w.statistics = counted.Encode()
	} else {
		counted, err = lookup.CollectDocumentCounts()
		w.statistics = counted.Encode()
		if w.statistics.Noise = new(search.DeriveNoiseKey(secret, w.request.Org)).ListNoise(w.query.Plan); w.request.ListsTerms {
			w.statistics.Terms = search.ListScoredTerms(w.query.Plan)
		}
	}
	w.statistics.Expansion = w.query.GetExpansion()
	return search.DecodeStatistics(w.statistics), err
}

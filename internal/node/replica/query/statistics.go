package query

import (
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// findTable returns the table of statistics that the generation of v scores org from, or nil. Only the home partition has one.
func (v *view) findTable(org string) *pb.StatisticsTable {
	if !v.generation.GetSettings().HasStatisticsTables {
		return nil
	}
	key := v.generation.GetIndex(org).GetKey()
	return v.Catalog.FindStatisticsTable(uint64(key.ID), key.UUID)
}

// findStatistics returns those of w.query in the organization's table, or else counts them in v. It also sets w.statistics.
func (w *worker) findStatistics(v *view, lookup *search.Lookup) (search.Statistics, error) {
	if table := v.findTable(w.request.Org); table != nil {
		w.statistics = search.EncodeTableStatistics(w.query.Plan, table, w.request.ListsTerms)
	} else if counted, err := lookup.CollectStatistics(); err == nil {
		w.statistics = counted.Encode()
	} else {
		return counted, err
	}
	w.statistics.Expansion = w.query.GetExpansion()
	return search.DecodeStatistics(w.statistics), nil
}

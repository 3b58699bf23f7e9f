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
func (w *worker) findStatistics(v *view, lookup *search.Lookup) (statistics search.Statistics, err error) {
	table := v.findTable(w.request.Org)
	if table != nil {
		statistics = search.LookUpStatistics(w.query.Plan, table)
	} else if statistics, err = lookup.CollectStatistics(); err != nil {
		return statistics, err
	}
	w.statistics = statistics.Encode()
	w.statistics.Expansion, w.statistics.TableId = w.query.GetExpansion(), table.GetId()
	if table != nil && w.request.ListsTerms {
		w.statistics.Terms = search.ListScoredTerms(w.query.Plan)
	}
	return statistics, nil
}

package catalog

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// FindStatisticsTable returns the organization's table for an index, or nil.
func (v *View) FindStatisticsTable(indexID uint64, indexUUID string) *pb.StatisticsTable {
	for _, table := range v.StatisticsTables {
		if table.IndexId == indexID && string(table.IndexUuid) == indexUUID {
			return table
		}
	}
	return nil
}

// ListTableCandidates returns the organizations that have a table of statistics, or at least minDocumentCount documents.
func (c *Catalog) ListTableCandidates(minDocumentCount int64) []*Org {
	return slices.DeleteFunc(c.GetOrgs(), func(org *Org) bool {
		org.mutex.Lock()
		defer org.mutex.Unlock()
		return org.size.DocumentCount < minDocumentCount && len(org.statisticsTables) == 0
	})
}

func (c *Catalog) setStatisticsTable(update store.OrgStatistics) {
	o, table := c.getOrCreateOrg(update.Org), update.Table
	o.mutex.Lock()
	defer o.mutex.Unlock()
	replaced := o.getViewLocked().FindStatisticsTable(table.IndexId, string(table.IndexUuid))
	o.statisticsTables = slices.DeleteFunc(slices.Clone(o.statisticsTables), func(other *pb.StatisticsTable) bool { return other == replaced })
	if table.BuiltDocumentCount > 0 {
		o.statisticsTables = append(o.statisticsTables, table)
	}
	o.view, o.revision = nil, max(o.revision, keyspace.Timestamp(table.Id))
}

package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

func TestGapMustLieInsideOneOrg(t *testing.T) {
	last := keyspace.Key{OrgHash: 7, DocumentHash: 10}
	for first, isExpectedGap := range map[keyspace.Key]bool{
		{OrgHash: 7, DocumentHash: 12}: true, {OrgHash: 7, DocumentHash: 10}: false, {OrgHash: 7, DocumentHash: 5}: false, {OrgHash: 8}: false, {OrgHash: 8, DocumentHash: 20}: false,
	} {
		gaps, isCovered := findGaps([]*Partition{{Range: keyspace.Range{Last: last}}, {Range: keyspace.Range{First: first, Last: keyspace.FullRange.Last}}})
		require.Equal(t, []bool{isExpectedGap, isExpectedGap}, []bool{isCovered, len(gaps) == 1}, "first=%s", first)
	}
}

package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestPositionsFromBeforeAForcedRecoveryAreNotBaselines(t *testing.T) {
	m := newSearchModel()
	m.aclVersion = 100
	f := startFixture(t, &m.fakeNode)
	_, err := f.client.Search(t.Context(), splitOrg, splitQuery)
	require.NoError(t, err)
	m.runLocked(func() {
		// The logs resume at position 1. During the search, the user leaves the group, and then the ACLs change.
		m.aclVersion = 1
		m.onSearch = func(request *fakeSearch) (*pb.SearchResponse, error) {
			m.isMember, m.membershipTimestamp, m.aclVersion = false, 2, 3
			return m.answerSearch(request)
		}
	})
	if page, err := f.client.Search(t.Context(), splitOrg, splitQuery); err != nil || len(page.Hits) != 0 {
		t.Errorf("page = %+v, %v, expected no hits", page, err)
	}
}

func TestPositionsThatAForcedRecoveryReusedAreNotBaselines(t *testing.T) {
	m := newSearchModel()
	m.onRead = func(*pb.PartitionRead) uint64 { return 100 }
	f := startFixture(t, &m.fakeNode)
	_, err := f.client.Search(t.Context(), splitOrg, splitQuery)
	require.NoError(t, err)
	m.runLocked(func() {
		// The logs resume at position 1. Once resolved, the user leaves the group, the ACLs change, and the logs reach 100 again.
		m.onStatistics = func(request *fakeSearch) (*pb.PartitionStatistics, error) {
			answer, err := m.answerStatistics(request)
			m.isMember, m.membershipTimestamp, m.aclVersion = false, 2, 3
			return answer, err
		}
	})
	page, err := f.client.Search(t.Context(), splitOrg, splitQuery)
	require.NoError(t, err)
	require.Empty(t, page.Hits)
}

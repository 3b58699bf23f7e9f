package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestReadinessReportsTheHistoryOfTheFeed(t *testing.T) {
	f := startFixture(t, &newFeedModel(1).fakeNode)
	page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{})
	require.NoError(t, err)
	historyID, err := f.client.GetHistoryID(t.Context())
	require.NoError(t, err)
	require.Equal(t, page.HistoryID, historyID)
}

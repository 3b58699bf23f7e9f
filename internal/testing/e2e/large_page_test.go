package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// The scoring answers hold 30 MiB of attributes, so the rest of this page's come with its texts.
func TestLargePageHasTheAttributesOfEveryHit(t *testing.T) {
	testcluster.MarkLongTest(t)
	const documentCount, limit = 700, 600
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 8}})
	org := f.newOrganization("split")
	buildAttributes := func(id string) client.Attributes { return client.Attributes{"notes": id + strings.Repeat("x", 60_000)} }
	for first := 0; first < documentCount; first += 50 {
		org.writeRange(first, first+50, func(i int) client.Operation {
			put := org.newPut(formatID(i))
			put.Attributes = buildAttributes(put.ID)
			return put
		})
	}
	// A blank query with an empty filter lists every document.
	page := org.searchUntilFresh(f.api, client.SearchRequest{Filter: map[string]any{}, Attributes: []string{"notes"}, Limit: limit})
	require.Len(t, page.Hits, limit)
	for _, hit := range page.Hits {
		require.Equal(t, buildAttributes(hit.ID), hit.Attributes)
	}
}

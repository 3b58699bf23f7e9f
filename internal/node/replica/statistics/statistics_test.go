package statistics

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentsThatASplitHasMovedAreNotCountedTwice(t *testing.T) {
	const indexedCount, catalogCount = 10_493, 8021
	require.InDelta(t, 2*catalogCount, indexedCount/estimateIndexedShare(0.5, indexedCount, catalogCount), 1)
	// An index that is ahead of the catalog's view has no more than the whole organization.
	require.InDelta(t, 1, estimateIndexedShare(1, indexedCount, catalogCount), 0)
	require.InDelta(t, 0.5, estimateIndexedShare(0.5, catalogCount, catalogCount), 0)
}

package changelog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

func TestScanYieldsTheRetainedEntriesUntilTheyAreTruncated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	var expected [][]byte
	for _, value := range c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC) {
		expected = append(expected, encodeValue(value, 0))
	}
	group, _ := c.findReplica(nodeA, 1)
	scanEntries := func(ctx context.Context, afterEntry func()) (entries [][]byte, _ error) {
		for data, err := range group.ScanAppliedEntries(ctx) {
			if err != nil {
				return entries, err
			}
			entries = append(entries, data)
			afterEntry()
		}
		return entries, nil
	}
	actual, err := scanEntries(t.Context(), func() {})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = scanEntries(context.WithCancel(t.Context()))
	require.ErrorIs(t, err, context.Canceled)
	_, err = scanEntries(t.Context(), func() { c.requireNoError(c.getHost(nodeA).PurgeLog(t.Context())) })
	require.ErrorIs(t, err, raft.ErrCompacted)
	c.requireValues(1, c.appendValues(1, 1, 0), nodeA)
}

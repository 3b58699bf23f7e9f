package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestLongQueriesShareBoundedMemory(t *testing.T) {
	server := NewServer(Config{Limiter: NewLimiter(1, func() bool { return false })})
	newWorker := func(org string) *worker {
		return &worker{call: &call{Server: server, ctx: t.Context(), request: &pb.SearchRequest{Org: org}}}
	}
	first, second := newWorker("acme"), newWorker("acme")
	require.NoError(t, first.chargeLookup(2*maxLookupBytes))
	require.NoError(t, first.chargeLookup(2*maxLookupBytes), "the next partition replaces the charge")
	require.True(t, apierror.HasCode(second.chargeLookup(minChargedLookupBytes), apierror.Overloaded))
	require.NoError(t, second.chargeLookup(minChargedLookupBytes-1))
	require.NoError(t, newWorker("globex").chargeLookup(minChargedLookupBytes))
	first.releaseLookup()
	require.NoError(t, second.chargeLookup(minChargedLookupBytes))
}

func TestALongQueryGetsFewWorkers(t *testing.T) {
	w := &worker{call: &call{}}
	require.NoError(t, w.chargeLookup(3<<19))
	for w.hasMemoryForHelper() && w.helperCount.Load() < 100 {
		w.helperCount.Add(1)
	}
	require.EqualValues(t, 4, w.helperCount.Load())
}

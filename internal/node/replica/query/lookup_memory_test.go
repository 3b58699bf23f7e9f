package query

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/highlight"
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

func TestTextsWithMarkupShareBoundedMemory(t *testing.T) {
	server, source := NewServer(Config{Limiter: NewLimiter(1, func() bool { return false })}), make([]byte, 7<<20)
	email := newHTMLEmail(t, string(source)+" printer ")
	var budgets []*textBudget
	for len(budgets) < 100 {
		budget := &textBudget{worker: &worker{call: &call{Server: server, ctx: t.Context(), request: &pb.SearchRequest{Org: fmt.Sprint(len(budgets))}}}}
		if err := fillSnippet(&pb.HitText{}, email.highlighter, email.match, email.compressedBody, highlight.Budget{}, budget.reserveSource); err != nil {
			require.True(t, apierror.HasCode(err, apierror.Overloaded), "error=%v", err)
			break
		}
		budgets = append(budgets, budget)
	}
	require.Len(t, budgets, maxLookupBytes/(markupExpansion*len(source)))
	require.NoError(t, budgets[0].reserveSource(source, true), "a search keeps its share for its next text")
}

func TestALongQueryGetsFewWorkers(t *testing.T) {
	w := &worker{call: &call{}}
	require.NoError(t, w.chargeLookup(3<<19))
	for w.hasMemoryForHelper() && w.helperCount.Load() < 100 {
		w.helperCount.Add(1)
	}
	require.EqualValues(t, 4, w.helperCount.Load())
}

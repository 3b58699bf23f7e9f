package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/sharing"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

func TestIndexHoldsExactlyTheOrgsThatAGenerationUsesItFor(t *testing.T) {
	const documentCount = 300
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(documentCount)
	initial := r.state.Load().configuration
	newGeneration := func(id uint64, org string) *pb.Generation {
		scheme := strings.TrimSuffix(analysis.InitialSchemeJSON, "}") + `,"overrides":[{"orgs":["` + org + `"],"chunker":{"type":"paragraph"}}]}`
		planned := &pb.Generation{Id: id, Uuid: []byte{1}, Scheme: []byte(scheme), Ready: true}
		require.NoError(t, sharing.PlanIndexes(planned, initial))
		return planned
	}
	configure := func(generations ...*pb.Generation) {
		revision := r.state.Load().configuration.Revision + 1
		n.applyRecord(r, &pb.Record{Configuration: &pb.Configuration{Revision: revision, LastGenerationId: 3, Generations: generations}})
	}
	waitForDocuments := func(index *generation.Index, expectedCount uint64) {
		t.Helper()
		require.Eventually(t, func() bool {
			status := index.GetStatus()
			return status.Built && status.SegmentDocumentCount == expectedCount
		}, time.Minute, time.Millisecond)
	}
	first, overridden := initial.Generations[0], newGeneration(2, splitOrg)
	configure(first, overridden, newGeneration(3, "other"))
	generations := r.state.Load().generations
	shared := generations[1].GetIndex(splitOrg)
	require.Same(t, shared, generations[3].GetIndex(splitOrg))
	require.Same(t, shared, generations[2].GetIndex("other"))
	waitForDocuments(shared, documentCount)
	waitForDocuments(generations[2].GetIndex(splitOrg), documentCount)
	waitForDocuments(generations[3].GetIndex("other"), 0)

	paused := newGeneration(3, "other")
	paused.Ready, paused.Paused = false, true
	configure(first, overridden, paused)
	require.True(t, shared.GetSettings().Ready && !shared.GetSettings().Paused, "another generation needs the index")

	configure(overridden)
	_, err := shared.PinView(t.Context(), splitOrg, time.Millisecond)
	require.ErrorIs(t, err, generation.ErrCatchingUp, "a query of the dropped generation must not get an empty index")
	waitForDocuments(shared, 0)

	// A recovery can bring back the dropped generation.
	configure(first, overridden)
	require.Equal(t, documentCount, n.countIndexedDocuments(r))
}

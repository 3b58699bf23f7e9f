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
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// planOverride returns a ready generation that has the initial scheme, but the paragraph chunker for org.
func planOverride(t *testing.T, id uint64, org string, configuration *pb.Configuration) *pb.Generation {
	scheme := strings.TrimSuffix(analysis.InitialSchemeJSON, "}") + `,"overrides":[{"orgs":["` + org + `"],"chunker":{"type":"paragraph"}}]}`
	planned := &pb.Generation{Id: id, Uuid: []byte{1}, Scheme: []byte(scheme), Ready: true}
	require.NoError(t, sharing.PlanIndexes(planned, configuration))
	return planned
}

func (n splitNode) applyGenerations(r *replica, generations ...*pb.Generation) {
	revision := r.state.Load().configuration.Revision + 1
	n.applyRecord(r, &pb.Record{Configuration: &pb.Configuration{Revision: revision, LastGenerationId: 3, Generations: generations}})
}

func TestIndexHoldsExactlyTheOrgsThatAGenerationUsesItFor(t *testing.T) {
	const documentCount = 300
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(documentCount)
	initial := r.state.Load().configuration
	newGeneration := func(id uint64, org string) *pb.Generation { return planOverride(t, id, org, initial) }
	configure := func(generations ...*pb.Generation) { n.applyGenerations(r, generations...) }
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

func TestSharedIndexStaysCurrentForAPausedGenerationWithoutSharingItsLag(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(10)
	first := r.state.Load().configuration.Generations[0]
	whole := &pb.Generation{Id: 2, Uuid: []byte{1}, Scheme: []byte(strings.Replace(analysis.InitialSchemeJSON, "document", "paragraph", 1)), Ready: true}
	overridden := planOverride(t, 3, "other", &pb.Configuration{Generations: []*pb.Generation{first, whole}})
	n.applyGenerations(r, first, whole, overridden)
	shared := r.state.Load().generations[2].GetIndex(splitOrg)
	require.Same(t, shared, r.state.Load().generations[3].GetIndex("other"))
	require.Eventually(t, func() bool { return shared.GetStatus().Built }, time.Minute, time.Millisecond)

	paused := whole.CloneVT()
	paused.Ready, paused.Paused = false, true
	// Pausing the other generation too gives the shared index a backlog, as a slow document would.
	stalled := overridden.CloneVT()
	stalled.Paused = true
	n.applyGenerations(r, first, paused, stalled)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "new", 1, "ticket", nil)}})
	current := r.state.Load()
	require.Eventually(t, func() bool { return current.generations[3].GetBacklog().IsEmpty() }, time.Minute, time.Millisecond)
	require.False(t, current.generations[2].GetBacklog().IsEmpty(), "the paused generation has indexed an edit")
	require.Positive(t, current.generations[2].GetStatus().LagSeconds)
	require.Zero(t, current.getIndexingLag(current.catalog.GetOrg(splitOrg)))

	n.applyGenerations(r, first, paused, overridden)
	require.Eventually(t, func() bool { return current.generations[2].GetBacklog().IsEmpty() }, time.Minute, time.Millisecond)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "later", 1, "ticket", nil)}})
	require.Eventually(t, func() bool { return current.generations[2].GetBacklog().IsEmpty() }, time.Minute, time.Millisecond)
	require.EqualValues(t, 12, shared.GetStatus().SegmentDocumentCount)
}

package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestAuditNamesTheDocumentsInWhichAGenerationDiffers(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1000)
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Revision, configuration.Generations[0].Name, configuration.Generations[0].Paused = 2, "g1", true
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{
		storetest.NewDelete(splitOrg, "300", 2), storetest.NewPut(splitOrg, "600", 2, "edited", nil),
	}})
	current := r.state.Load()
	captured := r.captureCheckpoint(1, current)
	defer func() { require.NoError(t, captured.snapshot.Close()) }()

	audit := &audit{checkpoint: captured, generations: []*composite.Generation{current.generations[1]}}
	require.NoError(t, audit.compareAll(t.Context()))
	expected := []string{
		`g1 holds a deleted, superseded or repeated text of "300" in organization "acme"`,
		`g1 holds a deleted, superseded or repeated text of "600" in organization "acme"`,
	}
	if actual := slices.Sorted(slices.Values(audit.documents.listed)); !slices.Equal(actual, expected) || audit.isCatalogDamaged {
		t.Errorf("mismatches=%q, expected %q; isCatalogDamaged=%t", actual, expected, audit.isCatalogDamaged)
	}
}

// BenchmarkAudit compares a store, a catalog and one generation.
func BenchmarkAudit(b *testing.B) {
	const documentCount = 300_000
	n := openSplitNode(b, b.TempDir())
	r := n.loadParent(1)
	for first := 1; first < documentCount; first += 1000 {
		record := &pb.Record{}
		for i := first; i < min(first+1000, documentCount); i++ {
			acl := &pb.ACL{Version: 1, Allow: []string{fmt.Sprint("user:customer-", i%5000), fmt.Sprint("group:team-", i%40), "group:administrators"}}
			record.Operations = append(record.Operations, storetest.NewPut(splitOrg, fmt.Sprint("ticket-", i), 1, fmt.Sprint("ticket ", i%1000), acl))
		}
		n.applyRecord(r, record)
	}
	n.countIndexedDocuments(r)
	require.NoError(b, r.Sync())
	current := r.state.Load()
	captured := r.captureCheckpoint(1, current)
	defer func() { require.NoError(b, captured.snapshot.Close()) }()
	generations := []*composite.Generation{current.generations[1]}
	first := &audit{checkpoint: captured, generations: generations}
	require.NoError(b, first.compareAll(b.Context()))
	for name, template := range map[string]audit{
		"gate":             {summary: first.summary},
		"gate_full_scan":   {},
		"periodic_unpaced": {registers: &registerDigest{}},
		"periodic":         {registers: &registerDigest{}, yielder: pressure.Yielder{SleepFactor: auditSleepFactor}},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				audit := template
				audit.checkpoint, audit.generations = captured, generations
				if require.NoError(b, audit.compareAll(b.Context())); audit.documentCount != documentCount || audit.documents.count > 0 {
					b.Fatalf("documentCount=%d, expected %d; mismatches: %s", audit.documentCount, documentCount, &audit.documents)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*documentCount), "ns/document")
		})
	}
	b.Run("gate_after_writes", func(b *testing.B) {
		const writeCount = 200
		summary, version := first.summary, int64(1)
		for b.Loop() {
			b.StopTimer()
			record := &pb.Record{}
			for range writeCount {
				version++
				record.Operations = append(record.Operations, storetest.NewPut(splitOrg, fmt.Sprint("ticket-", 1+version*7919%(documentCount-1)), version, fmt.Sprint(version), nil))
			}
			n.applyRecord(r, record)
			n.countIndexedDocuments(r)
			next := &audit{checkpoint: r.captureCheckpoint(1, r.state.Load()), generations: generations, summary: summary}
			b.StartTimer()
			require.NoError(b, next.compareAll(b.Context()))
			next.closeSnapshot()
			summary = next.summary
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*writeCount), "ns/write")
	})
}

func TestCanceledAuditEndsWithinMembershipsAndWithinAGeneration(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(10)
	record := &pb.Record{}
	for i := range 5 {
		record.Operations = append(record.Operations, storetest.NewMembership(splitOrg, "team", fmt.Sprint("user:", i), 1, true))
	}
	n.applyRecord(r, record)
	current := r.state.Load()
	captured := r.captureCheckpoint(1, current)
	defer captured.closeSnapshot()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	// The scan is canceled at the second membership, which follows all documents.
	rowCount := 0
	_, _, err := summarizer{snapshot: captured.snapshot, state: current, pauseInFullScan: func() {
		if rowCount++; rowCount == 12 {
			cancel()
		}
	}}.summarizeStore(ctx, nil)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 12, rowCount)
	canceled := &audit{checkpoint: captured, pause: skipPause}
	require.ErrorIs(t, canceled.compareAll(ctx), context.Canceled)

	n.countIndexedDocuments(r)
	org := current.catalog.GetOrg(splitOrg)
	pinned := current.generations[1].GetIndex(splitOrg).PinIndex(org)
	defer pinned.Release()
	require.NotEmpty(t, canceled.compareGeneration(t.Context(), "g1", pinned.Index, org, catalog.GetEmptyView()))
	documentCount := 0
	canceled.pause = func() { documentCount++ }
	require.Empty(t, canceled.compareGeneration(ctx, "g1", pinned.Index, org, catalog.GetEmptyView()))
	require.Equal(t, 1, documentCount)
}

func TestAuditOfDamagedSegmentIsVoidAndRepairsIt(t *testing.T) {
	directory, idPrefix, orgs := t.TempDir(), strings.Repeat("x", 200), []string{splitOrg, "other"}
	n := openSplitNode(t, directory)
	r := n.loadParent(1)
	record := &pb.Record{}
	for i := range 1000 {
		for _, org := range orgs {
			record.Operations = append(record.Operations, storetest.NewPut(org, fmt.Sprint(org, idPrefix, i, "."), 1, strings.Repeat("ticket ", 20), nil))
		}
	}
	n.applyRecord(r, record)
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Revision, configuration.LastGenerationId = 2, 2
	configuration.Generations = append(configuration.Generations, &pb.Generation{Id: 2, Scheme: []byte(analysis.InitialSchemeJSON)})
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	waitForIndex := func() {
		require.Eventually(t, func() bool {
			g := r.state.Load().generations[2]
			return g.GetStatus().Built && g.GetBacklog().IsEmpty() && n.GetUnsyncedIndexBytes() == 0
		}, time.Minute, time.Millisecond)
	}
	runAudit := func() (*audit, error) {
		current := r.state.Load()
		started := &audit{checkpoint: r.captureCheckpoint(1, current), generations: []*composite.Generation{current.generations[2]}}
		defer started.closeSnapshot()
		return started, started.compareAll(t.Context())
	}
	waitForIndex()
	require.NoError(t, errors.Join(r.Sync(), n.Close()))
	paths, err := filepath.Glob(filepath.Join(directory, "segments", "1", "2", "*.seg"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for _, org := range orgs {
		content[bytes.Index(content, []byte(org+idPrefix+"500."))] ^= 1
	}
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	n = openSplitNode(t, directory)
	r = n.openReplica(splitParentID)
	waitForIndex()
	// The background verification can find the damage first.
	if first, err := runAudit(); err != nil {
		require.True(t, apierror.HasCode(err, apierror.ReplicaNotReady), err)
	} else {
		require.NotContains(t, first.documents.String(), "holds a deleted")
	}
	waitForIndex()
	second, err := runAudit()
	require.NoError(t, err)
	require.Empty(t, second.documents.String())
}

package generation

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	org         = "org0"
	testTimeout = time.Minute
)

type fixture struct {
	*testing.T
	writer  *storetest.Writer
	catalog *catalog.Catalog
	indexer *Indexer
	index   *Index
	peers   Peers
}

func newFixture(t *testing.T) *fixture { return newFixtureWithFilesystem(t, vfs.Default) }

func newFixtureWithFilesystem(t *testing.T, filesystem vfs.FS) *fixture {
	f := &fixture{T: t, writer: storetest.OpenWriterOnDisk(t, 4<<20), catalog: catalog.New()}
	f.peers = replicaPeers{&replicaSet{replicas: []*fixture{f}}, 1}
	var err error
	f.indexer, err = StartIndexer(IndexerConfig{
		FS: filesystem, Directory: t.TempDir(), Store: f.writer.Reader, Pressure: pressure.New(vfs.Default, t.TempDir()),
		ScrubBudget: pressure.NewScrubBudget(),
		Logger:      slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		f.index.Close()
		f.indexer.Close()
	})
	return f
}

func TestMain(m *testing.M) {
	testcluster.SetMinParallelism(6)
	builder.RunIfWorker()
	goleak.VerifyTestMain(m)
}

func newSettings(isPaused bool) Settings {
	return Settings{Generation: &pb.Generation{Id: 1, Name: "g1", Scheme: []byte(analysis.BenchmarkSchemeJSON), Paused: isPaused, Ready: !isPaused}}
}

// reopenGeneration discards everything that is not on disk.
func (f *fixture) reopenGeneration(isPaused bool) {
	if f.index != nil {
		f.index.Close()
	}
	var err error
	f.catalog, err = catalog.Load(f.writer.Reader, f.writer.State)
	require.NoError(f, err)
	f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), newSettings(isPaused))
	require.NoError(f, err)
}

func (f *fixture) applyOperation(operation *pb.Operation) {
	_, updates := f.writer.ApplyOperation(operation)
	for _, update := range updates {
		if changed := f.catalog.ApplyUpdate(update); changed != nil && f.index != nil {
			f.index.NotifyChanges([]*catalog.Org{changed}, update.Timestamp)
		}
	}
}

func (f *fixture) waitUntilBuilt() {
	for deadline := time.Now().Add(testTimeout); !f.index.GetStatus().Built; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("status = %v, expected built", f.index.GetStatus())
		}
	}
}

func (f *fixture) pinFreshView() View {
	f.Helper()
	view, err := f.index.PinView(f.Context(), org, testTimeout)
	if err != nil || view.IsStale {
		f.Fatalf("PinView: stale = %v, error = %v", view.IsStale, err)
	}
	f.Cleanup(view.Release)
	return view
}

func (f *fixture) requireIndexEqualsStore() {
	f.Helper()
	expected, actual := map[string]uint64{}, map[string]uint64{}
	require.NoError(f, f.writer.ScanDocuments(keyspace.GetOrgRange(org), func(document store.Document) error {
		if document.IsLive() {
			expected[document.ID] = document.TextTimestamp
		}
		return nil
	}))
	for document := range f.pinFreshView().Index.GetDocuments() {
		actual[document.ReadID()] += document.TextTimestamp
	}
	if len(expected) == 0 || !maps.Equal(actual, expected) {
		f.Fatalf("the index has %d documents that differ from the store's %d", len(actual), len(expected))
	}
}

func TestFreshViewsHoldExactlyTheirCatalogUnderEditsAndRestarts(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(3, 4))
	for phase := range int64(6) {
		f.reopenGeneration(false)
		f.applyOperation(storetest.NewPut(org, "first", 1, "text", nil))
		isWritten := make(chan struct{})
		go func() {
			defer close(isWritten)
			for step := range int64(1500) {
				f.applyOperation(storetest.DrawOperation(random, 300, 10+phase*1500+step))
				if step%100 == 0 {
					require.NoError(t, f.writer.SweepTexts(time.Now()))
				}
			}
		}()
		for isDone := false; !isDone; {
			select {
			case <-isWritten:
				isDone = true
			default:
			}
			view, count := f.pinFreshView(), int64(0)
			for document := range view.Index.GetDocuments() {
				if count++; uint64(view.Catalog.GetDocument(catalog.Ordinal(document.Ordinal)).TextTimestamp) != document.TextTimestamp {
					t.Errorf("the index holds %s at a text that its catalog does not", document.ReadID())
				}
			}
			if count != view.Catalog.Size.DocumentCount {
				t.Errorf("the index has %d documents, its catalog %d", count, view.Catalog.Size.DocumentCount)
			}
		}
		f.requireIndexEqualsStore()
		f.waitUntilBuilt()
	}
}

func TestLargeBuildSkipsSweptTextsWithoutLeavingHoles(t *testing.T) {
	f, body := newFixture(t), strings.Repeat("reset the token ", 1<<15)
	for i := range 80 {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, body, nil))
	}
	f.reopenGeneration(false)
	for i := range 80 {
		switch i % 3 {
		case 0:
			f.applyOperation(storetest.NewDelete(org, fmt.Sprint(i), 2))
		case 1:
			f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 2, "short", nil))
		}
		require.NoError(t, f.writer.SweepTexts(time.Now()))
	}
	f.requireIndexEqualsStore()
}

func (f *fixture) buildSmallGeneration() {
	for i := range 200 {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(i), 1, fmt.Sprint("common word", i), nil))
	}
	f.reopenGeneration(false)
	f.waitUntilBuilt()
}

func TestReopenResumesFromFilesAndRefusesUntilScanned(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	f.index.SetSettings(newSettings(true))
	f.applyOperation(storetest.NewPut(org, "7", 2, "edited", nil))
	if view, err := f.index.PinView(t.Context(), org, time.Millisecond); err != nil || !view.IsStale {
		t.Fatalf("view with a pending edit: stale = %v, error = %v", view.IsStale, err)
	}
	f.reopenGeneration(true)
	if status := f.index.GetStatus(); status.DocumentsDone != 199 || status.DocumentsTotal != 200 || status.Built {
		t.Fatalf("status = %v, expected 199 of 200 documents", status)
	}
	if _, err := f.index.PinView(t.Context(), org, time.Millisecond); !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("error = %v, expected ErrCatchingUp", err)
	}
	f.index.SetSettings(newSettings(false))
	f.requireIndexEqualsStore()
}

func TestDamagedFileIsRebuiltFromTheStore(t *testing.T) {
	for percent := 0; percent < 100; percent += 10 {
		f := newFixture(t)
		f.buildSmallGeneration()
		f.index.Close()
		paths, _ := filepath.Glob(filepath.Join(f.index.files.directory, "*"+fileSuffix))
		data, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		data[len(data)*percent/100] ^= 0x40
		require.NoError(t, os.WriteFile(paths[0], data, 0o600))
		f.reopenGeneration(false)

		query := parser.ParseQuery(f.index.Scheme, "common", false)
		statistics, err := f.pinFreshView().Index.NewLookup(query.Plan).CollectStatistics()
		if err != nil {
			f.index.ReportIndexError(f.catalog.GetOrg(org), err)
			statistics, err = f.pinFreshView().Index.NewLookup(query.Plan).CollectStatistics()
		}
		if err != nil || statistics.ChunkFrequencies[0] != 200 {
			t.Fatalf("damage at %d%%: statistics = %v, error = %v", percent, statistics, err)
		}
		f.requireIndexEqualsStore()
	}
}

package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const (
	splitOrg                                      = "acme"
	splitParentID, splitChildID changelog.GroupID = 1, 2
)

var childKeys = keyspace.Range{First: keyspace.Key{OrgHash: keyspace.HashName(splitOrg), DocumentHash: 1 << 63}, Last: keyspace.FullRange.Last}

// splitNode drives the state machines of one Service without a change log.
type splitNode struct {
	testing.TB
	*Service
}

func openSplitNode(t testing.TB, directory string) splitNode {
	return openSplitNodeWithFilesystem(t, vfs.Default, directory)
}

func openSplitNodeWithFilesystem(t testing.TB, filesystem vfs.FS, directory string) splitNode {
	service, err := Open(Config{
		Pressure: pressure.New(vfs.Default, t.TempDir()),
		FS:       filesystem, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		GetGroup: func(changelog.GroupID) *changelog.Group { return nil }, OnFatalError: func(err error) { t.Error(err) },
		GetMap: func() *clustermap.Map { return nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		if !service.isClosed {
			require.NoError(t, service.Close())
		}
	})
	return splitNode{t, service}
}

func (n splitNode) openReplica(id changelog.GroupID) *replica {
	opened, err := n.OpenStateMachine(id)
	require.NoError(n, err)
	return opened.(*replica)
}

func (n splitNode) applyWithoutWaiting(r *replica, record *pb.Record) *applyResult {
	data, err := record.MarshalVT()
	require.NoError(n, err)
	results, err := r.Apply([]changelog.Entry{{Index: r.stored.AppliedIndex + 1, Data: data}})
	require.NoError(n, err)
	return results[0].(*applyResult)
}

// applyRecord also waits for the catalogs of a split.
func (n splitNode) applyRecord(r *replica, record *pb.Record) *applyResult {
	defer r.waitForApply()
	return n.applyWithoutWaiting(r, record)
}

// loadParent returns a partition of the whole key space whose documents are indexed.
func (n splitNode) loadParent(documentCount int) *replica {
	parent := n.openReplica(splitParentID)
	n.applyRecord(parent, &pb.Record{Timestamp: 1000, InitialRange: keyspace.FullRange.Encode(), Configuration: &pb.Configuration{
		Revision: 1, Route: &pb.Route{ActiveGenerationId: 1},
		Generations: []*pb.Generation{{Id: 1, Scheme: []byte(analysis.InitialSchemeJSON), Ready: true}},
	}})
	acl, record := &pb.ACL{Version: 1, Allow: []string{"everyone"}}, &pb.Record{}
	for i := range documentCount {
		record.Operations = append(record.Operations, storetest.NewPut(splitOrg, fmt.Sprint(i), 1, fmt.Sprint("ticket ", i%1000), acl))
		if len(record.Operations) == 1000 || i == documentCount-1 {
			n.applyRecord(parent, record)
			n.countIndexedDocuments(parent)
			record.Operations = nil
		}
	}
	return parent
}

func (n splitNode) splitParent(parent *replica) {
	n.applyRecord(parent, &pb.Record{Split: &pb.Split{ChildId: uint32(splitChildID), ChildRange: childKeys.Encode()}})
}

// countIndexedDocuments waits for a fresh view.
func (n splitNode) countIndexedDocuments(r *replica) (count int) {
	view, err := r.state.Load().generations[1].Indexes[0].PinView(n.Context(), splitOrg, time.Minute)
	if require.NoError(n, err); view.IsStale {
		n.Fatalf("partition %d is stale", r.id)
	}
	for range view.Index.GetDocuments() {
		count++
	}
	return count
}

func (n splitNode) encodeSnapshot(r *replica) []byte {
	var stream bytes.Buffer
	snapshot, err := r.CreateSnapshot()
	require.NoError(n, err)
	_, err = snapshot.WriteTo(&stream)
	require.NoError(n, cmp.Or(err, snapshot.Close()))
	return stream.Bytes()
}

func (n splitNode) requirePendingSplit(parent *replica, expectsState bool) {
	n.Helper()
	splits, err := parent.TakeSplits()
	if require.NoError(n, err); len(splits) != 1 || splits[0].ID != splitChildID || splits[0].HasState != expectsState {
		n.Fatalf("the splits are %+v, expected group %d with HasState=%t", splits, splitChildID, expectsState)
	}
}

func TestSplitAnalyzesNoText(t *testing.T) {
	const documentCount = 2500
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(documentCount)
	// A generation that read a text now would report the store as corrupt.
	require.NoError(t, n.store.DeletePartition(parent.id))
	n.splitParent(parent)
	kept, moved := n.countIndexedDocuments(parent), n.countIndexedDocuments(n.openReplica(splitChildID))
	if kept+moved != documentCount || min(kept, moved) < documentCount/3 {
		t.Fatalf("the parent has %d documents and the child %d, expected about half of %d each", kept, moved, documentCount)
	}
}

func TestRemovedParentIsNotReplayedOverItsChild(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(100)
	data, err := (&pb.Record{InitialRange: keyspace.FullRange.Encode(), Configuration: parent.state.Load().configuration}).MarshalVT()
	require.NoError(t, err)
	n.splitParent(parent)
	require.NoError(t, parent.Destroy())
	if _, err := n.openReplica(splitParentID).Apply([]changelog.Entry{{Index: 2, Data: data}}); !IsCorruption(err) {
		t.Fatalf("Apply returned %v, expected corruption", err)
	}
}

func TestChildSurvivesCrashBeforeItsGroupExists(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	parent := n.loadParent(100)
	n.splitParent(parent)
	n.splitParent(parent)
	require.NoError(t, n.Close())

	n = openSplitNode(t, directory)
	parent = n.openReplica(splitParentID)
	n.requirePendingSplit(parent, true)
	child := n.openReplica(splitChildID)
	if count := n.countIndexedDocuments(parent) + n.countIndexedDocuments(child); count != 100 {
		t.Fatalf("the partitions have %d documents, expected 100", count)
	}
	require.NoError(t, cmp.Or(child.Destroy(), n.Close()))

	n = openSplitNode(t, directory)
	n.requirePendingSplit(n.openReplica(splitParentID), false)
}

func TestChildSnapshotWaitsForLocalParent(t *testing.T) {
	source := openSplitNode(t, t.TempDir())
	sourceParent := source.loadParent(100)
	wideSnapshot := source.encodeSnapshot(sourceParent)
	source.splitParent(sourceParent)
	childSnapshot := source.encodeSnapshot(source.openReplica(splitChildID))
	requireRefusal := func(r *replica, snapshot []byte) {
		t.Helper()
		if err := r.ReserveSnapshot(bytes.NewReader(snapshot)); !apierror.HasCode(err, apierror.ReplicaNotReady) {
			t.Fatalf("error is %v, expected %s", err, apierror.ReplicaNotReady)
		}
	}

	n := openSplitNode(t, t.TempDir())
	child, parent := n.openReplica(splitChildID), n.openReplica(splitParentID)
	requireRefusal(child, childSnapshot)
	require.NoError(t, parent.ReserveSnapshot(bytes.NewReader(wideSnapshot)))
	requireRefusal(child, childSnapshot)
	require.NoError(t, parent.Restore(3, bytes.NewReader(wideSnapshot)))
	requireRefusal(child, childSnapshot)

	// The parent leaves the existing child alone, and deletes its own copy of the range.
	n.splitParent(parent)
	n.requirePendingSplit(parent, false)
	require.NoError(t, cmp.Or(child.ReserveSnapshot(bytes.NewReader(childSnapshot)), child.Restore(2, bytes.NewReader(childSnapshot))))
	expectedCount := n.countIndexedDocuments(child)
	if count := n.countIndexedDocuments(parent) + expectedCount; count != 100 {
		t.Fatalf("the partitions have %d documents, expected 100", count)
	}

	require.NoError(t, parent.Destroy())
	requireRefusal(n.openReplica(splitParentID), wideSnapshot)
	if !bytes.Equal(n.encodeSnapshot(child)[len(childSnapshot)/2:], childSnapshot[len(childSnapshot)/2:]) {
		t.Fatal("destroying the parent changed the child's data")
	}
}

// The split deletes the child's texts if the child has a replica already. A round that misses a text
// which the catalog lists reports the store as corrupt.
func TestSplitThatDeletesChildRangeDuringIndexingIsNoCorruption(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(1)
	n.openReplica(splitChildID)
	setPaused := func(isPaused bool) {
		configuration := parent.state.Load().configuration.CloneVT()
		configuration.Revision++
		configuration.Generations[0].Paused = isPaused
		n.applyRecord(parent, &pb.Record{Configuration: configuration})
	}
	setPaused(true)
	record := &pb.Record{}
	for i := range 2000 {
		record.Operations = append(record.Operations, storetest.NewPut(fmt.Sprint("org-", i), "d", 1, strings.Repeat("ticket ", 2000), nil))
	}
	n.applyRecord(parent, record)
	setPaused(false)
	n.splitParent(parent)
	n.requirePendingSplit(parent, false)
}

func TestReadThatOverlapsSplitRunsAgain(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(100)
	covered, err := readWithinRange(parent, func(current *state) (*keyspace.Range, error) {
		n.splitParent(parent)
		return &current.keys, nil
	})
	if require.NoError(t, err); covered.Overlaps(childKeys) {
		t.Fatalf("the reply covers %s, which includes keys of the child", covered)
	}
}

// BenchmarkSplit measures the pause of a partition of the default limit: until both sides are fresh.
func BenchmarkSplit(b *testing.B) {
	for range b.N {
		b.StopTimer()
		n := openSplitNode(b, b.TempDir())
		parent := n.loadParent(500_000)
		b.StartTimer()
		start := time.Now()
		n.applyWithoutWaiting(parent, &pb.Record{Split: &pb.Split{ChildId: uint32(splitChildID), ChildRange: childKeys.Encode()}})
		b.ReportMetric(time.Since(start).Seconds()*1000, "write-pause-ms")
		parent.waitForApply()
		for _, r := range []*replica{parent, n.openReplica(splitChildID)} {
			_, err := r.state.Load().generations[1].Indexes[0].PinView(b.Context(), splitOrg, time.Minute)
			require.NoError(b, err)
		}
		b.StopTimer()
		require.NoError(b, n.Close())
	}
}

func TestStatusCountsInheritedDocumentsUntilTheyAreMerged(t *testing.T) {
	const documentCount = 1000
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(documentCount)
	setPaused := func(r *replica, isPaused bool) {
		configuration := r.state.Load().configuration.CloneVT()
		configuration.Revision++
		configuration.Generations[0].Paused = isPaused
		n.applyRecord(r, &pb.Record{Configuration: configuration})
	}
	setPaused(parent, true)
	n.splitParent(parent)
	for _, r := range []*replica{parent, n.openReplica(splitChildID)} {
		g := r.state.Load().generations[1]
		require.EqualValues(t, documentCount, g.GetStatus().SegmentDocumentCount)
		setPaused(r, false)
		liveCount := uint64(n.countIndexedDocuments(r))
		require.Eventually(t, func() bool { return g.GetStatus().SegmentDocumentCount == liveCount }, time.Minute, time.Millisecond)
	}
}

func TestSplitReportsTheVotersAndLearnersOfItsRecord(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(1)
	n.applyRecord(parent, &pb.Record{Split: &pb.Split{ChildId: uint32(splitChildID), ChildRange: childKeys.Encode(), Voters: []uint64{7}, Learners: []uint64{8}}})
	splits, err := parent.TakeSplits()
	require.NoError(t, err)
	require.Len(t, splits, 1)
	require.Equal(t, [][]uint64{{7}, {8}}, [][]uint64{splits[0].Voters, splits[0].Learners})
}

// blockingLinkFS holds a split before it links the segment files.
type blockingLinkFS struct {
	vfs.FS
	release chan struct{}
}

func (f blockingLinkFS) RemoveAll(path string) error {
	if strings.Contains(path, fmt.Sprint("segments/", splitChildID, "/")) {
		<-f.release
	}
	return f.FS.RemoveAll(path)
}

func TestWritesProceedAndReadsWaitWhileASplitDividesTheCatalog(t *testing.T) {
	const documentCount = 200
	filesystem := blockingLinkFS{vfs.Default, make(chan struct{})}
	n := openSplitNodeWithFilesystem(t, filesystem, t.TempDir())
	parent := n.loadParent(documentCount)
	n.applyWithoutWaiting(parent, &pb.Record{Split: &pb.Split{ChildId: uint32(splitChildID), ChildRange: childKeys.Encode()}})
	n.requirePendingSplit(parent, true)
	child, readCounts := n.openReplica(splitChildID), make(chan int64, 2)
	child.GetDigest()
	for _, r := range []*replica{parent, child} {
		go func() {
			_, _ = readWithinRange(r, func(current *state) (*struct{}, error) {
				readCounts <- current.catalog.GetSize().DocumentCount
				return nil, nil
			})
		}()
	}
	for i := range documentCount {
		operation := storetest.NewDelete(splitOrg, fmt.Sprint(i), 2)
		if i%4 == 0 {
			operation = storetest.NewPut(splitOrg, fmt.Sprint(i), 2, "edited", nil)
		}
		owner, other := parent, child
		if childKeys.Contains(keyspace.GetOperationKey(operation)) {
			owner, other = child, parent
		}
		record := &pb.Record{Operations: []*pb.Operation{operation}}
		require.True(t, apierror.HasCode(n.applyWithoutWaiting(other, record).refusal, apierror.WrongRange))
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, n.applyWithoutWaiting(owner, record).writes[0].Outcome)
	}
	status, err := n.GetStatus(t.Context(), nil)
	require.NoError(t, err)
	require.Nil(t, cmp.Or(status.Replicas[0].Range, status.Replicas[1].Range))
	require.Empty(t, readCounts)

	close(filesystem.release)
	require.EqualValues(t, documentCount/4, <-readCounts+<-readCounts)
	require.Equal(t, documentCount/4, n.countIndexedDocuments(parent)+n.countIndexedDocuments(child))
}

package generation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// maxSignalBytes is below the size of any segment file.
const maxSignalBytes = 256

// replicaSet connects fixtures that hold the same documents. Node N is replicas[N-1], and node 1 leads.
type replicaSet struct {
	replicas []*fixture
	// copiedFileCount counts responses, and damageCopy may alter or fail each.
	copiedFileCount atomic.Int64
	damageCopy      func([]byte) error
	// lostNode refuses all downloads.
	lostNode NodeID
	// lostTextBytes is cut from the end of the texts of each delegated unit.
	lostTextBytes int
	// stallsFiles makes each response stop after its first signal.
	stallsFiles bool
	// readerCount is the number of last replicas that are no voters.
	readerCount int
	// nonReplicaCount is the number of last fixtures that hold no replica. They are no readers.
	nonReplicaCount int
	// sentFileCounts is indexed like replicas.
	sentFileCounts [16]atomic.Int64
}

// replicaPeers is one node's view of a replicaSet, and peerClient its connection to another.
type (
	replicaPeers struct {
		set  *replicaSet
		self NodeID
	}
	peerClient struct {
		pb.SegmentsClient
		target *fixture
	}
)

func (p replicaPeers) GetNodes() (self, leader NodeID, voters []NodeID) {
	for i := range len(p.set.replicas) - p.set.readerCount - p.set.nonReplicaCount {
		voters = append(voters, NodeID(i+1))
	}
	return p.self, 1, voters
}

func (p replicaPeers) ListNonReplicas() (nodes []NodeID) {
	for i := range p.set.nonReplicaCount {
		nodes = append(nodes, NodeID(len(p.set.replicas)-i))
	}
	return nodes
}

func (c peerClient) ReserveWorker(_ context.Context, request *pb.ReserveWorkerRequest, _ ...grpc.CallOption) (*pb.ReserveWorkerResponse, error) {
	return &pb.ReserveWorkerResponse{IsReserved: c.target.indexer.ReserveWorker(request, c.target.peers.Download)}, nil
}

func (p replicaPeers) DialNode(node NodeID) (pb.SegmentsClient, error) {
	return peerClient{target: p.set.replicas[node-1]}, nil
}

func (c peerClient) ClaimUnit(_ context.Context, request *pb.ClaimUnitRequest, _ ...grpc.CallOption) (*pb.ClaimUnitResponse, error) {
	return c.target.index.GetScan().ClaimUnit(request), nil
}

func (c peerClient) ListUnits(context.Context, *pb.ListUnitsRequest, ...grpc.CallOption) (*pb.ListUnitsResponse, error) {
	return c.target.index.GetScan().ListUnits(), nil
}

func (p replicaPeers) Download(ctx context.Context, node NodeID, request *pb.CopySegmentsRequest, _ time.Duration,
	consume func(io.Reader) error,
) error {
	if node == p.set.lostNode {
		return errors.New("connection refused")
	}
	var response bytes.Buffer
	isReserved, err := p.set.replicas[node-1].indexer.SendRemoteUnit(ctx, request, &response)
	if !isReserved {
		err = p.set.replicas[node-1].index.SendSegments(ctx, request, &response)
	}
	if err != nil {
		return err
	}
	if request.RequestsTexts {
		return consume(io.LimitReader(&response, int64(response.Len()-p.set.lostTextBytes)))
	}
	if response.Len() > maxSignalBytes {
		p.set.copiedFileCount.Add(1)
		p.set.sentFileCounts[node-1].Add(1)
	}
	if err := p.set.damageCopy(response.Bytes()); err != nil {
		return err
	}
	if p.set.stallsFiles {
		stalled, _ := io.Pipe()
		context.AfterFunc(ctx, func() { _ = stalled.Close() })
		return consume(io.MultiReader(io.LimitReader(&response, 1), stalled))
	}
	return consume(&response)
}

// newReplicaSet returns replicas with a paused generation and about documentCount * 16 KiB of text.
func newReplicaSet(t *testing.T, replicaCount, documentCount int) *replicaSet {
	set := &replicaSet{damageCopy: func([]byte) error { return nil }}
	for i := range replicaCount {
		f := newFixture(t)
		f.peers, f.indexer.units.MinUnitBytes = replicaPeers{set, NodeID(i + 1)}, 1<<20
		for document := range documentCount {
			name := org
			if document%4 == 0 {
				name = fmt.Sprint("small", document%40)
			}
			f.applyOperation(storetest.NewPut(name, fmt.Sprint(document), 1, strings.Repeat(fmt.Sprintf("token w%08d ", document), 1024), nil))
		}
		f.reopenGeneration(true)
		set.replicas = append(set.replicas, f)
	}
	return set
}

func buildOnReplicas(isReady bool, replicas ...*fixture) {
	for _, f := range replicas {
		settings := newSettings(false)
		settings.Ready = isReady
		f.index.SetSettings(settings)
	}
	for _, f := range replicas {
		f.waitUntilBuilt()
		f.requireIndexEqualsStore()
	}
}

func countBuiltUnits(f *fixture) (builtCount, unitCount int) {
	builtCount, _, unitCount = f.index.bulk.CountUnits()
	return builtCount, unitCount
}

func TestEachUnitIsBuiltOnceAndCopiedToTheOthers(t *testing.T) {
	set := newReplicaSet(t, 3, 400)
	for _, f := range set.replicas {
		buildOnReplicas(false, f)
	}
	for i, f := range set.replicas {
		builtCount, unitCount := countBuiltUnits(f)
		if expected := unitCount * max(1-i, 0); unitCount < 4 || builtCount != expected || set.copiedFileCount.Load() != 2*int64(unitCount) {
			t.Errorf("replica %d built %d of %d units, expected %d; %d files were copied", i, builtCount, unitCount, expected, set.copiedFileCount.Load())
		}
	}
}

func TestBuildCompletesWhenCopiesFailOrAreDamaged(t *testing.T) {
	for name, damageCopy := range map[string]func([]byte) error{
		"intact": func([]byte) error { return nil },
		"broken": func([]byte) error { return errors.New("connection reset") },
		"damaged": func(data []byte) error {
			if len(data) > 0 {
				data[len(data)/2] ^= 1
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			set := newReplicaSet(t, 3, 200)
			set.damageCopy = damageCopy
			buildOnReplicas(false, set.replicas...)
			for _, f := range set.replicas {
				for live := range f.pinFreshView().Index.GetSegments() {
					require.NoError(t, live.Verify())
				}
			}
		})
	}
}

func TestNewReplicaCopiesAServingGeneration(t *testing.T) {
	set := newReplicaSet(t, 2, 200)
	buildOnReplicas(false, set.replicas[0])
	set.replicas[0].index.bulk.ReleaseUnits()
	buildOnReplicas(true, set.replicas[1])
	if builtCount, unitCount := countBuiltUnits(set.replicas[1]); unitCount == 0 || builtCount != 0 || set.copiedFileCount.Load() == 0 {
		t.Errorf("the new replica built %d of %d units and copied %d files, expected only copies", builtCount, unitCount, set.copiedFileCount.Load())
	}
}

// hasCapacity reports whether a job of class would start at once.
func (s *scheduler) hasCapacity(class jobClass) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.queues[class]
	return queue.runningCount+len(queue.jobs) < s.getRunningLimit(queue)
}

// occupyClasses keeps the jobs of classes from starting until the end of the test.
func (f *fixture) occupyClasses(classes ...jobClass) {
	for _, class := range classes {
		for f.indexer.scheduler.hasCapacity(class) {
			started := make(chan struct{})
			f.indexer.scheduler.submitJob(job{class: class, run: func() {
				close(started)
				<-f.Context().Done()
			}})
			<-started
		}
	}
}

func TestUnitsOfAReplicaWithoutCPUAreBuiltByAnotherAndCopiedBack(t *testing.T) {
	set := newReplicaSet(t, 2, 200)
	slow := set.replicas[1]
	slow.occupyClasses(unitClass, overdueClass, taskClass)
	building := newSettings(false)
	building.Ready = false
	slow.index.SetSettings(building)
	slow.waitUntil("the slow replica has claimed a unit", func() bool {
		claimedCount, _ := countBuiltUnits(slow)
		return claimedCount > 0
	})
	buildOnReplicas(false, set.replicas...)
}

func TestBuildEndsWhenIdlePriorityGetsNoCPU(t *testing.T) {
	set := newReplicaSet(t, 1, 100)
	set.replicas[0].occupyClasses(unitClass, taskClass)
	buildOnReplicas(false, set.replicas...)
}

func TestOrganizationIsScannedOnceAllOfItsUnitsAreAttached(t *testing.T) {
	f := newReplicaSet(t, 1, 400).replicas[0]
	f.occupyClasses(catchUpPersistClass)
	building, scannedOrg := newSettings(false), f.catalog.GetOrg(org)
	building.Ready = false
	f.index.SetSettings(building)
	f.waitUntil("the organization is scanned", func() bool {
		_, isScanned := f.index.GetScannedRevision(scannedOrg)
		return isScanned
	})
	view := f.index.PinIndex(scannedOrg)
	defer view.Release()
	revision, _ := f.index.GetScannedRevision(scannedOrg)
	require.EqualValues(t, scannedOrg.GetView().Size.DocumentCount, view.Index.CountDocuments())
	require.Equal(t, scannedOrg.GetView().TextRevision, revision)
	require.False(t, f.index.GetStatus().Built)
}

func TestReplicaCatchesUpWhileItWaitsForItsLastFiles(t *testing.T) {
	set := newReplicaSet(t, 2, 200)
	buildOnReplicas(false, set.replicas[0])
	late, building := set.replicas[1], newSettings(false)
	// An attempt that has lost to a local build still keeps its unit from finishing.
	isReleased := make(chan struct{})
	releaseCopies := sync.OnceFunc(func() { close(isReleased) })
	t.Cleanup(releaseCopies)
	set.damageCopy = func([]byte) error { <-isReleased; return nil }
	// No unit starts before the edits.
	freeCopyCount := late.indexer.units.FreeCopyCount.Swap(0)
	building.Ready = false
	late.index.SetSettings(building)
	const addedCount = 20
	for i := range addedCount {
		late.applyOperation(storetest.NewPut(org, fmt.Sprint("added", i), 1, strings.Repeat("added token ", 2048), nil))
	}
	late.indexer.units.FreeCopyCount.Add(freeCopyCount)
	countDocuments := func() int {
		view := late.index.PinIndex(late.catalog.GetOrg(org))
		defer view.Release()
		return int(view.Index.CountDocuments())
	}
	late.waitUntil("the added documents are indexed", func() bool { return countDocuments() > 0 })
	require.Equal(t, addedCount, countDocuments())
	releaseCopies()
	buildOnReplicas(false, late)
}

func TestReadersCopyFromEachOther(t *testing.T) {
	set := newReplicaSet(t, 8, 100)
	set.readerCount = 7
	buildOnReplicas(false, set.replicas[0])
	for _, reader := range set.replicas[1:] {
		// Without a free worker, a slow copy starts no build.
		reader.indexer.units.BuildCount.Add(1000)
	}
	buildOnReplicas(false, set.replicas[1:]...)
	_, unitCount := countBuiltUnits(set.replicas[0])
	require.Positive(t, unitCount)
	require.EqualValues(t, set.readerCount*unitCount, set.copiedFileCount.Load())
	for i := range set.replicas {
		require.LessOrEqual(t, set.sentFileCounts[i].Load(), int64(2*unitCount), "replica %d", i)
	}
}

func TestReplicaThatIsAddedDuringABuildCopiesItsUnits(t *testing.T) {
	set := newReplicaSet(t, 2, 400)
	first, added := set.replicas[0], set.replicas[1]
	buildOnReplicas(false, first)
	for document := range 60 {
		added.applyOperation(storetest.NewDelete(org, fmt.Sprint(document), 2))
	}
	added.index.bulk.isLoaded = true
	added.occupyClasses(unitClass, overdueClass, taskClass, catchUpTaskClass)
	buildOnReplicas(false, added)
}

func TestUnitsOfALostBuilderAreCopiedFromAnotherReplica(t *testing.T) {
	set := newReplicaSet(t, 3, 200)
	buildOnReplicas(false, set.replicas[2])
	buildOnReplicas(false, set.replicas[0])
	set.lostNode = 3
	// Without a free worker, a slow copy starts no build.
	set.replicas[1].indexer.units.BuildCount.Add(1000)
	buildOnReplicas(false, set.replicas[1])
	builtCount, _ := countBuiltUnits(set.replicas[1])
	require.Zero(t, builtCount)
}

func TestRestartedReplicaCopiesTheUnitsThatOthersPlannedBeforeLaterWrites(t *testing.T) {
	set := newReplicaSet(t, 2, 400)
	first, restarted := set.replicas[0], set.replicas[1]
	buildOnReplicas(false, first)
	for _, f := range set.replicas {
		for document := range 60 {
			f.applyOperation(storetest.NewDelete(org, fmt.Sprint(document), 2))
		}
	}
	restarted.index.bulk.hadDirectory = true
	restarted.index.bulk.isBuild.Store(true)
	restarted.occupyClasses(unitClass, overdueClass, taskClass, catchUpTaskClass)
	buildOnReplicas(false, restarted)
}

func TestReplicaWhoseCopiesAreSlowBuildsUnitsItself(t *testing.T) {
	set := newReplicaSet(t, 2, 200)
	buildOnReplicas(false, set.replicas[0])
	set.stallsFiles = true
	buildOnReplicas(false, set.replicas[1])
	builtCount, unitCount := countBuiltUnits(set.replicas[1])
	require.Equal(t, unitCount, builtCount)
}

func TestUnitsThatWaitForTheirBuilderClaimNoDiskSpace(t *testing.T) {
	set := newReplicaSet(t, 2, 200)
	buildOnReplicas(false, set.replicas[0])
	set.stallsFiles = true
	waiting := set.replicas[1]
	waiting.indexer.units.BuildCount.Add(1000)
	fitsAlone := func(after diskspace.Usage) bool { return after.AvailableBytes > 0 }
	waiting.indexer.space = diskspace.NewReservationTracker(fixedSpaceFilesystem{vfs.Default}, waiting.indexer.Directory)
	waiting.index.SetSettings(newUnreadySettings())
	_, unitCount := countBuiltUnits(set.replicas[0])
	waiting.waitUntil("all units wait", func() bool { return waiting.indexer.units.ActiveUnitCount.Load() == int64(unitCount) })
	waiting.waitUntil("no space is claimed", func() bool { return waiting.indexer.space.ClaimSpace(fixedSpaceBytes-1, fitsAlone) == nil })
}

const fixedSpaceBytes = 1 << 40

type fixedSpaceFilesystem struct{ vfs.FS }

func (fixedSpaceFilesystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fixedSpaceBytes, TotalBytes: fixedSpaceBytes}, nil
}

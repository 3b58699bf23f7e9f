package backup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/chunks"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

// testNode scans chunks as a node does. It has no partition, so loadChunk stands for that call.
type testNode struct {
	*chunks.Service
	loadChunk func(*pb.LoadChunkRequest) *pb.LoadChunkResponse
	// hasStorageFailure makes ScanChunk fail.
	hasStorageFailure atomic.Bool
}

func (n *testNode) ScanChunk(ctx context.Context, request *pb.ScanChunkRequest) (*pb.ScanChunkResponse, error) {
	if n.hasStorageFailure.Load() {
		return nil, apierror.New(apierror.StorageFailed, "the storage does not answer")
	}
	return n.Service.ScanChunk(ctx, request)
}

func (n *testNode) LoadChunk(_ context.Context, request *pb.LoadChunkRequest) (*pb.LoadChunkResponse, error) {
	return n.loadChunk(request), nil
}

// fixture is a controller with three nodes, a cluster map in memory, and a repository in directory.
type fixture struct {
	*Coordinator
	t              *testing.T
	directory, url string
	nodes          []*testNode
}

func newFixture(t *testing.T) *fixture {
	network, f := transporttest.NewNetwork(t), &fixture{t: t, directory: t.TempDir()}
	f.url = "file://" + f.directory
	root, err := repository.ParseLocation(f.url)
	require.NoError(t, err)
	opener, pool, logger := repository.NewOpener([]repository.Location{root}), network.NewPool(), slog.New(slog.DiscardHandler)
	placement := &pb.Placement{NodeIds: []uint64{1, 2, 3}}
	first := &pb.ClusterMap{
		ClusterId: pool.GetClusterID(), Version: 1, Control: placement, Configuration: &pb.Configuration{ClusterVersion: uint32(version.Min)},
		Partitions: []*pb.PartitionInfo{{Id: 1, Range: keyspace.FullRange.Encode(), Placement: placement}},
	}
	for _, id := range placement.NodeIds {
		node := &testNode{Service: &chunks.Service{Opener: opener}}
		address := network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterChunksServer(server, node) })
		f.nodes, first.Nodes = append(f.nodes, node), append(first.Nodes, &pb.NodeInfo{Id: id, Address: address})
	}
	watcher := clustermap.NewWatcher(pool, nil, logger)
	require.NoError(t, watcher.OfferMap(first))
	var mutex sync.Mutex
	f.Coordinator = NewCoordinator(t.Context(), Config{Opener: opener, Pool: pool, Restores: &restore.Coordinator{
		Watcher: watcher, Logger: logger,
		ReadMap: func(context.Context) (*pb.ClusterMap, error) { return watcher.GetMap().Encoded, nil },
		UpdateMap: func(_ context.Context, modify func(*pb.ClusterMap) error) (*pb.ClusterMap, error) {
			mutex.Lock()
			defer mutex.Unlock()
			next := watcher.GetMap().Encoded.CloneVT()
			next.Version++
			if err := modify(next); err != nil {
				return nil, err
			}
			return next, watcher.OfferMap(next)
		},
	}})
	return f
}

func (f *fixture) updateMap(modify func(*pb.ClusterMap)) {
	_, err := f.Restores.UpdateMap(f.t.Context(), func(next *pb.ClusterMap) error {
		modify(next)
		return nil
	})
	require.NoError(f.t, err)
}

func (f *fixture) newJob() *job {
	j, err := f.openJob(f.t.Context(), f.url, true)
	require.NoError(f.t, err)
	return j
}

// addBackup commits a backup whose one chunk has a line of each of orgs. It is full if firstSequence is its own.
func (f *fixture) addBackup(sequence, firstSequence uint64, age time.Duration, orgs ...string) *pb.BackupManifest {
	manifest := &pb.BackupManifest{Kind: repository.KindBackup, Sequence: sequence, FirstSequence: firstSequence, CutId: sequence, StartTime: time.Now().Add(-age).UnixNano()}
	if firstSequence != sequence {
		manifest.ParentCutId = sequence - 1
	}
	f.addManifest(manifest, orgs...)
	return manifest
}

func (f *fixture) addManifest(manifest *pb.BackupManifest, orgs ...string) {
	destination := f.newJob().repository
	var lines []*pb.Operation
	for _, org := range orgs {
		lines = append(lines, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: org})
	}
	if lines != nil {
		chunk, err := destination.WriteChunk(f.t.Context(), destination.LocateChunk(manifest, nil), keyspace.FullRange.Encode(), lines)
		require.NoError(f.t, err)
		manifest.Chunks = append(manifest.Chunks, chunk)
	}
	require.NoError(f.t, destination.CreateManifest(f.t.Context(), manifest))
}

// findObjects returns the paths of the objects that match the formatted pattern.
func (f *fixture) findObjects(pattern string, arguments ...any) []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, fmt.Sprintf(pattern, arguments...)))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) damageObject(pattern string, arguments ...any) {
	paths := f.findObjects(pattern, arguments...)
	require.Len(f.t, paths, 1)
	require.NoError(f.t, os.Truncate(paths[0], 1))
}

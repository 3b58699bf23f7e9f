// Package replica is a node's data plane: it applies each partition's log to the store, the catalog
// and the generations, and serves writes, reads and the gate's checks.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// supersededTextRetention is how long a view can still read a text that has been replaced. A query
// that takes longer fails and is retried.
const supersededTextRetention = 10 * time.Second

// The entries of Config.Directory.
const (
	storeName    = "store"
	segmentsName = "segments"
)

// Config configures a Service.
type Config struct {
	FS        vfs.FS
	Directory string
	// LogDirectory is that of the change log. RescueDirectory keeps texts that other nodes need, and outlives the node's identity.
	LogDirectory, RescueDirectory string
	NodeID                        changelog.NodeID
	// Versions defaults to version.Current.
	Versions *version.Support
	// Pressure is run by the Service.
	Pressure *pressure.Controller
	// DialNode returns a connection to another node without blocking.
	DialNode func(changelog.NodeID, transport.Traffic) (grpc.ClientConnInterface, error)
	// Pool and ResolveAddress serve the copies of segments and texts.
	Pool           *transport.Pool
	ResolveAddress func(changelog.NodeID) (address string, found bool)
	// GetMap returns nil while the node has no cluster map.
	GetMap func() *clustermap.Map
	// GetGroup returns nil while the change log has no such group.
	GetGroup func(changelog.GroupID) *changelog.Group
	// PurgeLog removes the applied entries from the files of the change log.
	PurgeLog func(context.Context) error
	// GetDelay, if set, returns how late the node's timers and syncs have recently been.
	GetDelay func() time.Duration
	// OnFatalError reports a failure after which the node must stop. It must not block.
	OnFatalError func(error)
	Logger       *slog.Logger
	// MinTableDocumentCount is statistics.Partition.MinDocumentCount, or 0 for its default.
	MinTableDocumentCount int64
}

// Service serves the requests for the replicas of one node. It is above the change log, and no state machine refers to it.
// Each embedded service has one job, and reaches another only through a field.
type Service struct {
	unimplementedServers
	*host
	*writeService
	*restoreService
	*readService
	*feedService
	*textService
	*segmentService
	*tableService
	passedAuditCount, failedAuditCount atomic.Uint64
}

// unimplementedServers has its methods one level deeper in Service than the embedded services, which therefore take precedence.
type unimplementedServers struct {
	pb.UnimplementedDataServer
	pb.UnimplementedPeerStoreServer
	pb.UnimplementedSegmentsServer
}

// IsCorruption reports whether err means that the node's stored data is damaged.
func IsCorruption(err error) bool { return store.IsCorruption(err) }

// VerifyTables is that of store.Store. It must return before Close is called.
func (s *Service) VerifyTables(ctx context.Context) error { return s.store.VerifyTables(ctx) }

// Open opens the store and starts the indexer.
func Open(config Config) (*Service, error) {
	config.Versions = cmp.Or(config.Versions, version.Current)
	// Neither the store nor the log opens without writing.
	config.logBallastError(config.newBallast().FreeForStart())
	documents, err := config.openStore()
	if err != nil {
		return nil, err
	}
	indexer, err := generation.StartIndexer(generation.IndexerConfig{
		FS: config.FS, Directory: config.FS.PathJoin(config.Directory, segmentsName), Store: documents.Reader,
		Pressure: config.Pressure, ScrubBudget: documents.GetScrubBudget(), Logger: config.Logger, OnFatalError: config.OnFatalError,
	})
	if err != nil {
		return nil, errors.Join(err, documents.Close())
	}
	shared := &host{registry: registry{config: config, store: documents, indexer: indexer, replicas: map[keyspace.PartitionID]*replica{}}, stop: make(chan struct{})}
	writes := &writeService{host: shared, limiter: newRequestLimiter(config.Pressure)}
	readLimiter := query.NewLimiter(max(2, pressure.GetCoreCount()), config.Pressure.IsPaging)
	s := &Service{
		host: shared, writeService: writes, restoreService: &restoreService{shared, writes}, textService: &textService{shared}, segmentService: &segmentService{shared},
		readService: &readService{shared, readLimiter}, feedService: &feedService{shared, readLimiter}, tableService: newTableService(shared),
	}
	documents.ObserveRelocations(s.setTextHints)
	s.storeUsers.Go(s.runSweeper)
	s.storeUsers.Go(s.runLagReports)
	s.storeUsers.Go(s.runTableChecks)
	s.storeUsers.Go(s.runFeedSnapshotExpiry)
	s.storeUsers.Go(func() { config.Pressure.Run(s.stop, s.limiter.applyState) })
	return s, nil
}

func (c *Config) openStore() (*store.Store, error) {
	var buildBytes int64
	return store.Open(store.Config{
		FS: c.Pressure.WrapBackground(c.FS, pressure.Store), Directory: c.FS.PathJoin(c.Directory, storeName),
		Logger: c.Logger, OnFatalError: c.OnFatalError, PurgeLog: c.PurgeLog, FetchText: c.fetchText,
		PauseAfterWork: c.Pressure.PauseIfSearchesAreDelayed,
		SpendDiskBudget: func(ctx context.Context, byteCount int64) error {
			return c.Pressure.Spend(ctx, pressure.Merge, byteCount)
		},
		IsBuilding: func() bool {
			previousBytes := buildBytes
			buildBytes = c.Pressure.GetState().SpentBytes[pressure.Build]
			return buildBytes > previousBytes
		},
	})
}

func (s *Service) runSweeper() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-s.stop:
			return
		case now := <-ticker.C:
			if err := s.sweepTexts(now.Add(-supersededTextRetention)); err != nil {
				s.config.OnFatalError(err)
			}
			s.requestRegisterDigests()
		}
	}
}

// Close waits for running requests and closes the store. The change log must be closed first.
func (s *Service) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	close(s.stop)
	s.storeUsers.Wait()
	return s.closeAll()
}

// GetStatus implements pb.DataServer.
func (s *Service) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	usage, err := diskspace.Measure(s.config.FS, s.config.Directory)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	response := &pb.GetStatusResponse{DiskBuildBytes: usage.GetBuildBytes(), CoreCount: uint32(pressure.GetCoreCount())}
	if response.StoreBytes = s.store.GetFileBytes(); s.config.GetDelay != nil {
		response.DelayMicroseconds = uint64(s.config.GetDelay().Microseconds())
	}
	for _, r := range s.getReplicas() {
		status := &pb.ReplicaStatus{PartitionId: uint32(r.id), RequestCount: r.load.requestCount.Load(), IsDiverged: r.isDiverged.Load()}
		status.AuditFailure, status.SearchNanoseconds = r.getLastAudit().failure, r.load.searchNanoseconds.Load()
		response.Replicas = append(response.Replicas, status)
		// During a split, the catalog's sizes are not those of the range.
		if pending, current := r.pendingSplit.Load(), r.state.Load(); current != nil && pending == nil && r.pendingSplit.Load() == nil {
			size := current.catalog.GetSize()
			status.Range, status.Clock, status.ConfigurationRevision = current.keys.Encode(), uint64(current.clock), current.configuration.Revision
			status.DocumentCount, status.TextBytes = uint64(size.DocumentCount), uint64(size.TextBytes)
			status.VacatingOrg = r.findVacatingOrg(current)
			status.LargestOrgBytes = uint64(current.catalog.MeasureLargestOrg())
			status.PayloadBytes = uint64(current.catalog.GetPayloadBytes())
			for _, g := range current.generations {
				progress := g.GetStatus()
				progress.Built = progress.Built && (g.GetSettings().Ready || s.findMissingTable(current, g) == "")
				status.Generations = append(status.Generations, progress)
			}
		}
	}
	return response, nil
}

// Package node runs a data node, and holds the operator's commands that address nodes directly.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
)

// rejoinDelay keeps a disk that corrupts everything from exhausting identities in a tight loop.
const rejoinDelay = 500 * time.Millisecond

// errIdentityRetired ends a member whose identity the cluster has replaced or removed.
var errIdentityRetired = errors.New("the cluster has retired this node's identity")

// errNodeDrained ends a member that the operator has emptied and retired.
var errNodeDrained = errors.New("the node is drained")

// Config describes a data node.
type Config struct {
	DataDirectory string
	// FS holds DataDirectory. It defaults to the operating system's filesystem.
	FS vfs.FS
	// MarkDirectory is volatile and outside DataDirectory. Empty means changelog's default.
	MarkDirectory string
	// LogRetentionBytes is the size above which the write-ahead log is truncated. 0 means
	// changelog's default.
	LogRetentionBytes int64
	// MinTableDocumentCount is that of replica.Config.
	MinTableDocumentCount int64
	// SnapshotBytesPerSecond limits what the node sends to new replicas. 0 means changelog's default.
	SnapshotBytesPerSecond int64
	// AuditInterval separates the periodic audits of a partition. 0 means replica.DefaultAuditInterval.
	AuditInterval time.Duration
	// BackupRoots contain every repository that the node may read or write.
	BackupRoots []repository.Location
	// Zone names the node's failure domain, or is empty.
	Zone string
	// Listen is a TCP address. Without a host, it is on loopback.
	Listen string
	// Advertise is the address at which others reach the node. It defaults to Listen.
	Advertise string
	// Join lists nodes from which to learn the cluster map. It may include this one.
	Join        []string
	Credentials *transport.Credentials
	Logger      *slog.Logger
	// Versions defaults to version.Current.
	Versions *version.Support
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// process holds what outlives a change of identity.
type process struct {
	Config
	directory     *dataDirectory
	pool          *transport.Pool
	watcher       *clustermap.Watcher
	dispatcher    *dispatch.Dispatcher
	countFailures grpc.UnaryServerInterceptor
	queryMetrics  *query.Metrics
	corruptions   corruptionHistory
}

// Run serves until ctx ends or the node is drained, and then returns nil. If the node's data is corrupt and unneeded,
// or its identity is retired or in use by a later copy, it moves the data aside and rejoins under a new identity.
// After other corruption, if it is fenced, or if a write that cannot wait finds the disk full, it recovers as from a crash.
func Run(ctx context.Context, config Config) (err error) {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	config.Versions = cmp.Or(config.Versions, version.Current)
	directory, err := openDataDirectory(fault.WrapFilesystem(cmp.Or(config.FS, vfs.Default)), config.DataDirectory, config.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.closeDirectory()) }()

	p := &process{Config: config, directory: directory, pool: transport.NewPool(config.Credentials), countFailures: newFailureCounter(config.Metrics),
		queryMetrics: query.NewMetrics(config.Metrics)}
	defer p.pool.Close()
	p.pool.MarkAsNode()
	p.pool.SetSupportedVersions(config.Versions.GetRange())
	p.watcher = clustermap.NewWatcher(p.pool, config.Join, config.Logger)
	p.dispatcher = dispatch.New(p.pool, p.watcher.GetMap)
	defer p.dispatcher.Close()
	if err := p.loadCluster(); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { p.watcher.Run(ctx) })
	for {
		err := p.runMember(ctx)
		if errors.Is(err, errNodeDrained) {
			config.Logger.Info("the node is drained and retired; delete its data directory to let it join again")
			return nil
		}
		if ctx.Err() != nil && isCorruption(err) {
			config.Logger.Error("stopping with damaged or unreadable data", "cause", err)
			return nil
		}
		if ctx.Err() != nil && errors.Is(err, errIdentityRetired) {
			return nil // The next start rejoins.
		}
		if ctx.Err() != nil {
			return err
		}
		if err := p.prepareNextMember(ctx, err); err != nil || !ctxtime.TrySleep(ctx, rejoinDelay) {
			return err
		}
	}
}

// prepareNextMember keeps or discards the data of a member that cause has ended. It returns an error if the node must stop.
func (p *process) prepareNextMember(ctx context.Context, cause error) error {
	switch {
	case isCorruption(cause):
		return p.handleCorruption(ctx, cause)
	case diskspace.IsFull(cause) || errors.Is(cause, changelog.ErrFenced):
		p.Logger.Error("reopening the data directory", "cause", cause)
		return nil
	case errors.Is(cause, errIdentityRetired) || errors.Is(cause, changelog.ErrDuplicate):
		return p.discardIdentity(cause)
	default:
		return cause
	}
}

func (p *process) discardIdentity(cause error) error {
	p.Logger.Error("rejoining under a new identity", "cause", cause)
	if p.corruptions = (corruptionHistory{}); isCorruption(cause) {
		return p.directory.discardCorruptState(p.MarkDirectory)
	}
	return p.directory.discardState()
}

// loadCluster binds the process to the cluster of its data or its credentials, before it opens any connection.
func (p *process) loadCluster() error {
	clusterID, err := p.directory.loadClusterID()
	if err == nil {
		err = p.pool.BindCluster(clusterID)
	}
	if err != nil {
		return err
	}
	stored, err := p.directory.loadMap()
	if err != nil {
		return err
	}
	if stored != nil {
		if err := p.watcher.OfferMap(stored); err != nil {
			return fmt.Errorf("load %s in %s: %w", mapFileName, p.directory.root, err)
		}
	}
	if clusterID := p.pool.GetClusterID(); clusterID != 0 {
		return p.Credentials.CheckClusterID(clusterID)
	}
	// The watcher would do this too, but possibly after the node has accepted the first map of another cluster.
	if err := p.pool.BindFromCredentials(); !errors.Is(err, transport.ErrNoClusterID) {
		return err
	}
	return nil
}

// openListener binds the listen address, and fixes it and the advertised one for later identities.
func (p *process) openListener() (net.Listener, error) {
	listener, err := transport.Listen(p.Listen)
	if err != nil {
		return nil, err
	}
	bound := listener.Addr().(*net.TCPAddr)
	if p.Advertise == "" {
		if bound.IP.IsUnspecified() {
			return nil, errors.Join(fmt.Errorf("listen address %q names no host, so an advertised address is required", p.Listen), listener.Close())
		}
		p.Advertise = bound.String()
		// A host name is kept, since its address can change.
		if host, _, _ := net.SplitHostPort(p.Listen); host != "" {
			p.Advertise = net.JoinHostPort(host, fmt.Sprint(bound.Port))
		}
	}
	p.Listen = bound.String()
	return listener, nil
}

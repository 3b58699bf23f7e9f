package control

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

const (
	leadershipPollInterval = 20 * time.Millisecond
	// membershipPollInterval applies on the many nodes outside the control group.
	membershipPollInterval = time.Second
)

// Log is the node's replica of the control group. *changelog.Group implements it.
type Log interface {
	Propose(ctx context.Context, data []byte, class changelog.Class) (any, error)
	WaitForReadBarrier(ctx context.Context) error
	GetStatus() changelog.GroupStatus
}

// Config connects a Service to its node.
type Config struct {
	// GetLog returns nil while the node is not a member of the control group.
	GetLog func() Log
	// State is what the log applies to. It publishes to Watcher.
	State      *StateMachine
	Watcher    *clustermap.Watcher
	Pool       *transport.Pool
	Dispatcher *dispatch.Dispatcher
	Logger     *slog.Logger
	// Repositories opens the backups that this node may use.
	Repositories *repository.Opener
}

// Service implements pb.ControlServer. It refuses every call unless the node leads the control group.
type Service struct {
	pb.UnimplementedControlServer
	config Config
	// current is the controller of the term that this node leads, or nil.
	current atomic.Pointer[controller]
	// cutovers maps each *cutover that has not committed, the request of each running verification, and each announcement to the name of its generation.
	cutovers sync.Map
}

// NewService returns a Service that serves while Run does.
func NewService(config Config) *Service { return &Service{config: config} }

// Run runs a controller for each term in which the node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		_, mapChanged := s.config.Watcher.SubscribeToMap()
		interval := leadershipPollInterval
		if log := s.config.GetLog(); log == nil {
			// The first map is about to create the group, and `init` is waiting for its leader.
			if current := s.config.Watcher.GetMap(); current == nil || current.Version > FirstMapVersion {
				interval = membershipPollInterval
			}
		} else if status := log.GetStatus(); status.IsLeader {
			s.leadTerm(ctx, log, status.Term)
		}
		select {
		case <-time.After(interval):
		case <-mapChanged:
		case <-ctx.Done():
		}
	}
}

// leadTerm returns once the term has ended and its controller has stopped.
func (s *Service) leadTerm(ctx context.Context, log Log, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()

	c := newController(ctx, s.config, log, term)
	tasks.Go(func() {
		defer cancel()
		for c.isLeader() && ctxtime.TrySleep(ctx, leadershipPollInterval) {
		}
	})
	first, err := c.commitFirstMap(ctx)
	if err != nil {
		s.config.Logger.Debug("the controller did not start", "term", term, "error", err)
		return
	}
	s.config.Logger.Info("leading the control group", "term", term, "map_version", first.Version)
	tasks.Go(func() { c.runDelivery(ctx) })
	tasks.Go(func() { c.runPlacement(ctx) })
	tasks.Go(func() { c.runSplits(ctx) })
	tasks.Go(func() { c.runDeliveryRecorder(ctx) })
	tasks.Go(func() { c.runReadiness(ctx) })
	c.backups = newBackupCoordinator(c)
	tasks.Go(func() { c.backups.Restores.Run(ctx) })
	tasks.Go(c.backups.Run)
	s.current.Store(c)
	<-ctx.Done()
	s.current.Store(nil)
}

// runOnLeader runs one request, with a context that also ends with the term.
func runOnLeader[Reply any](ctx context.Context, s *Service, handle func(context.Context, *controller) (Reply, error)) (Reply, error) {
	c := s.current.Load()
	if c == nil {
		refusal := apierror.New(apierror.NotLeader, "this node does not lead the control group")
		if log := s.config.GetLog(); log != nil {
			refusal.LeaderNodeID = uint64(log.GetStatus().Leader)
		}
		var none Reply
		return none, refusal
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.termContext, cancel)()
	reply, err := handle(ctx, c)
	if err != nil {
		return reply, apierror.Convert(err)
	}
	return reply, nil
}

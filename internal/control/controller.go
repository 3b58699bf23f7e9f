package control

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/changelog"
	"github.com/genswitch/genswitch/internal/clustermap"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	// consensusTimeout bounds one read barrier or proposal of the control group.
	consensusTimeout = 3 * time.Second
	retryDelay       = 100 * time.Millisecond
)

// controller is the volatile state of one term's leader.
type controller struct {
	Config
	log  Log
	term uint64
	// termContext ends soon after the term.
	termContext context.Context
	// gateSlot admits one gate at a time.
	gateSlot chan struct{}
	// acknowledged signals a change of acknowledgedRevisions.
	acknowledged chan struct{}

	// mutex protects the fields below.
	mutex sync.Mutex
	// acknowledgedRevisions holds the configuration revision that each partition confirmed in this term.
	acknowledgedRevisions map[uint32]uint64
	// buildStarts holds the first observation of each running build, by generation ID.
	buildStarts map[uint64]progressSample
}

func newController(ctx context.Context, config Config, log Log, term uint64) *controller {
	return &controller{
		Config: config, log: log, term: term, termContext: ctx,
		gateSlot: make(chan struct{}, 1), acknowledged: make(chan struct{}, 1),
		acknowledgedRevisions: map[uint32]uint64{}, buildStarts: map[uint64]progressSample{},
	}
}

func (c *controller) isLeader() bool {
	status := c.log.GetStatus()
	return status.IsLeader && status.Term == c.term
}

// readMap is a linearizable read. The result is nil only before commitFirstMap.
func (c *controller) readMap(ctx context.Context) (*pb.ClusterMap, error) {
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	if err := c.log.WaitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	return c.State.getMap(), nil
}

// commitFirstMap commits the map from `init` if the group has none yet, and returns the current one.
func (c *controller) commitFirstMap(ctx context.Context) (*pb.ClusterMap, error) {
	if current, err := c.readMap(ctx); err != nil || current != nil {
		return current, err
	}
	first, err := c.Watcher.WaitForMap(ctx, 0)
	if err != nil {
		return nil, err
	}
	if _, err := c.swapMap(ctx, 0, first.Encoded); err != nil {
		return nil, err
	}
	return c.State.getMap(), nil
}

// updateMap commits the changes that modify makes to a copy of the current map, and returns the
// resulting map. The copy already has the next version. If modify changes the configuration, its
// revision is advanced. modify runs again whenever another update wins the race.
func (c *controller) updateMap(ctx context.Context, modify func(next *pb.ClusterMap) error) (*pb.ClusterMap, error) {
	for {
		current, err := c.readMap(ctx)
		if err != nil {
			return nil, err
		}
		next := current.CloneVT()
		next.Version++
		unmodified := next.CloneVT()
		if err := modify(next); err != nil {
			return nil, err
		}
		if next.EqualVT(unmodified) {
			return current, nil
		}
		if !next.Configuration.EqualVT(current.Configuration) {
			next.Configuration.Revision++
		}
		if swapped, err := c.swapMap(ctx, current.Version, next); err != nil || swapped {
			return next, err
		}
	}
}

// swapMap reports whether next replaced the map of expectedVersion.
func (c *controller) swapMap(ctx context.Context, expectedVersion uint64, next *pb.ClusterMap) (bool, error) {
	// An invalid map would stop every replica that applies it.
	if _, err := clustermap.Decode(next); err != nil {
		return false, err
	}
	data, err := (&pb.ControlCommand{ExpectedVersion: expectedVersion, Map: next}).MarshalVT()
	if err != nil {
		return false, err
	}
	if !c.isLeader() {
		return false, apierror.New(apierror.NotLeader, "term %d of the control group has ended", c.term)
	}
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	result, err := c.log.Propose(ctx, data, changelog.ClassUrgent)
	return result == true, err
}

// waitForMap returns the first committed map that satisfies condition.
func (c *controller) waitForMap(ctx context.Context, condition func(*pb.ClusterMap) bool) (*clustermap.Map, error) {
	for version := uint64(0); ; {
		current, err := c.Watcher.WaitForMap(ctx, version)
		if err != nil || condition(current.Encoded) {
			return current, err
		}
		version = current.Version
	}
}

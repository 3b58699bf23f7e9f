package control

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/control/backup"
)

const (
	// consensusTimeout bounds one read barrier or proposal of the control group.
	consensusTimeout = 3 * time.Second
	retryDelay       = 100 * time.Millisecond
	// surveyScaleReplicaCount replicas double the interval between surveys.
	surveyScaleReplicaCount = 4000
)

// controller is the volatile state of one term's leader.
type controller struct {
	Config
	log  Log
	term uint64
	// branchID marks the maps of this term, whose number can repeat after a restore of the disks.
	branchID uint64
	// startTime is when the term began.
	startTime time.Time
	// termContext ends soon after the term.
	termContext context.Context
	// backups also drives the restores.
	backups *backup.Coordinator
	// gateSlot admits one gate at a time.
	gateSlot chan struct{}
	// orgSplitCount is the number of running SplitOrg requests.
	orgSplitCount atomic.Int32
	// updateSlot admits one update of the map at a time. Racing updates would repeat each other's work.
	updateSlot chan struct{}
	// acknowledged signals a change of acknowledgements.
	acknowledged chan struct{}
	// cutoverResumeTime is when cutovers may start again, after a command has overtaken a rollback, or nil.
	cutoverResumeTime atomic.Pointer[time.Time]

	// mutex protects the fields below.
	mutex sync.Mutex
	// acknowledgements holds what each partition last confirmed in this term.
	acknowledgements map[uint32]acknowledgement
	// deliveringPartitions have an append of a configuration in progress.
	deliveringPartitions map[uint32]bool
	// nextSurvey is the survey that has yet to start, or nil. lastSurveyTime is when the previous one started.
	nextSurvey     *sharedSurvey
	lastSurveyTime time.Time
	// buildStarts holds the first observation of each running build, by generation ID.
	buildStarts map[uint64]progressSample
}

func newController(ctx context.Context, config Config, log Log, term uint64) *controller {
	return &controller{
		Config: config, log: log, term: term, branchID: rand.Uint64(), startTime: time.Now(), termContext: ctx,
		gateSlot: make(chan struct{}, 1), updateSlot: make(chan struct{}, 1), acknowledged: make(chan struct{}, 1),
		acknowledgements: map[uint32]acknowledgement{}, deliveringPartitions: map[uint32]bool{}, buildStarts: map[uint64]progressSample{},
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
// It first finalizes a cluster of version 1, at which this binary does not run.
func (c *controller) commitFirstMap(ctx context.Context) (*pb.ClusterMap, error) {
	if current, err := c.readMap(ctx); err != nil {
		return nil, err
	} else if current == nil {
		first, err := c.Watcher.WaitForMap(ctx, 0)
		if err != nil {
			return nil, err
		}
		if _, err := c.swapMap(ctx, nil, first.Encoded); err != nil {
			return nil, err
		}
	}
	return c.updateMap(ctx, func(next *pb.ClusterMap) error {
		next.Configuration.ClusterVersion = uint32(version.GetVersion(next.Configuration))
		return nil
	})
}

// updateMap commits the changes that modify makes to a copy of the current map, and returns the
// resulting map. The copy already has the next version. If modify changes the configuration, its
// revision is advanced. modify runs again whenever another update wins the race.
func (c *controller) updateMap(ctx context.Context, modify func(next *pb.ClusterMap) error) (*pb.ClusterMap, error) {
	select {
	case c.updateSlot <- struct{}{}:
		defer func() { <-c.updateSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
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
		next.Configuration.ClusterVersion = max(next.Configuration.ClusterVersion, current.Configuration.ClusterVersion)
		if !next.Configuration.EqualVT(current.Configuration) {
			next.Configuration.Revision++
			access.RecordRevocations(next, current.Configuration)
		}
		clustermap.RecordBranch(next, current, c.branchID)
		if swapped, err := c.swapMap(ctx, current, next); err != nil || swapped {
			return next, err
		}
	}
}

// swapMap reports whether next replaced expected, which is nil for the first map.
func (c *controller) swapMap(ctx context.Context, expected, next *pb.ClusterMap) (bool, error) {
	// An invalid map would stop every replica that applies it.
	if _, err := clustermap.Decode(next); err != nil {
		return false, err
	}
	command := &pb.ControlCommand{Map: next}
	if expected != nil {
		if err := c.checkHistory(ctx, next); err != nil {
			return false, err
		}
		next.Nonce = rand.Uint64()
		command = &pb.ControlCommand{ExpectedVersion: expected.Version, Delta: clustermap.ComputeDelta(expected, next)}
	}
	data, err := command.MarshalVT()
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

// scaleInterval lengthens the interval between surveys with the size of the cluster, so that they take
// a bounded share of the controller's processor.
func scaleInterval(interval time.Duration, m *clustermap.Map) time.Duration {
	return interval + interval*time.Duration(len(m.Partitions)*int(m.Encoded.ReplicaCount))/surveyScaleReplicaCount
}

// waitForMap returns the first committed map that satisfies condition.
func (c *controller) waitForMap(ctx context.Context, condition func(*pb.ClusterMap) bool) (*clustermap.Map, error) {
	for version := uint64(0); ; {
		current, err := c.Watcher.WaitForMap(ctx, version)
		if err != nil || !c.isFromOtherHistory(current) && condition(current.Encoded) {
			return current, err
		}
		version = current.Version
	}
}

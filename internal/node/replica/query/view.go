package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/restore"
)

const (
	// MaxFreshnessWait is how long a call waits for the indexer before it answers stale.
	MaxFreshnessWait = 60 * time.Millisecond
	// splitFreshnessWait is how long after a split calls wait for it instead.
	splitFreshnessWait = time.Second
)

// Source holds the partition replicas of a node.
type Source interface {
	// ReadReplicas calls read with a replica for each of reads, which has applied MinTimestamp if that is not 0, and otherwise
	// has passed a read barrier or set its timings' Reader. The store stays open until read returns. It records its waits in timings, which is parallel to reads.
	ReadReplicas(ctx context.Context, reads []*pb.PartitionRead, timings []*pb.PartitionTimings, read func([]Replica) error) error
}

// Replica is one partition on this node.
type Replica interface {
	// ReadState calls read with the current state, and again if a split overlapped that call.
	ReadState(read func(State) error) error
	// AddDependency declares that a successful call depends on no write to its organization after the greatest timestamp, and starts
	// their confirmation. Without any, all applied records are confirmed before the reply. It may be called concurrently.
	AddDependency(timestamp keyspace.Timestamp)
	// FindConfirmedTimestamp returns a position up to which all writes are confirmed. clock is that of any State.
	FindConfirmedTimestamp(clock keyspace.Timestamp) keyspace.Timestamp
	// ListMembershipChanges returns those of org, which must be split, after a position. It returns nil if they are unknown or over maxCount.
	ListMembershipChanges(org string, after keyspace.Timestamp, maxCount int) *pb.MembershipList
	// RecordSearch counts a search toward the partition's load.
	RecordSearch(org string)
}

// State is a partition after one record of its log. Documents goes on changing.
type State struct {
	Keys          keyspace.Range
	Clock         keyspace.Timestamp
	Configuration *pb.Configuration
	Generations   composite.Generations
	Documents     *catalog.Catalog
	// HistoryID is that of pb.PartitionStatistics.
	HistoryID uint64
	// SplitTime is when this process applied the last split from or of the partition.
	SplitTime    time.Time
	ClosedScopes *restore.ClosedScopes
}

func (s *State) checkKey(key keyspace.Key) error {
	if !s.Keys.Contains(key) {
		return apierror.New(apierror.WrongRange, "key %s is outside the partition's range %s", key, s.Keys)
	}
	return nil
}

func (s *State) isHome(org string) bool { return s.Keys.Contains(keyspace.GetHomeKey(org)) }

// getKnownGeneration returns a generation that the home partition has named, possibly from a later configuration than this one.
func (s *State) getKnownGeneration(id uint64) (*composite.Generation, error) {
	g := s.Generations[generation.ID(id)]
	switch {
	case g == nil && id <= s.Configuration.LastGenerationId:
		return nil, apierror.New(apierror.GenerationGone, "generation %d has been dropped", id)
	case g == nil:
		return nil, apierror.New(apierror.ReplicaNotReady, "the partition does not know generation %d yet", id)
	}
	return g, nil
}

// getGeneration is getKnownGeneration for a generation whose index is to be searched.
func (s *State) getGeneration(org string, id uint64) (*composite.Generation, error) {
	g, err := s.getKnownGeneration(id)
	if err == nil && !g.GetSettings().Ready && (g.GetSettings().Paused || s.isHome(org)) {
		return nil, apierror.New(apierror.GenerationNotReady, "generation %q is not ready", g.GetSettings().Name)
	}
	return g, err
}

// selectGeneration returns the generation that answers request, or nil if that would be guessedID and is not served.
func (s *State) selectGeneration(request *pb.SearchRequest, guessedID uint64) (*composite.Generation, error) {
	switch {
	case !s.Keys.Overlaps(keyspace.GetOrgRange(request.Org)):
		return nil, apierror.New(apierror.WrongRange, "organization %q is outside the partition's range %s", request.Org, s.Keys)
	case request.GenerationId != 0:
		return s.getGeneration(request.Org, request.GenerationId)
	case !s.isHome(request.Org):
		g, _ := s.getGeneration(request.Org, guessedID)
		return g, nil
	case request.GenerationName == "":
		return s.Generations[generation.ID(rollout.GetGenerationID(s.Configuration.Route, request.Org))], nil
	}
	for _, description := range s.Configuration.Generations {
		if description.Name == request.GenerationName && description.Ready {
			return s.Generations[generation.ID(description.Id)], nil
		}
	}
	return nil, apierror.New(apierror.GenerationNotReady, "no ready or active generation is named %q", request.GenerationName)
}

// view is an organization in one partition and generation. View reflects the log at least up to Clock. It has the
// range Keys, unless a split followed the read token, and then the router refuses the answer for stating that range.
type view struct {
	State
	generation.View
	replica Replica
	// generation is nil, and View is unset, after a wrong guess.
	generation  *composite.Generation
	recencyTime int64
	// confirmedTimestamp is a result of Replica.FindConfirmedTimestamp.
	confirmedTimestamp keyspace.Timestamp
	// attributes is nil unless worker.limitAttributeNames has set it.
	attributes *readableAttributes
}

// pinViews sets c.views. It holds no slot, because it may wait for the indexer.
func (c *call) pinViews(guessedID uint64) error {
	// A router of the previous release sends version 1 for an earlier cursor, or before its cluster's finalization. 0 is unset.
	if c.request.QueryVersion == 1 {
		return apierror.New(apierror.ReplicaNotReady, "query version is 1, expected at least %d: start again at the first page", version.Min)
	}
	c.views = make([]view, len(c.replicas))
	start := time.Now()
	defer func() { c.config.Metrics.index.Observe(time.Since(start).Seconds()) }()
	for i, replica := range c.replicas {
		v, org, partitionStart := &c.views[i], c.request.Org, time.Now()
		replica.RecordSearch(org)
		v.replica, v.recencyTime = replica, getRecencyTime(start)
		var appliedClock keyspace.Timestamp
		err := replica.ReadState(func(current State) (err error) {
			v.release()
			v.State, appliedClock = current, current.Clock
			if err := current.ClosedScopes.CheckOrg(org); err != nil {
				return err
			}
			// Only the home partition names a generation by its ID, and without a token the replica has passed a read barrier.
			if id := c.request.GenerationId; id > current.Configuration.GetLastGenerationId() && c.reads[i].MinTimestamp == 0 &&
				current.isHome(org) && current.Generations[generation.ID(id)] == nil {
				return apierror.New(apierror.GenerationGone, "generation %d was lost in a restore or recovery: start again at the first page", id)
			}
			if v.generation, err = current.selectGeneration(c.request, guessedID); v.generation == nil {
				return err
			}
			maxWait := max(MaxFreshnessWait-time.Since(start), splitFreshnessWait-time.Since(v.SplitTime))
			token := keyspace.Timestamp(c.reads[i].MinTimestamp)
			v.View, err = v.generation.GetIndex(org).PinViewFrom(c.ctx, org, token, current.Clock, maxWait)
			v.Clock = cmp.Or(token, current.Clock)
			if fault.IsInjected(fault.ScoreIndexedView) && token != 0 {
				v.View = v.generation.GetIndex(org).RewindView(org, v.View)
			}
			return err
		})
		c.timings[i].Index = int64(time.Since(partitionStart))
		if errors.Is(err, generation.ErrCatchingUp) && c.request.GenerationId == 0 && !v.isHome(org) {
			v.generation = nil
		} else if errors.Is(err, generation.ErrCatchingUp) {
			name, id := v.generation.GetSettings().Name, c.reads[i].PartitionId
			return apierror.New(apierror.ReplicaNotReady, "generation %q is catching up on this replica of partition %d", name, id)
		} else if err != nil {
			return err
		}
		if v.confirmedTimestamp = replica.FindConfirmedTimestamp(appliedClock); v.generation != nil && !c.tracksWrites {
			v.dependOnAllWrites()
		}
	}
	return nil
}

// dependOnAllWrites adds the dependency on the whole of v. An organization without a revision may have left the catalog.
func (v *view) dependOnAllWrites() {
	v.replica.AddDependency(cmp.Or(v.Catalog.Revision, math.MaxUint64))
}

func (v *view) release() {
	v.Release()
	v.View = generation.View{}
}

func (c *call) releaseViews() {
	for i := range c.views {
		c.views[i].release()
	}
}

// reportIndexError has a corrupt segment indexed again, and then returns an error that sends the router to another replica.
func (v *view) reportIndexError(orgName string, err error) error {
	if _, isCorrupt := errors.AsType[*segment.CorruptionError](err); !isCorrupt {
		return err
	}
	// A split may have moved the organization away.
	if org := v.Documents.GetOrg(orgName); org != nil {
		v.generation.GetIndex(orgName).ReportIndexError(org, err)
	}
	return apierror.New(apierror.ReplicaNotReady, "the replica is rebuilding a corrupt segment")
}

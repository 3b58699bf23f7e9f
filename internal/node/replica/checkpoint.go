package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// An unclaimed checkpoint pins old store data, so it expires.
	checkpointLifetime = 30 * time.Second
	maxCheckpointCount = 8
)

// checkpoint is the store and the catalog at one verification record.
type checkpoint struct {
	id       uint64
	state    *state
	snapshot *store.Snapshot
	views    map[string]*catalog.View
	// previousSummary is from before the record, or nil.
	previousSummary *storeSummary
	// referenceCount is guarded by the mutex of the checkpointSet.
	referenceCount int
}

func (r *replica) captureCheckpoint(id uint64, current *state) *checkpoint {
	captured := &checkpoint{id: id, state: current, snapshot: r.registry.store.NewSnapshot(r.id), views: map[string]*catalog.View{}}
	captured.previousSummary = r.summary.Load()
	for _, org := range current.catalog.GetOrgs() {
		captured.views[org.Name] = org.GetView()
	}
	return captured
}

// checkpointSet holds the recent checkpoints of a replica, each with its expiry timer.
type checkpointSet struct {
	mutex       sync.Mutex
	checkpoints map[*checkpoint]*time.Timer
}

func (s *checkpointSet) addCheckpoint(added *checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkpoints == nil {
		s.checkpoints = map[*checkpoint]*time.Timer{}
	}
	if len(s.checkpoints) == maxCheckpointCount {
		s.discardLocked(slices.MinFunc(slices.Collect(maps.Keys(s.checkpoints)), func(a, b *checkpoint) int {
			return cmp.Compare(a.state.clock, b.state.clock)
		}))
	}
	added.referenceCount = 1
	s.checkpoints[added] = time.AfterFunc(checkpointLifetime, func() { s.discardCheckpoint(added) })
}

func (s *checkpointSet) discardCheckpoint(discarded *checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardLocked(discarded)
}

// acquireCheckpoint returns nil if there is no such checkpoint. A retried append can leave two
// records with one ID, so the timestamp is needed as well.
func (s *checkpointSet) acquireCheckpoint(id uint64, timestamp keyspace.Timestamp) *checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for candidate := range s.checkpoints {
		if candidate.id == id && candidate.state.clock == timestamp {
			candidate.referenceCount++
			return candidate
		}
	}
	return nil
}

func (s *checkpointSet) releaseCheckpoint(released *checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released.dropReference()
}

func (s *checkpointSet) discardAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for discarded := range s.checkpoints {
		s.discardLocked(discarded)
	}
}

func (s *checkpointSet) discardLocked(discarded *checkpoint) {
	if timer, found := s.checkpoints[discarded]; found {
		timer.Stop()
		delete(s.checkpoints, discarded)
		discarded.dropReference()
	}
}

func (c *checkpoint) dropReference() {
	if c.referenceCount--; c.referenceCount == 0 {
		_ = c.snapshot.Close() // Closing a Pebble snapshot cannot fail.
	}
}

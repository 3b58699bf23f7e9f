package replica

import (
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
	expiryTime      time.Time
}

func (r *replica) captureCheckpoint(id uint64, current *state) *checkpoint {
	captured := &checkpoint{id: id, state: current, snapshot: r.registry.store.NewSnapshot(r.id), views: map[string]*catalog.View{}}
	captured.previousSummary, captured.expiryTime = r.summary.Load(), time.Now().Add(checkpointLifetime)
	for _, org := range current.catalog.GetOrgs() {
		captured.views[org.Name] = org.GetView()
	}
	return captured
}

// checkpointSet holds the checkpoints of a replica that no audit has taken yet.
type checkpointSet struct {
	mutex sync.Mutex
	// checkpoints is in log order.
	checkpoints []*checkpoint
}

func (s *checkpointSet) addCheckpoint(added *checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkpoints = append(s.checkpoints, added); len(s.checkpoints) > maxCheckpointCount {
		s.checkpoints[0].closeSnapshot()
		s.checkpoints = slices.Delete(s.checkpoints, 0, 1)
	}
}

// takeCheckpoint returns nil if there is no such checkpoint. Otherwise the caller must call closeSnapshot. A retried append can
// leave two records with one ID, so the timestamp is needed as well.
func (s *checkpointSet) takeCheckpoint(id uint64, timestamp keyspace.Timestamp) *checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.checkpoints, func(candidate *checkpoint) bool { return candidate.id == id && candidate.state.clock == timestamp })
	if index < 0 {
		return nil
	}
	taken := s.checkpoints[index]
	s.checkpoints = slices.Delete(s.checkpoints, index, index+1)
	return taken
}

func (s *checkpointSet) discardExpired(now time.Time) {
	s.discardCheckpoints(func(kept *checkpoint) bool { return now.After(kept.expiryTime) || kept.snapshot.IsInterrupted() })
}

func (s *checkpointSet) discardAll() {
	s.discardCheckpoints(func(*checkpoint) bool { return true })
}

func (s *checkpointSet) discardCheckpoints(isDiscarded func(*checkpoint) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkpoints = slices.DeleteFunc(s.checkpoints, func(kept *checkpoint) bool {
		if !isDiscarded(kept) {
			return false
		}
		kept.closeSnapshot()
		return true
	})
}

func (c *checkpoint) closeSnapshot() {
	_ = c.snapshot.Close() // Closing a Pebble snapshot cannot fail.
}

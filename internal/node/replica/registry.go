package replica

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// registry is the part of a node's data plane below the change log: the state machines, and the store and indexer
// that they share. It serves no request.
//
// The lock order is a replica's applyMutex, rangeMutex, mutex. A split also locks the applyMutex of the child, before anything
// else can reach it.
type registry struct {
	config  Config
	store   *store.Store
	indexer *generation.Indexer
	// removals retries the deletion of generations. A retry takes an applyMutex.
	removals removal.Retrier

	// rangeMutex is held while a replica is added or removed, or a range changes its owner.
	rangeMutex sync.Mutex
	// mutex guards replicas and isClosed.
	mutex    sync.RWMutex
	replicas map[keyspace.PartitionID]*replica
	isClosed bool
}

// OpenStateMachine loads the replica of a partition.
func (s *registry) OpenStateMachine(group changelog.GroupID) (changelog.StateMachine, error) {
	s.rangeMutex.Lock()
	defer s.rangeMutex.Unlock()
	r := s.getReplica(keyspace.PartitionID(group))
	if r == nil {
		r = &replica{registry: s, id: keyspace.PartitionID(group)}
		if err := r.loadState(); err != nil {
			return nil, err
		}
		s.addReplica(r)
	}
	r.isOpen = true
	return r, nil
}

// PreloadStateMachines loads partitions in parallel, for OpenStateMachine to return. It must precede
// every other use of the replicas, and ignores the control group.
func (s *registry) PreloadStateMachines(groups []changelog.GroupID) error {
	var loads errgroup.Group
	// Loading also waits for the disk, and one large partition must not start last.
	loads.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, group := range groups {
		if group == changelog.ControlGroupID {
			continue
		}
		loads.Go(func() error {
			r := &replica{registry: s, id: keyspace.PartitionID(group)}
			if err := r.loadState(); err != nil {
				return err
			}
			s.rangeMutex.Lock()
			defer s.rangeMutex.Unlock()
			s.addReplica(r)
			return nil
		})
	}
	return loads.Wait()
}

// ListStoredGroups returns the partitions that have data in the store, whether or not they are open.
func (s *registry) ListStoredGroups() (groups []changelog.GroupID, _ error) {
	err := s.store.ScanPartitions(func(id keyspace.PartitionID, _ *pb.StoredPartition) error {
		groups = append(groups, changelog.GroupID(id))
		return nil
	})
	return groups, err
}

// DeleteOrphanedFiles deletes what a crash leaves: the segment files of a split's child without a replica, and the staged files of
// snapshots that were not accepted. The change log must have opened its state machines, and must not have received a snapshot.
func (s *registry) DeleteOrphanedFiles() error {
	s.rangeMutex.Lock()
	defer s.rangeMutex.Unlock()
	s.store.DiscardStagedFiles()
	return s.indexer.DeletePartitions(func(id keyspace.PartitionID) bool { return s.getReplica(id) == nil })
}

func (s *registry) getReplica(id keyspace.PartitionID) *replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[id]
}

func (s *registry) getReplicas() []*replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.replicas))
}

// mayMissErasure is false if a local replica will request a scrub when the organization of operation is erased.
func (s *registry) mayMissErasure(operation *pb.Operation) bool {
	key := keyspace.GetOperationKey(operation)
	return s.store.IsErased(operation.Org, key) || !slices.ContainsFunc(s.getReplicas(), func(r *replica) bool {
		current := r.state.Load()
		return current != nil && current.keys.Contains(key)
	})
}

// setTextHints passes the new locations of texts, which are in key order, to their catalogs.
func (s *registry) setTextHints(texts []store.HintedText) {
	span := keyspace.Range{First: texts[0].Key.Key, Last: texts[len(texts)-1].Key.Key}
	for _, r := range s.getReplicas() {
		if current := r.state.Load(); current != nil && current.keys.Overlaps(span) {
			setHint := current.catalog.NewTextHintSetter()
			for _, text := range texts {
				if current.keys.Contains(text.Key.Key) {
					setHint(text)
				}
			}
		}
	}
}

// addReplica requires rangeMutex.
func (s *registry) addReplica(added *replica) {
	added.ownedRange = added.stored.Range
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[added.id] = added
}

func (s *registry) removeReplica(id keyspace.PartitionID) {
	s.rangeMutex.Lock()
	defer s.rangeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.replicas, id)
}

func (s *registry) hasUnopenedState(id keyspace.PartitionID) (bool, error) {
	s.rangeMutex.Lock()
	defer s.rangeMutex.Unlock()
	if r := s.getReplica(id); r != nil {
		return !r.isOpen, nil
	}
	_, configuration, err := s.store.GetPartition(id)
	return configuration != nil, err
}

// sweepTexts deletes the texts that were superseded before cutoff. Apply supersedes a text in the store
// before it does so in the catalog, and to an indexer, a missing text that the catalog lists is
// corruption. So the sweep waits for the records that are being applied.
func (s *registry) sweepTexts(cutoff time.Time) error {
	for _, r := range s.getReplicas() {
		// A replica without a state has no catalog, and its restore can take minutes.
		if r.state.Load() != nil {
			r.waitForApply()
		}
	}
	return s.store.SweepTexts(cutoff)
}

func (s *registry) closeAll() error {
	s.removals.StopRetries()
	for _, r := range s.getReplicas() {
		r.applyMutex.Lock()
		r.unloadState()
		r.applyMutex.Unlock()
	}
	s.indexer.Close()
	return s.store.Close()
}

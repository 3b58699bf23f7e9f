package replica

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// PreloadStateMachines loads partitions in parallel, for OpenStateMachine to return. It must precede
// every other use of the replicas, and ignores the control group.
func (s *Service) PreloadStateMachines(groups []changelog.GroupID) error {
	var loads errgroup.Group
	// Loading also waits for the disk, and one large partition must not start last.
	loads.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, group := range groups {
		if group == changelog.ControlGroupID {
			continue
		}
		loads.Go(func() error {
			r := &replica{service: s, id: keyspace.PartitionID(group)}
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

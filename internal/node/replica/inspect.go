package replica

import (
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// InspectPartitions describes the loaded replicas by partition ID, without a read barrier.
func (s *Service) InspectPartitions() map[uint32]*pb.InspectedPartition {
	partitions := map[uint32]*pb.InspectedPartition{}
	for _, r := range s.getReplicas() {
		if current := r.state.Load(); current != nil {
			partitions[uint32(r.id)] = &pb.InspectedPartition{
				Range: current.keys.Encode(), Splits: current.splits, ConfigurationRevision: current.configuration.Revision, Origin: current.configuration.Origin,
			}
		}
	}
	return partitions
}

// ListOrgNames returns the organizations in the local replica of a partition. It passes no read
// barrier, so it works without a majority or on a diverged replica, and can be out of date.
func (s *Service) ListOrgNames(partition uint32) (names []string, err error) {
	_, err = serveRequest(s.host, partition, func(r *replica, _ *changelog.Group) (*state, error) {
		r.waitForSplit()
		current := r.state.Load()
		if current == nil {
			return r.getState()
		}
		for _, org := range current.catalog.GetOrgs() {
			names = append(names, org.Name)
		}
		return current, nil
	})
	return names, err
}

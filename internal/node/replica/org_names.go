package replica

import "github.com/genswitch/genswitch/internal/node/changelog"

// ListOrgNames returns the organizations in the local replica of a partition. It passes no read
// barrier, so it works without a majority, and can be out of date.
func (s *Service) ListOrgNames(partition uint32) (names []string, err error) {
	_, err = serveRequest(s, partition, func(r *replica, _ *changelog.Group) (*state, error) {
		current, err := r.getState()
		if err != nil {
			return nil, err
		}
		for _, org := range current.catalog.GetOrgs() {
			names = append(names, org.Name)
		}
		return current, nil
	})
	return names, err
}

package build

import (
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ClaimUnit gives a unit to the first node that asks, and again if its builder has failed.
func (s *Scan) ClaimUnit(request *pb.ClaimUnitRequest) *pb.ClaimUnitResponse {
	s.IsInUse.Store(true)
	return &pb.ClaimUnitResponse{BuilderNodeId: uint64(s.decideClaim(request))}
}

func (s *Scan) decideClaim(request *pb.ClaimUnitRequest) NodeID {
	id := decodeUnitID(request.Unit)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.builders[id]; current == 0 || current == NodeID(request.FailedNodeId) {
		s.builders[id] = NodeID(request.NodeId)
	}
	return s.builders[id]
}

// ListUnits returns the units that this replica offers.
func (s *Scan) ListUnits() *pb.ListUnitsResponse {
	s.IsInUse.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pb.ListUnitsResponse{}
	for id := range s.units {
		response.Units = append(response.Units, id.encode())
	}
	return response
}

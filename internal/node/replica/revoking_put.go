package replica

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// After maxComparedACLBytes of stored ACLs, every higher version in a request counts as revoking.
const maxComparedACLBytes = 4 << 20

// FindRevokingPuts implements pb.DataServer.
func (s *Service) FindRevokingPuts(ctx context.Context, request *pb.FindRevokingPutsRequest) (*pb.FindRevokingPutsResponse, error) {
	if request.FindsNonGranting {
		return serveRead(ctx, s, request.PartitionId, func(_ *replica, current *state) (*pb.FindRevokingPutsResponse, error) {
			return s.findNonGrantingACLs(current, request.Puts), nil
		})
	}
	return serveRequest(s, request.PartitionId, func(*replica, *changelog.Group) (*pb.FindRevokingPutsResponse, error) {
		indexes, err := s.findRevokingPuts(request.Puts)
		return &pb.FindRevokingPutsResponse{Indexes: indexes}, err
	})
}

func (s *Service) findRevokingPuts(puts []*pb.Operation) (indexes []uint32, err error) {
	comparedBytes := 0
	for index, put := range puts {
		document, err := s.store.GetDocument(put.Org, put.Id)
		if err != nil {
			return nil, err
		}
		if !document.IsLive() || document.Acl == nil || put.Acl.GetVersion() <= document.Acl.Version {
			continue
		}
		if comparedBytes += document.GetACLBytes(); comparedBytes <= maxComparedACLBytes {
			// The read fails if the ACL has just been replaced.
			if current, err := s.store.ReadACL(document); err == nil && isSubset(current.Allow, put.Acl.Allow) && isSubset(put.Acl.Deny, current.Deny) {
				continue
			}
		}
		indexes = append(indexes, uint32(index))
	}
	return indexes, nil
}

// findNonGrantingACLs omits the writes that it cannot compare. It ends with the one that exceeds maxComparedACLBytes.
func (s *Service) findNonGrantingACLs(current *state, writes []*pb.Operation) *pb.FindRevokingPutsResponse {
	response, comparedBytes := &pb.FindRevokingPutsResponse{}, 0
	for index, write := range writes {
		if comparedBytes > maxComparedACLBytes {
			response.RemainingCount = uint32(len(writes) - index)
			break
		}
		document, err := s.store.GetDocument(write.Org, write.Id)
		if err != nil || current.checkKey(document.Key) != nil || document.Acl == nil {
			continue
		}
		comparedBytes += document.GetACLBytes()
		acl, err := s.store.ReadACL(document)
		if err == nil && (slices.Contains(acl.Allow, "everyone") || isSubset(write.Acl.GetAllow(), acl.Allow)) && isSubset(acl.Deny, write.Acl.GetDeny()) {
			response.Indexes = append(response.Indexes, uint32(index))
		}
	}
	return response
}

func isSubset(subset, sortedSet []string) bool {
	return !slices.ContainsFunc(subset, func(element string) bool {
		_, found := slices.BinarySearch(sortedSet, element)
		return !found
	})
}

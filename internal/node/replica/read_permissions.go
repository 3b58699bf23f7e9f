package replica

import (
	"cmp"
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// GetACL implements pb.DataServer.
func (s *readService) GetACL(ctx context.Context, request *pb.GetACLRequest) (*pb.GetACLResponse, error) {
	return serveStoreRead(ctx, s.host, request.PartitionId, request.Org, keyspace.GetDocumentKey(request.Org, request.Id), func() (*pb.GetACLResponse, error) {
		document, err := s.store.GetDocument(request.Org, request.Id)
		if err := cmp.Or(err, s.reserveReply(ctx, request.Org, document.GetACLBytes())); err != nil {
			return nil, err
		}
		if document.IsACLClosed() {
			return &pb.GetACLResponse{}, nil
		}
		acl, err := s.store.ReadACL(document)
		return &pb.GetACLResponse{Acl: acl}, err
	})
}

// ListMembers implements pb.DataServer.
func (s *readService) ListMembers(ctx context.Context, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	return serveStoreRead(ctx, s.host, request.PartitionId, request.Org, keyspace.GetHomeKey(request.Org), func() (*pb.ListMembersResponse, error) {
		response, err := s.store.ListMembers(request)
		return response, cmp.Or(err, s.reserveReply(ctx, request.Org, response.SizeVT()))
	})
}

// serveStoreRead is serveRead for a read of the store at key that does not block apply. It fails if a snapshot
// or a removal has begun to replace the partition meanwhile.
func serveStoreRead[Response any](
	ctx context.Context, s *host, partition uint32, org string, key keyspace.Key, read func() (*Response, error),
) (*Response, error) {
	return serveOrgRead(ctx, s, partition, org, func(r *replica, current *state) (*Response, error) {
		if err := current.checkKey(key); err != nil {
			return nil, err
		}
		response, err := read()
		if latest := r.state.Load(); latest == nil || latest.catalog != current.catalog {
			return nil, apierror.New(apierror.ReplicaNotReady, "partition %d is being replaced on this node", r.id)
		}
		return response, err
	})
}

package replica

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// GetDocument implements pb.DataServer.
func (s *Service) GetDocument(ctx context.Context, request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
	return serveRead(ctx, s, request.PartitionId, func(r *replica, _ *state) (*pb.GetDocumentResponse, error) {
		document, isVisible, err := r.readDocument(request)
		if err != nil || !document.IsLive() {
			return &pb.GetDocumentResponse{}, err
		}
		response := &pb.GetDocumentResponse{WriteTimestamp: uint64(document.GetLastTimestamp())}
		if isVisible {
			response.Document, err = s.store.BuildPut(document)
			response.Document.Version, response.Document.Content.Attributes = document.GetVisibleVersion(), document.GetVisibleAttributes()
		}
		return response, err
	})
}

// readDocument reads the registers and the user's permissions at the same record.
func (r *replica) readDocument(request *pb.GetDocumentRequest) (document store.Document, isVisible bool, err error) {
	r.applyMutex.RLock()
	defer r.applyMutex.RUnlock()
	current, err := r.getState()
	if err != nil {
		return document, false, err
	}
	if err := current.checkKey(keyspace.GetDocumentKey(request.Org, request.Id)); err != nil {
		return document, false, err
	}
	if document, err = r.registry.store.GetDocument(request.Org, request.Id); err != nil || !document.IsLive() {
		return document, false, err
	}
	if request.User == "" && request.Principals == nil {
		return document, true, nil
	}
	org := current.catalog.GetOrg(request.Org)
	view := org.GetView()
	subject, err := current.resolveSubject(view, request.Org, request.User, request.Principals)
	if err != nil {
		return document, false, err
	}
	ordinal, _, found := org.FindDocument(document.Key.DocumentHash, keyspace.Timestamp(document.TextTimestamp))
	entry := view.GetDocument(ordinal)
	return document, found && subject.CanRead(&entry), nil
}

// resolveSubject uses principals if they are given. Otherwise this must be the home partition.
func (s *state) resolveSubject(view *catalog.View, org, user string, principals *pb.Principals) (*catalog.Subject, error) {
	if principals != nil {
		return view.NewSubject(principals.Names), nil
	}
	if err := s.checkKey(keyspace.GetHomeKey(org)); err != nil {
		return nil, err
	}
	return view.ResolveUser(user), nil
}

// ResolveUser implements pb.DataServer.
func (s *Service) ResolveUser(ctx context.Context, request *pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
	return serveRead(ctx, s, request.PartitionId, func(_ *replica, current *state) (*pb.ResolveUserResponse, error) {
		if err := current.checkKey(keyspace.GetHomeKey(request.Org)); err != nil {
			return nil, err
		}
		return &pb.ResolveUserResponse{Principals: current.catalog.GetView(request.Org).GetPrincipals(request.User)}, nil
	})
}

// GetErasure implements pb.DataServer.
func (s *Service) GetErasure(ctx context.Context, request *pb.GetErasureRequest) (*pb.GetErasureResponse, error) {
	return serveRead(ctx, s, request.PartitionId, func(_ *replica, current *state) (*pb.GetErasureResponse, error) {
		org := current.catalog.GetOrg(request.Org)
		return &pb.GetErasureResponse{IsErased: org != nil && org.IsErased()}, current.checkKey(keyspace.GetHomeKey(request.Org))
	})
}

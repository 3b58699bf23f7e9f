package replica

import (
	"cmp"
	"context"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// readService serves the reads of documents, permissions, synonyms and registers.
type readService struct {
	*host
	readLimiter *query.Limiter
}

// GetDocument implements pb.DataServer.
func (s *readService) GetDocument(ctx context.Context, request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
	return serveOrgRead(ctx, s.host, request.PartitionId, request.Org, func(r *replica, _ *state) (*pb.GetDocumentResponse, error) {
		return s.answerDocumentRead(ctx, r, request)
	})
}

func (s *readService) answerDocumentRead(ctx context.Context, r *replica, request *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
	found, err := r.readDocument(request)
	if err != nil || !found.IsLive() || found.IsContentClosed() {
		return &pb.GetDocumentResponse{}, err
	}
	response := &pb.GetDocumentResponse{WriteTimestamp: uint64(found.GetLastTimestamp()), AclTimestamp: found.AclTimestamp}
	// A refusal for its size would reveal a document that the user cannot read.
	isVisible, sections, err := s.checkAccess(ctx, request, &found)
	if err != nil || !isVisible {
		if err == nil && request.ReturnsUnreadableAcl && s.reserveReply(ctx, request.Org, found.GetACLBytes()) == nil {
			response.UnreadableAcl, err = s.store.ReadACL(found.Document)
		}
		return response, err
	}
	if err := s.reserveReply(ctx, request.Org, found.GetPutBytes()); err != nil {
		return nil, err
	}
	if response.Document, err = s.store.BuildPut(found.Document); err != nil {
		return nil, err
	}
	response.Document.Version, response.Document.Content.Attributes = found.GetVisibleVersion(), found.GetVisibleAttributes()
	if !fault.IsInjected(fault.ReturnUnreadableSections) {
		response.Document.Content, err = document.SelectSections(response.Document.Content, sections)
	}
	return response, err
}

// reserveReply charges org for byteCount until the reply to the call of ctx is written, or fails with Overloaded.
func (s *readService) reserveReply(ctx context.Context, org string, byteCount int) error {
	reply := s.readLimiter.NewReply(org)
	defer reply.ReleaseAfter(ctx)
	return reply.GrowTo(ctx, int64(byteCount))
}

// documentRead is a document's registers and the catalog at the same record.
type documentRead struct {
	store.Document
	// view is nil unless the catalog has the document.
	view    *catalog.View
	ordinal catalog.Ordinal
	entry   catalog.Document
}

func (r *replica) readDocument(request *pb.GetDocumentRequest) (read documentRead, err error) {
	r.applyMutex.RLock()
	defer r.applyMutex.RUnlock()
	current, err := r.getState()
	if err != nil {
		return read, err
	}
	if err := current.checkKey(keyspace.GetDocumentKey(request.Org, request.Id)); err != nil {
		return read, err
	}
	if read.Document, err = r.registry.store.GetDocument(request.Org, request.Id); err != nil || !read.IsLive() {
		return read, err
	}
	org := current.catalog.GetOrg(request.Org)
	if ordinal, _, found := org.FindDocument(read.Key.DocumentHash, keyspace.Timestamp(read.TextTimestamp)); found {
		read.view, read.ordinal = org.GetView(), ordinal
		read.entry = read.view.GetDocument(ordinal)
	}
	if request.User != "" && request.Principals == nil {
		err = current.checkKey(keyspace.GetHomeKey(request.Org))
	}
	return read, err
}

// checkAccess uses request.Principals if they are given, and otherwise the memberships of the home partition.
func (s *readService) checkAccess(ctx context.Context, request *pb.GetDocumentRequest, read *documentRead) (isVisible bool, sections document.SectionSet, err error) {
	checkSubject := func(subject *catalog.Subject) {
		isVisible, sections = subject.CanRead(&read.entry), read.view.GetReadableSections(read.ordinal, subject)
	}
	switch {
	case request.User == "" && request.Principals == nil:
		return true, document.AllSections, nil
	case read.view == nil:
	case request.Principals != nil:
		checkSubject(read.view.NewSubject(request.Principals))
	default:
		err = s.readLimiter.RunResolution(ctx, read.view, request.Org, request.User, func() { checkSubject(read.view.ResolveUser(request.User)) })
	}
	return isVisible, sections, err
}

// ResolveUser implements pb.DataServer.
func (s *readService) ResolveUser(ctx context.Context, request *pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
	return serveOrgRead(ctx, s.host, request.PartitionId, request.Org, func(r *replica, current *state) (*pb.ResolveUserResponse, error) {
		if err := current.checkKey(keyspace.GetHomeKey(request.Org)); err != nil {
			return nil, err
		}
		response, view := &pb.ResolveUserResponse{}, current.catalog.GetView(request.Org)
		err := s.readLimiter.RunResolution(ctx, view, request.Org, request.User, func() { response.Principals = view.GetPrincipals(request.User) })
		if request.ChangedAfterTimestamp != nil && response.Principals.GetMembershipTimestamp() > *request.ChangedAfterTimestamp {
			response.ChangedGroups = r.findChangedGroups(current, request)
		}
		return response, cmp.Or(err, s.reserveReply(ctx, request.Org, response.SizeVT()))
	})
}

// GetErasure implements pb.DataServer.
func (s *readService) GetErasure(ctx context.Context, request *pb.GetErasureRequest) (*pb.GetErasureResponse, error) {
	return serveRead(ctx, s.host, request.PartitionId, func(_ *replica, current *state) (*pb.GetErasureResponse, error) {
		org := current.catalog.GetOrg(request.Org)
		return &pb.GetErasureResponse{IsErased: org != nil && org.IsErased()}, current.checkKey(keyspace.GetHomeKey(request.Org))
	})
}

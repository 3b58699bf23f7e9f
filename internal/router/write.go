package router

import (
	"context"
	"net/http"
	"strconv"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	clusterversion "github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/router/ingest"
)

func (s *server) parsePut(ctx context.Context, x *exchange) (*pb.Operation, error) {
	release, err := s.acquireParser(ctx, x, len(x.body))
	if err != nil {
		return nil, err
	}
	defer release()
	var put putJSON
	if err := decodeJSON(x.body, &put); err != nil {
		return nil, err
	}
	operation, err := put.buildOperation(x.org, x.id)
	if err != nil {
		return nil, err
	}
	return operation, rejectPrefixedIDs(operation)
}

func (s *server) handlePutDocument(ctx context.Context, x *exchange) (response, error) {
	operation, err := s.parsePut(ctx, x)
	if err != nil {
		return response{}, err
	}
	return s.writeOperation(ctx, x, operation)
}

func (s *server) handleSetACL(ctx context.Context, x *exchange) (response, error) {
	var body aclJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	operation, err := body.buildOperation(x.org, x.id)
	if err != nil {
		return response{}, err
	}
	if err := rejectPrefixedIDs(operation); err != nil {
		return response{}, err
	}
	return s.writeOperation(ctx, x, operation)
}

func (s *server) handleDeleteDocument(ctx context.Context, x *exchange) (response, error) {
	return s.writeWithQueryVersion(ctx, x, &pb.Operation{Kind: kindDelete, Org: x.org, Id: x.id})
}

func (s *server) handleMembership(ctx context.Context, x *exchange) (response, error) {
	operation := &pb.Operation{Kind: kindAddMember, Org: x.org, Id: x.group, Principal: x.principal}
	if x.request.Method == http.MethodDelete {
		operation.Kind = kindRemoveMember
	}
	isVerbatim, err := x.getQueryBoolean("verbatim")
	if err == nil && !isVerbatim {
		err = rejectPrefixedIDs(operation)
	}
	if err != nil {
		return response{}, err
	}
	return s.writeWithQueryVersion(ctx, x, operation)
}

func (s *server) writeWithQueryVersion(ctx context.Context, x *exchange, operation *pb.Operation) (response, error) {
	parsed, ok := parseVersion(x.query.Get("version"))
	if !ok {
		return response{}, newInvalidError("the query parameter version is required, and must be %s", versionDescription)
	}
	epoch, err := strconv.ParseUint(x.query.Get("epoch"), 10, 63)
	if err != nil && x.query.Has("epoch") {
		return response{}, newInvalidError("epoch is %.40q, expected a non-negative integer", x.query.Get("epoch"))
	}
	operation.Version, operation.Epoch = int64(parsed), epoch
	return s.writeOperation(ctx, x, operation)
}

// writeOperation returns a failed write as a response, since that can have the result of its ACL.
func (s *server) writeOperation(ctx context.Context, x *exchange, operation *pb.Operation) (response, error) {
	if document.UsesSections(operation) {
		if current, err := s.routing.WaitForMap(ctx); err != nil {
			return response{}, err
		} else if err := clusterversion.CheckSections(current.Configuration, operation); err != nil {
			return response{}, err
		}
	}
	line := &ingest.Line{Number: 1, Operation: operation}
	x.filter.setContentHash(line)
	if s.writer.WriteSingle(ctx, line, x.editRefusal).Err == nil {
		return response{body: &line.Result}, nil
	}
	failure := buildProblem(line.Err)
	failure.body.(*problem).ACLResult = line.Result.ACLResult
	return failure, nil
}

package router

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/pb"
)

type attributeUpdateJSON struct {
	Version    version            `json:"version"`
	Attributes *encodedAttributes `json:"attributes"`
}

func (u attributeUpdateJSON) buildOperation(org, id string) (*pb.Operation, error) {
	if u.Attributes == nil {
		return nil, newInvalidError("attributes is required: it replaces all attributes, and {} removes them")
	}
	return &pb.Operation{
		Kind: kindSetAttributes, Org: org, Id: id, Version: int64(u.Version), Content: &pb.Content{Attributes: *u.Attributes},
	}, requireVersion("version", u.Version)
}

func (s *server) handleSetAttributes(ctx context.Context, x *exchange) (response, error) {
	// Only a put, which may revoke access, is served in spite of a refusal.
	if x.refusal != nil {
		return response{}, x.refusal
	}
	var body attributeUpdateJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	operation, err := body.buildOperation(x.org, x.id)
	if err != nil {
		return response{}, err
	}
	return s.writeOperation(ctx, pb.WriteClass_WRITE_CLASS_EDIT, operation)
}

// isEdit reports whether an operation has a lower priority than permission changes.
func isEdit(kind pb.OperationKind) bool { return kind == kindPut || kind == kindSetAttributes }

package router

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

type attributeUpdateJSON struct {
	Version    version            `json:"version"`
	Attributes *attribute.Encoded `json:"attributes"`
	Epoch      uint64             `json:"epoch"`
}

func (u attributeUpdateJSON) buildOperation(org, id string) (*pb.Operation, error) {
	if u.Attributes == nil {
		return nil, newInvalidError("attributes is required: it replaces all attributes, and {} removes them")
	}
	return &pb.Operation{
		Kind: kindSetAttributes, Org: org, Id: id, Version: int64(u.Version), Epoch: u.Epoch, Content: &pb.Content{Attributes: *u.Attributes},
	}, requireVersion("version", u.Version)
}

func (s *server) handleSetAttributes(ctx context.Context, x *exchange) (response, error) {
	var body attributeUpdateJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	operation, err := body.buildOperation(x.org, x.id)
	if err != nil {
		return response{}, err
	}
	return s.writeOperation(ctx, x, operation)
}

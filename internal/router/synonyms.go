package router

import (
	"cmp"
	"context"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
)

type synonymsJSON struct {
	Version version      `json:"version"`
	Sets    synonym.Sets `json:"sets"`
	Epoch   uint64       `json:"epoch"`
}

func (j synonymsJSON) buildOperation(org string) (*pb.Operation, error) {
	encoded, err := j.Sets.Encode()
	return &pb.Operation{
		Kind: kindSetSynonyms, Org: org, Id: keyspace.SynonymsID, Version: int64(j.Version), Epoch: j.Epoch, Content: &pb.Content{Attributes: encoded},
	}, cmp.Or(requireVersion("version", j.Version), err)
}

func handleSetSynonyms(s *server, ctx context.Context, x *exchange) (response, error) {
	var body synonymsJSON
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	operation, err := body.buildOperation(x.org)
	if err != nil {
		return response{}, err
	}
	return s.writeOperation(ctx, x, operation)
}

func handleGetSynonyms(s *server, ctx context.Context, x *exchange) (response, error) {
	org := x.org
	reply, err := readAtKey(ctx, s, keyspace.GetHomeKey(org),
		func(ctx context.Context, client pb.DataClient, partition uint32) (*pb.GetSynonymsResponse, error) {
			return client.GetSynonyms(ctx, &pb.GetSynonymsRequest{PartitionId: partition, Org: org})
		})
	if err != nil {
		return response{}, err
	}
	sets, err := synonym.DecodeSets(reply.Sets)
	return response{body: &api.Synonyms{Version: reply.Version, Sets: sets}}, err
}

package router

import (
	"context"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxOrgPartitionCount limits one request, since partitions never merge.
const maxOrgPartitionCount = 1024

func (s *server) handleSplit(ctx context.Context, x *exchange) (response, error) {
	var body struct {
		Partitions int64 `json:"partitions"`
	}
	if err := decodeJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if body.Partitions < 1 || body.Partitions > maxOrgPartitionCount {
		return response{}, newInvalidError("partitions is %d, expected 1 to %d", body.Partitions, maxOrgPartitionCount)
	}
	reply, err := callControl(ctx, s, pb.ControlClient.SplitOrg, &pb.SplitOrgRequest{Org: x.org, PartitionCount: uint32(body.Partitions)})
	return response{body: &api.OrgPartitions{Partitions: len(reply.GetPartitionIds()), PartitionIDs: reply.GetPartitionIds()}}, err
}

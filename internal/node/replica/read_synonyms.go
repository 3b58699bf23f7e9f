package replica

import (
	"cmp"
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// GetSynonyms implements pb.DataServer.
func (s *readService) GetSynonyms(ctx context.Context, request *pb.GetSynonymsRequest) (*pb.GetSynonymsResponse, error) {
	return serveOrgRead(ctx, s.host, request.PartitionId, request.Org, func(_ *replica, current *state) (*pb.GetSynonymsResponse, error) {
		response := &pb.GetSynonymsResponse{}
		if synonyms := current.catalog.GetView(request.Org).Synonyms; synonyms != nil {
			response.Version, response.Sets = synonyms.Version, synonyms.Encoded
		}
		return response, cmp.Or(current.checkKey(keyspace.GetHomeKey(request.Org)), s.reserveReply(ctx, request.Org, len(response.Sets)))
	})
}

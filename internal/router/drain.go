package router

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// handleDrain starts a drain or, with DELETE, cancels one. It returns 202 while the node is draining.
func (s *server) handleDrain(ctx context.Context, x *exchange) (response, error) {
	request := &pb.DrainNodeRequest{Node: x.name, Cancel: x.request.Method == http.MethodDelete}
	reply, err := callCommand(ctx, s, x, pb.ControlClient.DrainNode, request, &request.Identity)
	if err != nil {
		return response{}, err
	}
	x.setSequence(reply.Sequence)
	body := &api.Drain{ID: clustermap.NodeID(reply.Node.GetId()).String(), Address: reply.Node.GetAddress(), State: "active", ReplicaCount: int(reply.ReplicaCount)}
	if reply.IsRetired {
		body.State = "retired"
	} else if reply.Node.GetIsDraining() {
		body.State = "draining"
		return response{status: http.StatusAccepted, body: body}, nil
	}
	return response{body: body}, nil
}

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
	reply, err := callControl(ctx, s, pb.ControlClient.DrainNode, &pb.DrainNodeRequest{Node: x.name, Cancel: x.request.Method == http.MethodDelete})
	if err != nil {
		return response{}, err
	}
	body := &api.Drain{ID: clustermap.NodeID(reply.Node.GetId()).String(), Address: reply.Node.GetAddress(), State: "active", ReplicaCount: int(reply.ReplicaCount)}
	if reply.IsRetired {
		body.State = "retired"
	} else if reply.Node.GetIsDraining() {
		body.State = "draining"
		return response{status: http.StatusAccepted, body: body}, nil
	}
	return response{body: body}, nil
}

package control

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

func newRestoreCoordinator(c *controller) *restore.Coordinator {
	return &restore.Coordinator{ReadMap: c.readMap, UpdateMap: c.updateMap, Watcher: c.Watcher, Dispatcher: c.Dispatcher, Logger: c.Logger}
}

// ChangeRestore implements pb.ControlServer.
func (s *Service) ChangeRestore(ctx context.Context, request *pb.ChangeRestoreRequest) (*pb.Restore, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.Restore, error) {
		return newRestoreCoordinator(c).ChangeRestore(ctx, request)
	})
}

// ListRestores implements pb.ControlServer.
func (s *Service) ListRestores(ctx context.Context, request *pb.ListRestoresRequest) (*pb.ListRestoresResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ListRestoresResponse, error) {
		return newRestoreCoordinator(c).ListRestores(ctx, request.Id)
	})
}

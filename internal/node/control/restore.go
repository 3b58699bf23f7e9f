package control

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/control/backup"
	"github.com/genswitch/genswitch/internal/node/control/restore"
)

func newBackupCoordinator(c *controller) *backup.Coordinator {
	restores := &restore.Coordinator{ReadMap: c.readMap, UpdateMap: c.updateMap, Watcher: c.Watcher, Dispatcher: c.Dispatcher, Logger: c.Logger}
	commitCommand := func(ctx context.Context, identity *pb.CommandIdentity, apply func(*pb.ClusterMap, *pb.CommandRecord) error) (*pb.ClusterMap, *pb.CommandRecord, error) {
		return c.commitCommand(ctx, command{identity, apply, hasSameTarget})
	}
	return backup.NewCoordinator(c.termContext, backup.Config{Restores: restores, Opener: c.Repositories, Pool: c.Pool, MirrorGenerations: mirrorGenerations, CommitCommand: commitCommand})
}

// callBackups runs a method of the backup coordinator on the leader.
func callBackups[Request, Reply any](ctx context.Context, s *Service, method func(*backup.Coordinator, context.Context, Request) (Reply, error), request Request) (Reply, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (Reply, error) { return method(c.backups, ctx, request) })
}

// ChangeRestore implements pb.ControlServer.
func (s *Service) ChangeRestore(ctx context.Context, request *pb.ChangeRestoreRequest) (*pb.Restore, error) {
	return callBackups(ctx, s, (*backup.Coordinator).ChangeRestore, request)
}

// ListRestores implements pb.ControlServer.
func (s *Service) ListRestores(ctx context.Context, request *pb.ListRestoresRequest) (*pb.ListRestoresResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ListRestoresResponse, error) {
		return c.backups.Restores.ListRestores(ctx, request.Id)
	})
}

// ListBackups implements pb.ControlServer.
func (s *Service) ListBackups(ctx context.Context, request *pb.ListBackupsRequest) (*pb.ListBackupsResponse, error) {
	return callBackups(ctx, s, (*backup.Coordinator).ListBackups, request)
}

// RunBackupTask implements pb.ControlServer.
func (s *Service) RunBackupTask(ctx context.Context, request *pb.BackupTaskRequest) (*pb.BackupTask, error) {
	return callBackups(ctx, s, (*backup.Coordinator).RunBackupTask, request)
}

// ChangeBackupSchedules implements pb.ControlServer.
func (s *Service) ChangeBackupSchedules(ctx context.Context, request *pb.ChangeBackupSchedulesRequest) (*pb.BackupScheduleList, error) {
	return callBackups(ctx, s, (*backup.Coordinator).ChangeBackupSchedules, request)
}

// NewBackupCollector returns the metrics of backups and restores, which only the leader has.
func (s *Service) NewBackupCollector() prometheus.Collector {
	return &backup.Collector{GetCoordinator: func() *backup.Coordinator {
		if c := s.current.Load(); c != nil {
			return c.backups
		}
		return nil
	}}
}

package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

func summarizeManifest(manifest *pb.BackupManifest) *pb.BackupSummary {
	summary := &pb.BackupSummary{
		Sequence: manifest.Sequence, FirstSequence: manifest.FirstSequence, IsFull: manifest.ParentCutId == 0 || manifest.NewBase != nil, StartTime: manifest.StartTime,
		LineCount: manifest.NewBase.GetLineCount(), ByteCount: manifest.NewBase.GetByteCount(),
	}
	for _, chunk := range manifest.Chunks {
		summary.LineCount, summary.ByteCount = summary.LineCount+chunk.LineCount, summary.ByteCount+chunk.ByteCount
	}
	for _, generation := range manifest.Configuration.GetGenerations() {
		if generation.Id == manifest.Configuration.Route.GetActiveGenerationId() {
			summary.ActiveGeneration = generation.Name
		}
	}
	return summary
}

// summarizeBackup reports a missing or damaged manifest in the summary.
func (j *job) summarizeBackup(ctx context.Context, sequence uint64) (*pb.BackupSummary, error) {
	manifest, err := j.repository.ReadManifest(ctx, repository.KindBackup, sequence)
	if repository.IsDamaged(err) {
		return &pb.BackupSummary{Sequence: sequence, Problem: describeFailure(err)}, nil
	} else if err != nil {
		return nil, err
	}
	return summarizeManifest(manifest), nil
}

func (j *job) findLatestBackup(ctx context.Context) (uint64, error) {
	latest, err := j.repository.FindLatestSequence(ctx, repository.KindBackup)
	if err == nil && latest == 0 {
		return 0, apierror.New(apierror.NotFound, "%s has no complete backup", j.repository.URL)
	}
	return latest, err
}

// readBackup returns the manifest of a backup that a user has named, or the latest if sequence is 0.
func (j *job) readBackup(ctx context.Context, sequence uint64) (*pb.BackupManifest, error) {
	latest, err := j.findLatestBackup(ctx)
	if err != nil {
		return nil, err
	} else if sequence > latest {
		return nil, apierror.New(apierror.NotFound, "%s has no backup %d: the latest is %d", j.repository.URL, sequence, latest)
	} else if sequence == 0 {
		sequence = latest
	}
	manifest, err := j.repository.ReadManifest(ctx, repository.KindBackup, sequence)
	if minSequence := j.repository.Descriptor.MinSequence; sequence < minSequence || err == nil && manifest.FirstSequence < minSequence {
		return nil, apierror.New(apierror.NotFound, "backup %d of %s has been pruned", sequence, j.repository.URL)
	}
	return manifest, err
}

// ListBackups implements the call of pb.ControlServer.
func (c *Coordinator) ListBackups(ctx context.Context, request *pb.ListBackupsRequest) (*pb.ListBackupsResponse, error) {
	j, err := c.openJob(ctx, request.Url, false)
	if err != nil {
		return nil, err
	}
	pending, err := j.repository.ListPendingErasures(ctx)
	if err != nil {
		return nil, err
	}
	last, err := j.repository.FindLatestSequence(ctx, repository.KindBackup)
	if err == nil && last == 0 {
		// A failed request can have left an empty repository in the local directory of a controller without the mount.
		err = j.checkNodes(ctx)
	}
	if err != nil {
		return nil, err
	}
	minSequence, last := j.repository.Descriptor.MinSequence, min(last, request.BeforeSequence-1)
	// One more than the limit shows whether others follow.
	summaries := make([]*pb.BackupSummary, min(max(last+1, minSequence)-minSequence, uint64(request.Limit)+1))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentManifests)
	for index := range summaries {
		reads.Go(func() (err error) {
			summaries[index], err = j.summarizeBackup(ctx, last-uint64(index))
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	// The backups that were taken during the oldest base remain only as parts of later ones.
	summaries = slices.DeleteFunc(summaries, func(summary *pb.BackupSummary) bool {
		return summary.Problem == "" && summary.FirstSequence < minSequence
	})
	// A pending record counts even if its organizations are unknown.
	return &pb.ListBackupsResponse{
		ClusterId: j.repository.Descriptor.ClusterId, PendingErasureCount: uint64(max(len(pending.ListOrgs()), min(len(pending), 1))),
		Backups: summaries[:min(len(summaries), int(request.Limit))], HasMore: len(summaries) > int(request.Limit),
	}, nil
}

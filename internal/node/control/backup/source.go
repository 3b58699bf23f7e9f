package backup

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// promotionLookupTimeout is how long a promotion waits for a repository that may have been lost with the primary.
const promotionLookupTimeout = 3 * time.Second

func findRestore(current *pb.ClusterMap, id string) *pb.Restore {
	for _, running := range current.GetConfiguration().GetRestores() {
		if running.Id == id {
			return running
		}
	}
	return nil
}

// ChangeRestore is that of restore.Coordinator, after it has consulted the repository that the change concerns.
func (c *Coordinator) ChangeRestore(ctx context.Context, request *pb.ChangeRestoreRequest) (*pb.Restore, error) {
	current, err := c.Restores.ReadMap(ctx)
	if err != nil {
		return nil, err
	}
	if source := request.GetCreation().GetSource(); source != nil {
		if err := c.resolveSource(ctx, source); err != nil {
			return nil, err
		}
	}
	if standby := findRestore(current, request.Id); request.GetActivation() && standby.GetSource().GetFollows() && standby.BackupCount > 0 {
		if source := c.planPromotion(ctx, standby.Source); source != nil {
			request = &pb.ChangeRestoreRequest{Id: request.Id, Change: &pb.ChangeRestoreRequest_Creation{Creation: &pb.RestoreCreation{Org: standby.Org, Source: source}}}
		} else if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return c.Restores.ChangeRestore(ctx, request)
}

// resolveSource completes source, and refuses a mistaken one before it can close a target.
func (c *Coordinator) resolveSource(ctx context.Context, source *pb.RestoreSource) error {
	j, err := c.openJob(ctx, source.Url, false)
	if err != nil {
		return err
	}
	manifest, err := j.readBackup(ctx, source.Sequence)
	if err != nil {
		return err
	}
	if source.Url = j.repository.URL; !source.Follows {
		source.Sequence = manifest.Sequence
	}
	if err := j.checkVersion(manifest); err != nil || source.Org == "" {
		return err
	}
	erasures, err := j.repository.ReadErasures(ctx, manifest.FirstSequence)
	if err != nil {
		return err
	}
	// No backup may have recorded this cluster's erasure yet.
	isErased, err := c.fetchErasure(ctx, source.Org)
	if isErased || slices.Contains(erasures.Orgs, source.Org) {
		return apierror.New(apierror.OrgErased, "organization %q has been erased, which no restore undoes", source.Org)
	}
	return err
}

func (j *job) checkVersion(manifest *pb.BackupManifest) error {
	if actual, supported := version.GetVersion(manifest.Configuration), version.GetVersion(j.Restores.Watcher.GetMap().Configuration); actual > supported {
		return apierror.New(apierror.RestoreConflict, "backup %d has cluster version %d, and this cluster %d: upgrade it and run `genswitch upgrade finalize`", manifest.Sequence, actual, supported)
	}
	return nil
}

// planPromotion returns the source that ends a standby at the latest backup, or nil if the repository does not answer.
func (c *Coordinator) planPromotion(ctx context.Context, source *pb.RestoreSource) *pb.RestoreSource {
	if source.Activates {
		return source
	}
	ctx, cancel := context.WithTimeout(ctx, promotionLookupTimeout)
	defer cancel()
	promotion := &pb.RestoreSource{Url: source.Url, Org: source.Org, Follows: true, Activates: true}
	j, err := c.openJob(ctx, source.Url, false)
	if err == nil {
		promotion.Sequence, err = j.findLatestBackup(ctx)
	}
	if err != nil {
		c.Restores.Logger.Warn("promoting a standby without its repository", "url", source.Url, "error", err)
		return nil
	}
	return promotion
}

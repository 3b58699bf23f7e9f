package backup

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

// pruneBackups deletes what neither the latest backup nor one that is younger than keep consists of.
func (j *job) pruneBackups(ctx context.Context, keep time.Duration) (prunedCount uint64, err error) {
	if err := j.repository.CheckOwner(j.Pool.GetClusterID()); err != nil {
		return 0, err
	}
	err = j.runStep(ctx, stepPrune, func() error {
		oldest, err := j.findOldestBackup(ctx, time.Now().Add(-keep))
		if err != nil {
			return err
		}
		prunedCount = max(oldest.FirstSequence, j.repository.Descriptor.MinSequence) - j.repository.Descriptor.MinSequence
		return j.repository.Prune(ctx, oldest.FirstSequence)
	})
	return prunedCount, err
}

// findOldestBackup bisects for the first intact manifest from after minTime. If there is none, it returns the latest.
func (j *job) findOldestBackup(ctx context.Context, minTime time.Time) (*pb.BackupManifest, error) {
	oldest, err := j.readBackup(ctx, 0)
	if err != nil {
		return nil, err
	}
	for low, high := j.repository.Descriptor.MinSequence, oldest.Sequence; low < high; {
		middle := (low + high) / 2
		manifest, err := j.repository.ReadManifest(ctx, repository.KindBackup, middle)
		for next := middle + 1; repository.IsDamaged(err) && next <= oldest.Sequence; next++ {
			manifest, err = j.repository.ReadManifest(ctx, repository.KindBackup, next)
		}
		if err != nil {
			return nil, err
		} else if time.Unix(0, manifest.StartTime).After(minTime) {
			oldest, high = manifest, middle
		} else {
			low = manifest.Sequence + 1
		}
	}
	return oldest, nil
}

package repository

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	erasuresDirectory        = "erasures"
	pendingErasuresDirectory = "pending-erasures"
)

// Erasures is the content of some erasure records.
type Erasures struct {
	// Orgs is sorted and distinct.
	Orgs []string
	// MaxSequence is the latest backup that can have lines of Orgs.
	MaxSequence uint64
	names       []string
}

// RecordErasures makes every restore of a backup up to sequence erase orgs, and marks their lines for removal.
func (r *Repository) RecordErasures(ctx context.Context, sequence uint64, orgs []string) error {
	// In this order, no line is removed before restores know why.
	for _, directory := range []string{erasuresDirectory, pendingErasuresDirectory} {
		name := fmt.Sprintf("%s-%016x", formatDescendingName(directory, sequence), rand.Uint64())
		if _, err := r.writeMessage(ctx, name, &pb.BackupErasures{Orgs: orgs}, false); err != nil {
			return err
		}
	}
	return nil
}

// ReadErasures returns the records from minSequence on.
func (r *Repository) ReadErasures(ctx context.Context, minSequence uint64) (Erasures, error) {
	return r.readErasures(ctx, erasuresDirectory, minSequence)
}

// ReadPendingErasures returns the records whose lines may still be in chunks.
func (r *Repository) ReadPendingErasures(ctx context.Context) (Erasures, error) {
	return r.readErasures(ctx, pendingErasuresDirectory, 0)
}

// CompleteErasures takes a result of ReadPendingErasures, once its lines are removed.
func (r *Repository) CompleteErasures(ctx context.Context, pending Erasures) error {
	return r.deleteObjects(ctx, pending.names...)
}

func (r *Repository) readErasures(ctx context.Context, directory string, minSequence uint64) (erasures Erasures, _ error) {
	for name, err := range r.listObjects(ctx, directory) {
		sequence, record := parseDescendingName(name), &pb.BackupErasures{}
		if err != nil {
			return erasures, err
		} else if sequence == 0 {
			continue
		} else if sequence < minSequence {
			break
		}
		// A record may have been completed since the listing.
		if err := r.readMessage(ctx, name, record); err != nil && (directory == erasuresDirectory || !IsMissing(err)) {
			return erasures, err
		}
		erasures = Erasures{append(erasures.Orgs, record.Orgs...), max(erasures.MaxSequence, sequence), append(erasures.names, name)}
	}
	slices.Sort(erasures.Orgs)
	erasures.Orgs = slices.Compact(erasures.Orgs)
	return erasures, nil
}

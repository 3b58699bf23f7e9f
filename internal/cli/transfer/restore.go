package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Org selects one organization of the backups. It defaults to what they cover.
	Org string
	// Concurrency is the number of requests in flight.
	Concurrency int
	// Activates opens the target after the last backup.
	Activates bool
	// OnProgress, if set, is called by the goroutine of Restore.
	OnProgress func(RestoreProgress)
}

// RestoreProgress is the state of a running Restore.
type RestoreProgress struct {
	// Step is "verifying", "uploading", "applying" or "activating".
	Step string
	// ReadBytes is how much of the inputs the step has read, before decompression. TotalBytes is 0 if that is unknown.
	ReadBytes, TotalBytes int64
}

// RestoreSummary is the restore after a call of Restore, and what that call has done.
type RestoreSummary struct {
	client.Restore
	// SkippedBackupCount counts the backups that the target had already.
	SkippedBackupCount int `json:"skipped_backup_count"`
	// SentLineCount omits the lines that an interrupted call had sent.
	SentLineCount int64 `json:"sent_line_count"`
}

// restorer is one call of Restore.
type restorer struct {
	RestoreOptions
	api *client.Client
	// summary.ID is empty until the restore is found or created.
	summary  RestoreSummary
	progress RestoreProgress
	// soughtPosition is that of the target's last backup, until the inputs have reached it.
	soughtPosition string
}

// Restore installs a chain of backups in a target without data, or continues the target's restore with them. It verifies
// all files before it changes anything. It is safe to repeat after any failure, and then resumes.
func Restore(ctx context.Context, apiClient *client.Client, inputs []RestoreInput, options RestoreOptions) (RestoreSummary, error) {
	r := &restorer{RestoreOptions: options, api: apiClient}
	manifests, err := r.verifyInputs(ctx, inputs)
	if err == nil {
		err = r.uploadInputs(ctx, inputs, manifests)
	}
	if err == nil && options.Activates {
		r.reportStep("activating")
		err = r.setRestore(ActivateRestore(ctx, apiClient, r.summary.ID))
	}
	return r.summary, err
}

func (r *restorer) reportStep(step string) {
	if r.progress.Step = step; r.OnProgress != nil {
		r.OnProgress(r.progress)
	}
}

func (r *restorer) setRestore(restore *client.Restore, err error) error {
	if restore != nil {
		r.summary.Restore = *restore
	}
	return err
}

// uploadInputs takes the result of verifyInputs.
func (r *restorer) uploadInputs(ctx context.Context, inputs []RestoreInput, manifests [][]backup.Manifest) error {
	r.progress.ReadBytes = 0
	var backupIndex int
	// skippedRefusal is that of an increment which ends before soughtPosition. It applies unless a later backup reaches that position.
	var skippedRefusal error
	for i, input := range inputs {
		err := r.readInput(ctx, input, func(reader *backup.Reader) error {
			for indexInInput := 0; ; indexInInput++ {
				header, err := reader.ReadHeader()
				if errors.Is(err, io.EOF) {
					return nil
				} else if err == nil && backupIndex == 0 {
					err = r.openRestore(ctx, header, manifests)
				}
				if err != nil {
					return err
				}
				if remainingCount := len(manifests[i]) - indexInInput; remainingCount > 0 && backupIndex+remainingCount <= r.summary.SkippedBackupCount {
					backupIndex += remainingCount
					return nil
				}
				switch backupIndex++; {
				case backupIndex <= r.summary.SkippedBackupCount:
					err = skipBackup(reader)
				case r.mayPrecedeSoughtPosition(header) && slices.ContainsFunc(manifests, func(verified []backup.Manifest) bool { return verified == nil }):
					// Only reading a pipe shows whether it leads to the target's last backup.
					err, r.summary.SkippedBackupCount = skipBackup(reader), backupIndex
					if reader.GetManifest().Position == r.soughtPosition {
						r.soughtPosition = ""
					}
				case indexInInput < len(manifests[i]):
					r.soughtPosition = ""
					err = r.uploadBackup(ctx, reader, &manifests[i][indexInInput])
				default:
					if err = r.uploadBackup(ctx, reader, nil); client.HasCode(err, client.CodeRestoreConflict) && r.endsBeforeSoughtPosition(reader.GetManifest()) {
						skippedRefusal, err, r.summary.SkippedBackupCount = err, nil, backupIndex
					} else {
						r.soughtPosition = ""
					}
				}
				if err != nil {
					return err
				}
			}
		})
		if err != nil {
			return err
		}
	}
	if r.soughtPosition != "" {
		return cmp.Or(skippedRefusal, newRestoreConflict("the backups neither include nor continue the last one of restore %q, at position %s", r.summary.ID, r.soughtPosition))
	}
	return nil
}

// mayPrecedeSoughtPosition reports whether the backup with header cannot be the target's next one.
func (r *restorer) mayPrecedeSoughtPosition(header backup.Header) bool {
	if r.soughtPosition == "" || !header.IsIncrement() {
		return r.soughtPosition != ""
	}
	// An increment of FeedVersion may overlap its parent. Unless the inputs repeat the chain, only the cluster can judge it, at its trailer.
	return (header.Version != backup.FeedVersion || r.summary.SkippedBackupCount > 0) && header.GetParentPosition() != r.soughtPosition
}

// endsBeforeSoughtPosition reports whether manifest has a trailer with an earlier position. Those of FeedVersion compare bytewise.
func (r *restorer) endsBeforeSoughtPosition(manifest backup.Manifest) bool {
	return manifest.Version == backup.FeedVersion && manifest.Position != "" && manifest.Position < r.soughtPosition
}

// openRestore finds or creates the target's restore, and counts the backups that it has already.
func (r *restorer) openRestore(ctx context.Context, first backup.Header, manifests [][]backup.Manifest) error {
	r.Org = cmp.Or(r.Org, first.Org)
	if err := backup.VerifyScope(first.Org, r.Org); err != nil {
		return err
	}
	existing, err := FindRestore(ctx, r.api, r.Org)
	if err == nil {
		existing, err = changeRestore(ctx, r.api, func(context.Context) (*client.Restore, error) { return existing, nil })
	}
	switch {
	case err != nil && !client.HasCode(err, client.CodeNotFound):
		return err
	case err == nil && !existing.HasEnded():
		r.summary.Restore, r.summary.SkippedBackupCount = *existing, countBackupsUntil(manifests, existing.Position)
		if r.summary.SkippedBackupCount == 0 {
			r.soughtPosition = existing.Position
		}
		return nil
	case first.IsIncrement():
		return newRestoreConflict("the backup is an increment, but %s is no standby here: name the full backup and all its increments, in order, for a target without data",
			backup.DescribeScope(r.Org))
	}
	id := newRequestID()
	return r.setRestore(changeRestoreTo(ctx, r.api, api.RestoreEmpty, func(ctx context.Context) (*client.Restore, error) { return r.api.CreateRestore(ctx, id, r.Org) }))
}

func newRestoreConflict(format string, arguments ...any) error {
	return &client.Error{Status: http.StatusConflict, Code: client.CodeRestoreConflict, Detail: fmt.Sprintf(format, arguments...)}
}

package api

import "time"

// The values of Restore.State.
const (
	// RestoreEmpty has no complete backup and no upload.
	RestoreEmpty = "empty"
	// RestorePreparing closes the target, or discards an unfinished upload.
	RestorePreparing = "preparing"
	// RestoreReceiving takes the lines of an upload.
	RestoreReceiving = "receiving"
	// RestoreApplying installs a committed upload.
	RestoreApplying = "applying"
	// RestoreStandby holds the backup at Position, and waits for an increment or its activation.
	RestoreStandby    = "standby"
	RestoreActivating = "activating"
	RestoreActive     = "active"
	RestoreCanceling  = "canceling"
	RestoreCanceled   = "canceled"
)

// MaxUploadStreamCount is the limit of RestoreUpload.StreamCount.
const MaxUploadStreamCount = 256

// Restore fills an empty cluster, or one absent organization, from backups. That target serves no reads and takes no writes
// until the restore is active or canceled.
type Restore struct {
	ID string `json:"id"`
	// Org is empty for a restore of the cluster.
	Org   string `json:"org,omitzero"`
	State string `json:"state"`
	// Position is that of the last complete backup, which an activation would serve. CommittedAt is when the restore received it.
	Position    string    `json:"position,omitzero"`
	CommittedAt time.Time `json:"committed_at,omitzero"`
	// BackupCount and LineCount cover the complete backups.
	BackupCount int64 `json:"backup_count"`
	LineCount   int64 `json:"line_count"`
	// LastUploadNumber is that of the last upload that has started, or 0.
	LastUploadNumber int64 `json:"last_upload_number"`
	// Upload is that upload, while it is unfinished.
	Upload *RestoreUpload `json:"upload,omitzero"`
	// UploadProgress is set in the state RestoreReceiving, in the response that describes only this restore.
	UploadProgress *UploadProgress `json:"upload_progress,omitzero"`
	// ErasedOrgCount counts the organizations that the cluster had erased before. They stay erased.
	ErasedOrgCount int64 `json:"erased_org_count,omitzero"`
	// Source is set if the cluster reads a repository. Backup is then the number of its last complete backup, which has every
	// write that was acknowledged before BackupStartedAt.
	Source          *RestoreSource `json:"source,omitzero"`
	Backup          int64          `json:"backup,omitzero"`
	BackupStartedAt time.Time      `json:"backup_started_at,omitzero"`
	// Failure says why the cluster has abandoned the work of the last request.
	Failure string `json:"failure,omitzero"`
	// Warning is set only in the response to a change.
	Warning string `json:"warning,omitzero"`
}

// RestoreSource is a repository from which the nodes read the backups of a restore.
type RestoreSource struct {
	URL string `json:"url"`
	// Org is the name of the restored organization in the backups. It defaults to Restore.Org.
	Org string `json:"org,omitzero"`
	// Backup is the number of the backup to restore. It defaults to the latest.
	Backup int64 `json:"backup,omitzero"`
	// Follow makes the target a standby, which loads every new backup until it is activated.
	Follow bool `json:"follow,omitzero"`
	// Activate opens the target once it has the backup.
	Activate bool `json:"activate,omitzero"`
}

// IsBusy reports whether the cluster is still working on the last request. A standby that follows a repository is not, once it has a backup.
func (r *Restore) IsBusy() bool {
	if source := r.Source; source != nil && r.State != RestoreActivating && r.State != RestoreCanceling && !r.HasEnded() {
		isLoading := source.Activate || r.Backup < max(source.Backup, 1) || !source.Follow && r.State == RestoreApplying
		return isLoading && r.Failure == "" || source.Follow && source.Activate
	}
	return r.State == RestorePreparing || r.State == RestoreApplying || r.State == RestoreActivating || r.State == RestoreCanceling
}

// HasEnded reports whether the target is open again.
func (r *Restore) HasEnded() bool { return r.State == RestoreActive || r.State == RestoreCanceled }

// RestoreList has the latest restores that have ended, oldest first, and then the others.
type RestoreList struct {
	Restores []Restore `json:"restores"`
}

// CreateRestoreRequest names the target of a restore.
type CreateRestoreRequest struct {
	// Org is empty for the whole cluster.
	Org string `json:"org,omitzero"`
	// Without Source, the client uploads export files.
	Source *RestoreSource `json:"source,omitzero"`
}

// RestoreUpload is the transfer of one backup to a restore.
type RestoreUpload struct {
	// Number is one more than Restore.LastUploadNumber when the upload starts.
	Number int64 `json:"number"`
	// Format and Org are from the backup's header. After is the position that an increment continues.
	Format int    `json:"format"`
	Org    string `json:"org,omitzero"`
	After  string `json:"after,omitzero"`
	// Fingerprint is chosen by the client, which recognizes by it an upload that it can resume.
	Fingerprint string `json:"fingerprint"`
	// StreamCount is the number of sequences of lines that are sent in parallel.
	StreamCount int `json:"stream_count"`
}

// UploadProgress is what the partitions have of an upload.
type UploadProgress struct {
	LineCount int64 `json:"line_count"`
	// TotalLineCount is set for a restore of the cluster from a repository.
	TotalLineCount int64 `json:"total_line_count,omitzero"`
	// StreamOffsets has the offset from which each stream can be resumed.
	StreamOffsets []int64 `json:"stream_offsets"`
}

// CommitUploadRequest completes an upload.
type CommitUploadRequest struct {
	Number int64 `json:"number"`
	// LineCount is the number of lines in all streams.
	LineCount int64 `json:"line_count"`
	// Position is from the backup's trailer.
	Position string `json:"position"`
}

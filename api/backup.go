package api

import "time"

// The values of BackupTaskRequest.Action.
const (
	// BackupCreate appends a backup to a repository, and removes the organizations that have been erased from the earlier ones.
	BackupCreate = "create"
	// BackupVerify reads every object of the backups.
	BackupVerify = "verify"
	// BackupPrune deletes old backups.
	BackupPrune = "prune"
	// BackupErase removes an organization that this cluster has erased from any repository.
	BackupErase = "erase"
)

// Backup is one backup of a repository.
type Backup struct {
	Number int64 `json:"number"`
	// FirstNumber is the oldest backup that a restore of this one reads.
	FirstNumber int64 `json:"first_number,omitzero"`
	// Full means that the counts cover all data, and not only the changes since the previous backup.
	Full bool `json:"full"`
	// The backup has every write that was acknowledged before StartedAt.
	StartedAt time.Time `json:"started_at,omitzero"`
	LineCount int64     `json:"line_count"`
	ByteCount int64     `json:"byte_count"`
	// Generation is the one that was active.
	Generation string `json:"generation,omitzero"`
	// Problem is set, with only Number, if the backup's manifest is missing or damaged.
	Problem string `json:"problem,omitzero"`
}

// BackupList is a page of a repository's backups, newest first.
type BackupList struct {
	// ClusterID names the cluster that writes the repository.
	ClusterID string   `json:"cluster_id"`
	Backups   []Backup `json:"backups"`
	HasMore   bool     `json:"has_more"`
	// PendingErasureCount counts the erased organizations that no restore brings back, but whose lines are still stored.
	PendingErasureCount int64 `json:"pending_erasure_count"`
}

// BackupTaskRequest starts work on the repository at URL, which is file:///DIRECTORY or s3://BUCKET/PREFIX.
type BackupTaskRequest struct {
	Action string `json:"action"`
	URL    string `json:"url"`
	// Full makes BackupCreate copy all data, so that the earlier backups can be pruned.
	Full bool `json:"full,omitzero"`
	// Backup limits BackupVerify to what a restore of that number reads.
	Backup int64 `json:"backup,omitzero"`
	// KeepSeconds is required for BackupPrune. The backups up to this age stay, and so does the latest.
	KeepSeconds *int64 `json:"keep_seconds,omitzero"`
	// Org is required for BackupErase.
	Org string `json:"org,omitzero"`
}

// BackupTask is the progress or the result of a BackupTaskRequest.
type BackupTask struct {
	ID   string `json:"id"`
	Done bool   `json:"done"`
	// Step is "waiting", "base", "backup", "erase", "prune" or "verify" until the task is done.
	Step string `json:"step,omitzero"`
	// LineCount and ByteCount cover what the task has written or read.
	LineCount int64 `json:"line_count"`
	ByteCount int64 `json:"byte_count"`
	// Backup is the one that BackupCreate has taken, or the latest that BackupVerify has found intact.
	Backup *Backup `json:"backup,omitzero"`
	// BackupCount counts the intact backups for BackupVerify, and the deleted ones for BackupPrune.
	BackupCount int64 `json:"backup_count"`
	// Problems names up to 100 missing or damaged objects.
	Problems []string `json:"problems,omitzero"`
	// FailureCode is an error code. It and Failure are set if the task has failed.
	FailureCode string `json:"failure_code,omitzero"`
	Failure     string `json:"failure,omitzero"`
}

// BackupSchedule makes the cluster take a backup to URL at an interval.
type BackupSchedule struct {
	URL             string `json:"url"`
	IntervalSeconds int64  `json:"interval_seconds"`
	// KeepSeconds, unless it is 0, also prunes as BackupTaskRequest.KeepSeconds does.
	KeepSeconds int64 `json:"keep_seconds,omitzero"`
}

// BackupScheduleStatus is a schedule with its latest outcome.
type BackupScheduleStatus struct {
	BackupSchedule
	LastBackup *Backup `json:"last_backup,omitzero"`
	Failure    string  `json:"failure,omitzero"`
}

// BackupScheduleList has all schedules of the cluster.
type BackupScheduleList struct {
	Schedules []BackupScheduleStatus `json:"schedules"`
}

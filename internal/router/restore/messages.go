// Package restore converts the requests and responses of backups and restores.
package restore

import (
	"bytes"
	"cmp"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/upload"
)

const (
	// maxLabelBytes bounds positions and fingerprints, which every partition stores.
	maxLabelBytes = 256
	// maxBatchLineCount bounds the memory of a parsed request.
	maxBatchLineCount = 10_000
)

var stateByPhase = map[pb.RestorePhase]string{
	pb.RestorePhase_RESTORE_PHASE_PREPARING:  api.RestorePreparing,
	pb.RestorePhase_RESTORE_PHASE_RECEIVING:  api.RestoreReceiving,
	pb.RestorePhase_RESTORE_PHASE_APPLYING:   api.RestoreApplying,
	pb.RestorePhase_RESTORE_PHASE_IDLE:       api.RestoreStandby,
	pb.RestorePhase_RESTORE_PHASE_ACTIVATING: api.RestoreActivating,
	pb.RestorePhase_RESTORE_PHASE_CANCELING:  api.RestoreCanceling,
	pb.RestorePhase_RESTORE_PHASE_ACTIVE:     api.RestoreActive,
	pb.RestorePhase_RESTORE_PHASE_CANCELED:   api.RestoreCanceled,
}

// FormatRestore returns the public form of restore. progress may be nil.
func FormatRestore(restore *pb.Restore, progress *pb.UploadProgress) api.Restore {
	formatted := api.Restore{
		ID: restore.Id, Org: restore.Org, State: stateByPhase[restore.Phase], Position: restore.Position, Failure: restore.Failure,
		BackupCount: int64(restore.BackupCount), LineCount: int64(restore.LineCount), LastUploadNumber: int64(restore.UploadNumber),
		ErasedOrgCount: int64(restore.ErasedOrgCount), Warning: restore.Warning,
	}
	if restore.BackupCount > 0 {
		if restore.CommitTime > 1 { // A recovery sets 0 or 1 if it does not know the time.
			formatted.CommittedAt = time.Unix(restore.CommitTime, 0).UTC()
		}
	} else if formatted.State == api.RestoreStandby {
		formatted.State = api.RestoreEmpty
	}
	if upload := restore.Upload; upload != nil {
		formatted.Upload = &api.RestoreUpload{
			Number: formatted.LastUploadNumber, Format: int(upload.FormatVersion), Org: upload.Org, After: upload.After,
			Fingerprint: upload.Fingerprint, StreamCount: int(upload.StreamCount),
		}
	}
	if progress != nil {
		formatted.UploadProgress = &api.UploadProgress{LineCount: int64(progress.LineCount)}
		for _, index := range progress.CompleteIndexes {
			formatted.UploadProgress.StreamOffsets = append(formatted.UploadProgress.StreamOffsets, int64(index))
		}
	}
	if source := restore.Source; source != nil {
		formatted.Source = &api.RestoreSource{URL: source.Url, Org: source.Org, Backup: int64(source.Sequence), Follow: source.Follows, Activate: source.Activates}
		if formatted.Failure = cmp.Or(restore.Failure, source.Failure); restore.LastBackup != nil {
			formatted.Backup, formatted.BackupStartedAt = int64(restore.LastBackup.Sequence), time.Unix(0, restore.LastBackup.StartTime).UTC()
		}
		if progress != nil {
			// The indexes of the controller's streams are no offsets.
			if formatted.UploadProgress.StreamOffsets = nil; restore.Org == "" {
				formatted.UploadProgress.TotalLineCount = int64(restore.Upload.MaxLineCount)
			}
		}
	}
	return formatted
}

func checkInteger(name string, value, minValue, maxValue int64) error {
	if value < minValue || value > maxValue {
		return apierror.New(apierror.InvalidRequest, "%s is %d, expected %d to %d", name, value, minValue, maxValue)
	}
	return nil
}

func checkLabel(name, value string, minBytes int64) error {
	return checkInteger("the length of "+name, int64(len(value)), minBytes, maxLabelBytes)
}

// ParseUploadStart validates the request that starts an upload. The controller compares its Org with the restore's.
func ParseUploadStart(upload api.RestoreUpload) (*pb.RestoreUploadStart, error) {
	start := &pb.RestoreUploadStart{UploadNumber: uint64(upload.Number), Upload: &pb.RestoreUpload{
		FormatVersion: uint32(upload.Format), Org: upload.Org, After: upload.After, Fingerprint: upload.Fingerprint, StreamCount: uint32(upload.StreamCount),
	}}
	return start, cmp.Or(
		checkInteger("number", upload.Number, 1, math.MaxInt64), checkInteger("format", int64(upload.Format), backup.FeedVersion, backup.CutVersion),
		checkInteger("stream_count", int64(upload.StreamCount), 1, api.MaxUploadStreamCount),
		checkLabel("after", upload.After, 0), checkLabel("fingerprint", upload.Fingerprint, 1))
}

// ParseCommit validates the request that completes an upload.
func ParseCommit(commit api.CommitUploadRequest) (*pb.RestoreCommit, error) {
	return &pb.RestoreCommit{UploadNumber: uint64(commit.Number), LineCount: uint64(commit.LineCount), Position: commit.Position}, cmp.Or(
		checkInteger("number", commit.Number, 1, math.MaxInt64), checkInteger("line_count", commit.LineCount, 0, math.MaxInt64),
		checkLabel("position", commit.Position, 1))
}

// ParseBatch validates a request with lines.
func ParseBatch(restoreID string, query url.Values, body []byte) (_ *upload.Batch, err error) {
	getInteger := func(name string, minValue, maxValue int64) int64 {
		value, parseErr := strconv.ParseInt(query.Get(name), 10, 64)
		if parseErr != nil {
			parseErr = apierror.New(apierror.InvalidRequest, "the query parameter %s is %.40q, expected an integer", name, query.Get(name))
		}
		err = cmp.Or(err, parseErr, checkInteger(name, value, minValue, maxValue))
		return value
	}
	batch := &upload.Batch{Record: &pb.RestoreRecord{
		RestoreId: restoreID, UploadNumber: uint64(getInteger("upload", 1, math.MaxInt64)),
		Stream: uint32(getInteger("stream", 0, api.MaxUploadStreamCount-1)), CompleteIndex: uint64(getInteger("offset", 0, math.MaxInt64)),
	}}
	formatVersion := getInteger("format", backup.FeedVersion, backup.CutVersion)
	if err != nil {
		return nil, err
	}
	batch.FirstIndex = batch.Record.CompleteIndex
	batch.Lines, err = parseLines(int(formatVersion), body)
	return batch, err
}

// parseLines returns the lines of a request's body, whose backup has formatVersion.
func parseLines(formatVersion int, body []byte) (lines []*pb.Operation, _ error) {
	parseLine := backup.ParseLine
	if formatVersion == backup.FeedVersion {
		parseLine = backup.ParseFeedLine
	}
	for text := range bytes.Lines(body) {
		if len(lines) == maxBatchLineCount {
			return nil, apierror.New(apierror.TooLarge, "the request exceeds the limit of %d lines", maxBatchLineCount)
		}
		line, err := parseLine(text)
		if err != nil {
			return nil, apierror.New(apierror.InvalidRequest, "the backup's line %.120q is invalid: %s", text, apierror.Convert(err).Detail)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

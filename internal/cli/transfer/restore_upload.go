package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
)

// A request has at most this much, or one line.
const (
	maxUploadBatchBytes     = 2 << 20
	maxUploadBatchLineCount = 2000
)

// uploadBackup sends the rest of a backup, and returns once the restore has applied it. verified is nil for a pipe.
func (r *restorer) uploadBackup(ctx context.Context, reader *backup.Reader, verified *backup.Manifest) error {
	header := reader.GetManifest().Header
	upload := client.RestoreUpload{Format: header.Version, Org: header.Org, After: header.GetParentPosition(), Fingerprint: rand.Text(), StreamCount: r.Concurrency}
	if verified != nil {
		upload.Fingerprint = verified.Checksum + "@" + verified.Position
	}
	if unfinished := r.summary.Upload; unfinished != nil && unfinished.Fingerprint == upload.Fingerprint {
		upload = *unfinished
	} else {
		upload.Number = r.summary.LastUploadNumber + 1
	}
	if err := r.startUpload(ctx, upload); err != nil {
		return err
	}
	r.reportStep("uploading")
	lineCount, readErr, err := r.sendLines(ctx, reader, upload)
	if uploaded := reader.GetManifest(); readErr == nil && err == nil && verified != nil && uploaded != *verified {
		readErr = fmt.Errorf("the file has changed since it was verified: its checksum is %s, expected %s", uploaded.Checksum, verified.Checksum)
	}
	if readErr == nil && err == nil {
		r.reportStep("applying")
		commit := client.CommitUploadRequest{Number: upload.Number, LineCount: lineCount, Position: reader.GetManifest().Position}
		err = r.setRestore(changeRestoreTo(ctx, r.api, api.RestoreStandby, func(ctx context.Context) (*client.Restore, error) {
			return r.api.CommitUpload(ctx, r.summary.ID, commit)
		}))
	}
	if ctx.Err() == nil && (readErr != nil || client.HasCode(err, client.CodeRestoreConflict) && r.summary.Upload != nil) {
		// The lines in the cluster may be damaged or incomplete, so no later call may resume them. This is refused if another call has replaced them.
		upload.Number, upload.Fingerprint = upload.Number+1, rand.Text()
		if discardErr := r.startUpload(ctx, upload); !client.HasCode(discardErr, client.CodeRestoreConflict) {
			err = cmp.Or(err, discardErr)
		}
	}
	return errors.Join(readErr, err)
}

// startUpload also reads the progress of an upload that has started earlier.
func (r *restorer) startUpload(ctx context.Context, upload client.RestoreUpload) error {
	err := r.setRestore(changeRestoreTo(ctx, r.api, api.RestoreReceiving, func(ctx context.Context) (*client.Restore, error) {
		if _, err := r.api.StartUpload(ctx, r.summary.ID, upload); err != nil {
			return nil, err
		}
		return r.api.GetRestore(ctx, r.summary.ID)
	}))
	if err == nil && *r.summary.Upload != upload {
		return newRestoreConflict("another command has started upload %d of restore %q", r.summary.Upload.Number, r.summary.ID)
	}
	return err
}

// lineBatch is consecutive lines of a stream, of which the first has the index offset.
type lineBatch struct {
	offset, lineCount int64
	lines             []byte
}

// uploadStream has one request in flight at a time.
type uploadStream struct {
	// resumeOffset counts the lines that an earlier call has sent.
	resumeOffset int64
	pending      lineBatch
	batches      chan lineBatch
}

// addLine reports whether it will send line.
func (s *uploadStream) addLine(ctx context.Context, line []byte) bool {
	if s.pending.offset < s.resumeOffset {
		s.pending.offset++
		return false
	}
	if len(s.pending.lines)+len(line) >= maxUploadBatchBytes || s.pending.lineCount == maxUploadBatchLineCount {
		s.flushLines(ctx)
	}
	s.pending.lines = append(append(s.pending.lines, line...), '\n')
	s.pending.lineCount++
	return true
}

// flushLines sends nothing once ctx has ended, so no batch follows a dropped one.
func (s *uploadStream) flushLines(ctx context.Context) {
	if s.pending.lineCount > 0 && ctx.Err() == nil {
		select {
		case s.batches <- s.pending:
		case <-ctx.Done():
		}
		s.pending = lineBatch{offset: s.pending.offset + s.pending.lineCount}
	}
}

// sendLines returns the number of the backup's lines that belong to the restore's scope.
func (r *restorer) sendLines(ctx context.Context, reader *backup.Reader, upload client.RestoreUpload) (lineCount int64, readErr, sendErr error) {
	senders, sendContext := errgroup.WithContext(ctx)
	id, limiter := r.summary.ID, newConcurrencyLimiter(r.api, r.Concurrency)
	streams := make([]uploadStream, upload.StreamCount)
	for i := range streams {
		batches := make(chan lineBatch, 1)
		streams[i] = uploadStream{resumeOffset: r.summary.UploadProgress.StreamOffsets[i], batches: batches}
		senders.Go(func() error {
			for batch := range batches {
				err := limiter.retryRequest(sendContext, func(ctx context.Context) (isLarge bool, err error) {
					return true, r.api.UploadLines(ctx, id, upload, i, batch.offset, batch.lines)
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	lineCount, readErr = r.distributeLines(sendContext, reader, streams)
	for i := range streams {
		if readErr == nil {
			streams[i].flushLines(sendContext)
		}
		close(streams[i].batches)
	}
	if sendErr = cmp.Or(senders.Wait(), ctx.Err()); errors.Is(readErr, ctx.Err()) {
		readErr = nil
	}
	return lineCount, readErr, sendErr
}

// distributeLines returns early, without an error, if ctx ends.
func (r *restorer) distributeLines(ctx context.Context, reader *backup.Reader, streams []uploadStream) (lineCount int64, _ error) {
	var parser lineKeyParser
	for ctx.Err() == nil {
		line, err := reader.ReadLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, err
		}
		org, name, err := parser.parseKey(line)
		if err != nil {
			return 0, fmt.Errorf("the backup is truncated or damaged in line %d: %v", reader.GetLineNumber(), err)
		}
		if r.Org != "" && org != r.Org {
			continue
		}
		if lineCount++; streams[xxh3.HashString(name)%uint64(len(streams))].addLine(ctx, line) {
			r.summary.SentLineCount++
		}
	}
	return lineCount, nil
}

// lineKeyParser reads no more of a line than its names, which precede its text.
type lineKeyParser struct{ decoder jsontext.Decoder }

// parseKey returns the line's organization, and its document ID or principal. An erasure has neither.
func (p *lineKeyParser) parseKey(line []byte) (org, name string, err error) {
	p.decoder.Reset(bytes.NewBuffer(line))
	if _, err = p.decoder.ReadToken(); err != nil {
		return "", "", err
	}
	for err == nil && (org == "" || name == "") && p.decoder.PeekKind() != '}' {
		var token jsontext.Token
		if token, err = p.decoder.ReadToken(); err != nil {
			break
		}
		switch token.String() {
		case "org":
			token, err = p.decoder.ReadToken()
			org = token.String()
		case "id", "principal":
			token, err = p.decoder.ReadToken()
			name = token.String()
		default:
			err = p.decoder.SkipValue()
		}
	}
	return org, name, err
}

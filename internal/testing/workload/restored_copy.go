package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	copyInterval = 3 * time.Second
	// copyStopTimeout is how long a restore outlasts Repairs.Stop. One that is left open would refuse the final read of the feed.
	copyStopTimeout = 30 * time.Second
)

// restoreCopy restores a backup of the organization as copyOrg, which must then have its documents, and erases that.
func (r *repairWriter) restoreCopy(ctx context.Context, copyOrg string) error {
	renamed, expected, err := r.exportCopy(ctx, copyOrg)
	if err != nil || renamed == nil {
		return err
	}
	restoreContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(copyStopTimeout, cancel) })()
	var attemptCount int
	err = r.sendTransition(restoreContext, copyOrg, "the restore", expected, func(ctx context.Context, router *client.Client) error {
		attemptCount++
		err := restoreOrg(ctx, router, copyOrg, renamed)
		if attemptCount > 1 && client.HasCode(err, client.CodeRestoreConflict) {
			return fmt.Errorf("a request of an earlier attempt may have arrived late: %v", err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.sendTransition(restoreContext, copyOrg, "the erasure", nil, func(ctx context.Context, router *client.Client) error {
		_, err := router.EraseOrg(ctx, copyOrg)
		return err
	})
}

// exportCopy returns a backup that names copyOrg, and its documents. The backup is nil after the organization's erasure.
func (r *repairWriter) exportCopy(ctx context.Context, copyOrg string) ([]byte, map[string]history.ExpectedDocument, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isErased {
		return nil, nil, nil
	}
	var exported bytes.Buffer
	err := r.retryUntilDone(ctx, "export "+r.org, client.IsTransient, func() error {
		exported.Reset()
		return r.runAttempt(ctx, &history.Call{Router: r.chooseRouter()}, attemptTimeout, func(ctx context.Context, router *client.Client) error {
			_, err := transfer.Export(ctx, router, &exported, transfer.ExportOptions{Org: r.org, Concurrency: 2})
			return err
		})
	})
	if err != nil {
		return nil, nil, err
	}
	renamed, err := renameBackup(&exported, copyOrg)
	return renamed, r.registers.listDocuments(), err
}

func renameBackup(input io.Reader, newOrg string) ([]byte, error) {
	reader := backup.NewReader(input)
	header, err := reader.ReadHeader()
	if err != nil {
		return nil, err
	}
	oldField, newField := fmt.Appendf(nil, `"org":%q`, header.Org), fmt.Appendf(nil, `"org":%q`, newOrg)
	header.Org = newOrg
	var output bytes.Buffer
	writer, err := backup.NewWriter(&output, header)
	for err == nil {
		var line []byte
		if line, err = reader.ReadLine(); err == nil {
			err = writer.WriteLine(bytes.Replace(line, oldField, newField, 1))
		}
	}
	if errors.Is(err, io.EOF) {
		_, err = writer.WriteTrailer()
	}
	return output.Bytes(), err
}

// restoreOrg also succeeds if an earlier call has committed the backup.
func restoreOrg(ctx context.Context, router *client.Client, org string, content []byte) error {
	existing, err := transfer.FindRestore(ctx, router, org)
	switch {
	case err == nil && existing.BackupCount > 0:
		_, err = transfer.ActivateRestore(ctx, router, existing.ID)
	case err == nil || client.HasCode(err, client.CodeNotFound):
		inputs := []transfer.RestoreInput{{Path: org, Stream: bytes.NewReader(content)}}
		_, err = transfer.Restore(ctx, router, inputs, transfer.RestoreOptions{Concurrency: 2, Activates: true})
	}
	return err
}

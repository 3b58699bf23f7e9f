package ingest

import (
	"bytes"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
)

const (
	maxReadRetryDelay          = 500 * time.Millisecond
	maxConcurrentRegisterReads = 32
)

// storedContent is what a document's registers say about an edit.
type storedContent struct {
	// version is that of the text or of the attributes, whichever is higher.
	version int64
	epoch   uint64
	// content is nil if the document is not live, or version is below the minVersion of the read.
	content *pb.Content
}

func (w *Writer) readStoredContent(ctx context.Context, partition keyspace.PartitionID, org, id string, minVersion int64) (storedContent, error) {
	return dispatch.CallAnyReplica(ctx, w.config.Dispatcher, partition, func(ctx context.Context, client pb.DataClient) (storedContent, error) {
		status, err := client.GetRegister(ctx, &pb.GetRegisterRequest{PartitionId: uint32(partition), Org: org, Name: &pb.RegisterName{Kind: api.RegisterContent, Id: id}})
		stored := storedContent{version: status.GetVersion(), epoch: status.GetRepair().GetEpoch()}
		if err != nil || stored.version < minVersion {
			return stored, err
		}
		reply, err := client.GetDocument(ctx, &pb.GetDocumentRequest{PartitionId: uint32(partition), Org: org, Id: id})
		if put := reply.GetDocument(); put != nil {
			stored.version, stored.content = put.Version, put.Content
		}
		return stored, err
	})
}

// mayConflict reports whether the edit of line may reuse a stored version with other content. Below s.version, a put may have that of the text.
func (s storedContent) mayConflict(line *Line) bool {
	switch edit := describeEdit(line); {
	case s.content == nil || edit.Version > s.version:
		return false
	case edit.IsAttributeUpdate:
		return edit.Version == s.version && edit.ContentHash != document.HashContent(nil, s.content.Attributes)
	case edit.Version == s.version:
		return edit.ContentHash != document.HashContent(s.content.TextDigest, s.content.Attributes)
	default:
		return !bytes.Equal(line.Operation.Content.GetTextDigest(), s.content.TextDigest)
	}
}

// SetGrantAwaits sets what a grant in a later request must await for each withheld edit of lines. That is the next
// version if the edit reuses a stored one, or if its partition does not answer. Each partition costs at most one timeout.
// Its reads can take seconds, so it must follow all writes of the bulk request.
func (r *Request) SetGrantAwaits(ctx context.Context, lines []*Line) {
	ctx, cancel := context.WithDeadline(ctx, r.bulk.EditDeadline)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentRegisterReads)
	for _, line := range lines {
		if !document.IsEdit(line.Operation) || !apierror.HasCode(line.Err, apierror.Withheld) {
			continue
		}
		reads.Go(func() error {
			awaited := &api.AwaitedEdit{Version: line.Operation.Version, Epoch: int64(line.Operation.Epoch)}
			if stored, isKnown := r.readReplacedContent(ctx, line.Operation); !isKnown || stored.mayConflict(line) {
				awaited.Version, awaited.Epoch = min(awaited.Version, math.MaxInt64-1)+1, max(awaited.Epoch, int64(stored.epoch))
			}
			if line.GrantAwaits = awaited; line.Operation.Kind != kindPut {
				awaited.Version, awaited.AwaitedAttributesVersion = 0, awaited.Version
			}
			return nil
		})
	}
	_ = reads.Wait() // No read returns its error.
}

func (r *Request) readReplacedContent(ctx context.Context, edit *pb.Operation) (_ storedContent, isKnown bool) {
	current, err := r.writer.config.WaitForMap(ctx)
	if err != nil {
		return storedContent{}, false
	}
	key := keyspace.GetOperationKey(edit)
	if current.IsInGap(key) {
		return storedContent{}, true
	}
	partition := current.FindPartition(key).ID
	if _, hasFailed := r.unreadablePartitions.Load(partition); hasFailed {
		return storedContent{}, false
	}
	// A node refuses the reads of large texts while it holds other replies.
	for delay := overloadRetryDelay; ; delay = min(2*delay, maxReadRetryDelay) {
		readContext, cancel := context.WithTimeout(ctx, r.bulk.Record/2)
		stored, err := r.writer.readContent(readContext, partition, edit.Org, edit.Id, edit.Version)
		if err != nil && (readContext.Err() != nil || apierror.HasCode(err, apierror.Unavailable)) {
			r.unreadablePartitions.Store(partition, nil)
		}
		if cancel(); !apierror.HasCode(err, apierror.Overloaded) || !ctxtime.TrySleep(ctx, delay) {
			return stored, err == nil
		}
	}
}

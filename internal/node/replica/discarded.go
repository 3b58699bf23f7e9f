package replica

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// Redactor deletes erased organizations from the data of a node's earlier identities. It is not safe for concurrent use.
type Redactor struct {
	config     Config
	erasedOrgs []string
	isErased   map[string]bool
}

// NewRedactor returns a Redactor that knows no erasure yet.
func (s *textService) NewRedactor() *Redactor {
	return &Redactor{config: s.config, isErased: map[string]bool{}}
}

// FetchErasures asks all other nodes, and reports whether they have a new erasure.
func (r *Redactor) FetchErasures(ctx context.Context) (hasNewErasure bool) {
	for _, org := range r.config.fetchErasedOrgs(ctx, r.config.GetMap().Nodes, keyspace.FullRange) {
		if !r.isErased[org] {
			r.erasedOrgs, r.isErased[org], hasNewErasure = append(r.erasedOrgs, org), true, true
		}
	}
	return hasNewErasure
}

// RedactEntry is that of changelog.RedactableStateMachine.
func (r *Redactor) RedactEntry(data []byte) []byte {
	return redactRecord(data, func(operation *pb.Operation) bool { return r.isErased[operation.Org] })
}

// RedactIdentity redacts log and directory, the Config.Directory of the same identity. It redacts what is readable, also after an error.
func (r *Redactor) RedactIdentity(ctx context.Context, directory string, log changelog.DiscardedLog) error {
	// Segments are derived from the store.
	err := r.config.FS.RemoveAll(r.config.FS.PathJoin(directory, segmentsName))
	return errors.Join(err, log.RedactEntries(r.RedactEntry), r.redactStore(ctx, directory, log))
}

func (r *Redactor) redactStore(ctx context.Context, directory string, log changelog.DiscardedLog) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	config := r.config
	config.Directory, config.OnFatalError, config.PurgeLog, config.Logger = directory, cancel, nil, config.Logger.With("directory", directory)
	discarded, err := config.openStore()
	if err != nil {
		return err
	}
	restoreErr := log.RemoveSnapshots(func(id changelog.GroupID, index uint64, stream io.Reader) error {
		if id == changelog.ControlGroupID {
			return nil // Every node has the map.
		}
		return discarded.RestorePartition(keyspace.PartitionID(id), index, stream)
	})
	discarded.DiscardStagedFiles()
	err = discarded.ScanPartitions(func(id keyspace.PartitionID, stored *pb.StoredPartition) error {
		if stored.Range == nil {
			return nil
		}
		batch := discarded.NewBatch(id)
		return errors.Join(batch.CommitRedaction(stored, r.erasedOrgs), batch.Close())
	})
	// The scrub runs even if no partition has changed: the text files can hold texts that were appended after the last flush.
	if err = errors.Join(err, discarded.PurgeErasures(ctx)); err == nil {
		// No view can read a superseded text, so none is retained.
		if err = discarded.SweepTexts(time.Now().Add(supersededTextRetention)); err == nil {
			err = discarded.ScrubFiles(ctx)
		}
	}
	return errors.Join(restoreErr, err, context.Cause(ctx), discarded.Close())
}

package replica

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// TextProtocol names the download service that NewTextSender answers.
const TextProtocol = "texts"

// stagingState holds the files that a replica has fetched for a snapshot, until its restore.
type stagingState struct {
	// mutex is held during StageSnapshot, and guards the other fields. It follows applyMutex.
	mutex sync.Mutex
	// owner is nil while nothing is staged.
	owner *replica
	rows  *store.StagedSnapshot
}

var (
	_ changelog.StagingStateMachine = (*replica)(nil)
	_ changelog.ManifestSnapshot    = pacedSnapshot{}
)

// StageSnapshot implements changelog.StagingStateMachine. A replica without state copies the segments of its ready generations meanwhile.
// Any other learns from its next catalog which it lacks.
func (r *replica) StageSnapshot(ctx context.Context, transfer changelog.SnapshotTransfer, manifest io.Reader, output io.Writer) (changelog.StagedSnapshot, error) {
	header, err := store.ReadSnapshotHeader(manifest)
	if err == nil {
		err = r.registry.reserveRange(r, header.Partition)
	}
	if err != nil {
		return nil, err
	}
	s, config, start := &r.staging, &r.registry.config, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err // Destroy may have run.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var segmentCopy sync.WaitGroup
	if s.owner = r; r.state.Load() == nil {
		segmentCopy.Go(func() { stageSegments(ctx, r, transfer, header.Configuration) })
	}
	s.rows, err = r.registry.store.StageSnapshot(ctx, r.id, header, manifest, !r.isDiverged.Load(), store.TextSources{
		Count: len(transfer.Sources), CheckSpace: transfer.CheckSpace, ReportProgress: transfer.ReportProgress,
		Download: func(ctx context.Context, source int, request *pb.CopyTextsRequest, consume func(io.Reader) error) error {
			return config.downloadFromNode(ctx, transfer.Sources[source], TextProtocol, request, transfer.Timeout, consume)
		},
	}, output)
	textDuration := time.Since(start)
	if err != nil {
		cancel()
	}
	if segmentCopy.Wait(); err != nil {
		s.releaseFilesLocked()
		return nil, err
	}
	config.Logger.Info("staged a snapshot", "partition", r.id, "changed_rows", s.rows.ChangedRowCount, "text_bytes", s.rows.FetchedBytes,
		"text_duration", textDuration.Round(time.Millisecond), "duration", time.Since(start).Round(time.Millisecond))
	return stagedSnapshot{s.rows, s}, nil
}

// stageSegments leaves what it cannot copy to the scans that follow the restore.
func stageSegments(ctx context.Context, r *replica, transfer changelog.SnapshotTransfer, configuration *pb.Configuration) {
	var voters []generation.NodeID
	for _, node := range transfer.Voters {
		voters = append(voters, generation.NodeID(node))
	}
	for i, key := range composite.ListReadyIndexes(configuration) {
		err := r.registry.indexer.GetStagedSegments(r.id).CopyIndex(ctx, r, key, voters, transfer.Rank+i, transfer.ReportProgress)
		if err != nil && ctx.Err() == nil {
			r.registry.config.Logger.Info("cannot copy segments", "partition", r.id, "index", key.ID, "error", err)
		}
	}
}

// stagedSnapshot implements changelog.StagedSnapshot.
type stagedSnapshot struct {
	*store.StagedSnapshot
	state *stagingState
}

func (s stagedSnapshot) Discard() { s.state.releaseFiles() }

// releaseFiles deletes the files that no restore has adopted.
func (s *stagingState) releaseFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseFilesLocked()
}

func (s *stagingState) releaseFilesLocked() {
	if s.rows != nil {
		s.rows.Discard()
	}
	if r := s.owner; r != nil {
		segments := r.registry.indexer.GetStagedSegments(r.id)
		if err := segments.Discard(); err != nil {
			r.registry.config.Logger.Error("cannot delete the segments of a snapshot", "partition", r.id, "error", err)
			r.registry.removals.RetryOnError(err, func() error {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				if s.owner != nil {
					return nil // The next release covers them.
				}
				return segments.Discard()
			})
		}
	}
	s.owner, s.rows = nil, nil
}

// NewTextSender returns the handler of TextProtocol. waitForBudget is changelog.Host.WaitForSnapshotBudget.
func (s *textService) NewTextSender(waitForBudget func(context.Context, int) error) transport.DownloadHandler {
	return func(ctx context.Context, encoded []byte, response io.Writer) error {
		request := &pb.CopyTextsRequest{}
		if err := request.UnmarshalVT(encoded); err != nil {
			return err
		}
		return s.useStore(func() error {
			offer, paced := s.store.FindOffer(request.TransferId), s.config.Pressure.PaceReplicaPart(ctx, response)
			return s.store.SendTexts(request, offer, writerFunc(func(data []byte) (int, error) {
				if offer != nil && offer.IsUrgent() {
					return response.Write(data)
				}
				if err := waitForBudget(ctx, len(data)); err != nil {
					return 0, err
				}
				return paced.Write(data)
			}))
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

package build

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

// DownloadFunc is Peers.Download.
type DownloadFunc func(ctx context.Context, node NodeID, request *pb.CopySegmentsRequest, readTimeout time.Duration, consume func(io.Reader) error) error

// RemoteBuilder builds the units that replicas on other nodes delegate to this one. It keeps nothing once their requests have ended.
type RemoteBuilder struct {
	// Context ends when the node stops.
	Context  context.Context
	Capacity *Capacity
	Logger   *slog.Logger
	// GetWorkerLimit returns the number of workers for which the node has cores, or 0 if it must not build.
	GetWorkerLimit func() int
	// BuildFile waits for an idle-priority worker, and passes the resulting file to use.
	BuildFile func(ctx context.Context, scheme []byte, unitBytes int64, texts builder.TextSource, use func(File)) error

	running sync.WaitGroup
	mutex   sync.Mutex
	units   map[remoteKey]*remoteUnit
}

type remoteKey struct {
	partitionID    uint32
	generationID   uint64
	generationUUID string
	unit           UnitID
}

func newRemoteKey(request *pb.CopySegmentsRequest) remoteKey {
	return remoteKey{request.GetPartitionId(), request.GetGenerationId(), string(request.GetGenerationUuid()), decodeUnitID(request.GetUnit())}
}

// remoteUnit exists from its reservation until no request has used it for 2*ClaimTimeout. RemoteBuilder.mutex guards its counts.
type remoteUnit struct {
	*unit
	// requested is closed at the first request.
	requested                         chan struct{}
	runningRequestCount, requestCount int
}

// ReserveWorker accepts a unit if this node is clearly ahead of the caller's, and has at least half as many free cores.
func (b *RemoteBuilder) ReserveWorker(request *pb.ReserveWorkerRequest, download DownloadFunc) bool {
	key, workerLimit := newRemoteKey(request.Texts), b.GetWorkerLimit()
	isAhead := remoteTimeFactor*b.Capacity.progress.estimateRemainingSeconds(0)+minRemoteGainSeconds < request.RemainingSeconds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The node's own units keep half of the workers, if they need them.
	remoteCount := b.countUnbuiltUnitsLocked()
	hasWorker := 2*remoteCount < workerLimit || max(remoteCount, int(b.Capacity.BuildCount.Load())) < workerLimit
	if !isAhead || !hasWorker || b.Capacity.hasSendBacklog() || 2*workerLimit < int(request.WorkerCount) || b.units[key] != nil || b.Context.Err() != nil {
		return false
	}
	reserved := &remoteUnit{unit: newUnit(key.unit), requested: make(chan struct{})}
	reserved.isBuiltHere.Store(true)
	if b.units == nil {
		b.units = map[remoteKey]*remoteUnit{}
	}
	b.units[key] = reserved
	ctx, cancel := context.WithCancel(b.Context)
	b.running.Go(func() { b.buildUnit(ctx, reserved, request, download) })
	b.running.Go(func() {
		defer cancel()
		b.waitUntilUnused(key, reserved)
	})
	return true
}

func (b *RemoteBuilder) countUnbuiltUnitsLocked() (count int) {
	for _, reserved := range b.units {
		if !reserved.hasFile() {
			count++
		}
	}
	return count
}

// buildUnit keeps the file until ctx ends.
func (b *RemoteBuilder) buildUnit(ctx context.Context, reserved *remoteUnit, request *pb.ReserveWorkerRequest, download DownloadFunc) {
	select {
	case <-reserved.requested:
	case <-ctx.Done():
		return
	}
	b.Capacity.BuildCount.Add(1)
	finishBuild := sync.OnceFunc(func() {
		b.Capacity.endBuild()
		close(reserved.obtained)
	})
	defer finishBuild()
	texts := func(addText func(string, builder.Text) error) error {
		return download(ctx, NodeID(request.NodeId), request.Texts, CopyTimeout, func(response io.Reader) error {
			input := bufio.NewReaderSize(response, textBufferBytes)
			if err := builder.ReadTexts(frame.NewReader(input))(addText); err != nil {
				return err
			}
			// Only a response that is read to its end keeps the connection.
			_, err := io.Copy(io.Discard, input)
			return err
		})
	}
	err := b.BuildFile(ctx, request.Scheme, request.UnitBytes, texts, func(file File) {
		reserved.file = file
		finishBuild()
		<-ctx.Done()
	})
	if err != nil && ctx.Err() == nil {
		b.Logger.Info("cannot build a unit for another node", "node", request.NodeId, "partition", request.Texts.GetPartitionId(), "error", err)
	}
}

func (b *RemoteBuilder) waitUntilUnused(key remoteKey, reserved *remoteUnit) {
	for previousCount, isUsed := 0, true; isUsed && ctxtime.TrySleep(b.Context, 2*ClaimTimeout); {
		b.mutex.Lock()
		if isUsed = reserved.runningRequestCount > 0 || reserved.requestCount > previousCount; !isUsed {
			delete(b.units, key)
		}
		previousCount = reserved.requestCount
		b.mutex.Unlock()
	}
}

// SendUnit is Scan.SendUnit. It writes nothing, and reports false, unless the unit is reserved here.
func (b *RemoteBuilder) SendUnit(ctx context.Context, request *pb.CopySegmentsRequest, output, pacedOutput io.Writer) (isReserved bool, err error) {
	b.mutex.Lock()
	sent := b.units[newRemoteKey(request)]
	if sent == nil || request.Unit == nil || request.RequestsTexts {
		b.mutex.Unlock()
		return false, nil
	}
	sent.runningRequestCount++
	if sent.requestCount++; sent.requestCount == 1 {
		close(sent.requested)
	}
	b.mutex.Unlock()
	defer func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		sent.runningRequestCount--
	}()
	return true, b.Capacity.sendUnit(ctx, sent.unit, unitResponse{request, output}, pacedOutput)
}

// Wait returns once Context has ended and all units are released.
func (b *RemoteBuilder) Wait() {
	// Afterwards, no reservation can start a goroutine.
	b.mutex.Lock()
	b.mutex.Unlock() //nolint:staticcheck // The critical section is only a barrier.
	b.running.Wait()
}

package generation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// A chunk and its framing fit 128 KiB.
	chunkBytes = 127 << 10
	// copyFileBytes is the size after which a copy of whole organizations starts another file.
	copyFileBytes = 16 << 20
	// A peer can learn of a claim before its holder does, but only by this many keepalive intervals.
	maxQueuedIntervals = 4
)

// ClaimUnit gives a unit to the first node that asks, and again if its builder has failed.
func (g *Generation) ClaimUnit(request *pb.ClaimUnitRequest) *pb.ClaimUnitResponse {
	s, id := g.bulk, decodeUnitID(request.Unit)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.builders[id]; current == 0 || current == NodeID(request.FailedNodeId) {
		s.builders[id] = NodeID(request.NodeId)
	}
	return &pb.ClaimUnitResponse{BuilderNodeId: uint64(s.builders[id])}
}

// SendSegments answers a CopySegments request. send must not retain its argument.
func (g *Generation) SendSegments(ctx context.Context, request *pb.CopySegmentsRequest, send func(*pb.SegmentChunk) error) error {
	defer g.files.pinFiles().release()
	if request.Round != nil {
		return g.sendRound(ctx, request.Round, send)
	}
	if request.Unit != nil {
		entries, err := g.bulk.waitForUnit(ctx, decodeUnitID(request.Unit), send)
		if err != nil {
			return err
		}
		return sendFile(entries, send)
	}
	var entries []segment.Entry
	var size int
	for _, name := range request.Orgs {
		org := g.catalog.GetOrg(name)
		if org == nil {
			continue
		}
		for live := range g.getOrgIndex(org).published.Load().index.GetSegments() {
			entries = append(entries, segment.Entry{Org: name, Segment: live})
			if size += live.GetSize(); size >= copyFileBytes {
				if err := g.indexer.sendPacedFile(ctx, entries, send); err != nil {
					return err
				}
				entries, size = nil, 0
			}
		}
	}
	return g.indexer.sendPacedFile(ctx, entries, send)
}

// sendPacedFile lets a copy that no build paces back off like one.
func (x *Indexer) sendPacedFile(ctx context.Context, entries []segment.Entry, send func(*pb.SegmentChunk) error) error {
	return sendFile(entries, func(chunk *pb.SegmentChunk) error {
		return errors.Join(x.Pressure.Spend(ctx, pressure.Build, int64(len(chunk.Data))), send(chunk))
	})
}

// waitForUnit returns the segments of a unit that this replica builds, and sends keepalives until then.
func (s *bulkScan) waitForUnit(ctx context.Context, id unitID, send func(*pb.SegmentChunk) error) ([]segment.Entry, error) {
	s.mutex.Lock()
	awaited := s.units[id]
	s.mutex.Unlock()
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for intervalCount := 0; awaited != nil && (intervalCount < maxQueuedIntervals || awaited.isBuiltHere.Load()); intervalCount++ {
		select {
		case <-awaited.obtained:
			if awaited.file != nil {
				return awaited.file.entries, nil
			}
			awaited = nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
			if err := send(&pb.SegmentChunk{}); err != nil {
				return nil, err
			}
		}
	}
	return nil, apierror.New(apierror.ReplicaNotReady, "this replica does not build unit %+v", id)
}

// chunkWriter sends what is written to it.
type chunkWriter func(*pb.SegmentChunk) error

func (send chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := send(&pb.SegmentChunk{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func sendFile(entries []segment.Entry, send func(*pb.SegmentChunk) error) error {
	if len(entries) == 0 {
		return nil
	}
	if err := segment.WriteFile(chunkWriter(send), entries); err != nil {
		return err
	}
	return send(&pb.SegmentChunk{EndsFile: true})
}

package generation

import (
	"context"
	"io"
	"net/http/httputil"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
)

const (
	// copyFileBytes is the size after which a copy of whole organizations starts another file.
	copyFileBytes = 16 << 20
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

// SendSegments writes the response to request.
func (g *Generation) SendSegments(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) error {
	defer g.files.pinFiles().release()
	switch {
	case request.Round != nil:
		return g.sendRound(ctx, request.Round, response)
	case request.Unit != nil:
		return g.bulk.sendUnit(ctx, decodeUnitID(request.Unit), response)
	default:
		return g.sendOrgs(ctx, request.Orgs, response)
	}
}

func (g *Generation) sendOrgs(ctx context.Context, names []string, response io.Writer) error {
	var files [][]segment.Entry
	lastFileBytes := copyFileBytes
	for _, name := range names {
		org := g.catalog.GetOrg(name)
		if org == nil {
			continue
		}
		for live := range g.getOrgIndex(org).published.Load().index.GetSegments() {
			if lastFileBytes >= copyFileBytes {
				files, lastFileBytes = append(files, nil), 0
			}
			files[len(files)-1] = append(files[len(files)-1], segment.Entry{Org: name, Segment: live})
			lastFileBytes += live.GetSize()
		}
	}
	for _, entries := range files {
		output := httputil.NewChunkedWriter(pacedWriter{ctx, g.indexer.Pressure, response})
		if err := segment.WriteFile(output, entries); err != nil {
			return err
		}
		if err := output.Close(); err != nil {
			return err
		}
	}
	return nil
}

// pacedWriter keeps the disk reads of a copy within the budget of builds.
type pacedWriter struct {
	context  context.Context
	pressure *pressure.Controller
	output   io.Writer
}

func (w pacedWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, fileBufferBytes) {
		if err := w.pressure.Spend(w.context, pressure.Build, int64(len(chunk))); err != nil {
			return 0, err
		}
		if _, err := w.output.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// sendUnit waits for a unit that this replica builds. A peer can learn of a claim up to claimTimeout before its holder.
func (s *bulkScan) sendUnit(ctx context.Context, id unitID, response io.Writer) error {
	s.mutex.Lock()
	awaited := s.units[id]
	s.mutex.Unlock()
	for isExpected := awaited != nil; isExpected; {
		select {
		case <-awaited.obtained:
			if awaited.file != nil {
				return segment.WriteFile(response, awaited.file.entries)
			}
			isExpected = false
		case <-time.After(2 * claimTimeout):
			isExpected = awaited.isBuiltHere.Load()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return apierror.New(apierror.ReplicaNotReady, "this replica does not build unit %+v", id)
}

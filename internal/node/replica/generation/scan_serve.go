package generation

import (
	"context"
	"io"
	"net/http/httputil"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// copyFileBytes is the size after which a copy of whole organizations starts another file.
	copyFileBytes    = 16 << 20
	sendsPerReceiver = 2
	// unitBuiltSignal precedes the file of a unit, and the wait for its turn.
	unitBuiltSignal = "\x01"
)

// ClaimUnit gives a unit to the first node that asks, and again if its builder has failed.
func (ix *Index) ClaimUnit(request *pb.ClaimUnitRequest) *pb.ClaimUnitResponse {
	ix.bulk.isInUse.Store(true)
	return &pb.ClaimUnitResponse{BuilderNodeId: uint64(ix.bulk.decideClaim(request))}
}

func (s *bulkScan) decideClaim(request *pb.ClaimUnitRequest) NodeID {
	id := decodeUnitID(request.Unit)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.builders[id]; current == 0 || current == NodeID(request.FailedNodeId) {
		s.builders[id] = NodeID(request.NodeId)
	}
	return s.builders[id]
}

// ListUnits returns the units that this replica offers.
func (ix *Index) ListUnits() *pb.ListUnitsResponse {
	ix.bulk.isInUse.Store(true)
	ix.bulk.mutex.Lock()
	defer ix.bulk.mutex.Unlock()
	response := &pb.ListUnitsResponse{}
	for id := range ix.bulk.units {
		response.Units = append(response.Units, id.encode())
	}
	return response
}

// SendSegments writes the response to request.
func (ix *Index) SendSegments(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) error {
	defer ix.files.pinFiles().release()
	switch {
	case request.Round != nil:
		return ix.sendRound(ctx, request.Round, response)
	case request.Unit != nil:
		return ix.bulk.sendUnit(ctx, request, ix.indexer.Pressure.PaceSends(ctx, response))
	default:
		return ix.sendOrgs(ctx, request.Orgs, ix.indexer.Pressure.PaceReplicaCopy(ctx, ix.indexer.Pressure.PaceSends(ctx, response)))
	}
}

func (ix *Index) sendOrgs(ctx context.Context, names []string, response io.Writer) error {
	var files [][]segment.Entry
	lastFileBytes := copyFileBytes
	for _, name := range names {
		org := ix.catalog.GetOrg(name)
		if org == nil {
			continue
		}
		for live := range ix.getOrgIndex(org).published.Load().index.GetSegments() {
			if lastFileBytes >= copyFileBytes {
				files, lastFileBytes = append(files, nil), 0
			}
			files[len(files)-1] = append(files[len(files)-1], segment.Entry{Org: name, Segment: live})
			lastFileBytes += live.GetSize()
		}
	}
	for _, entries := range files {
		output := httputil.NewChunkedWriter(response)
		if err := segment.WriteFile(output, entries); err != nil {
			return err
		}
		if err := output.Close(); err != nil {
			return err
		}
	}
	return nil
}

// sendInTurn sends few files to a receiver at a time. On a slow network the others then have cost nothing yet,
// if the receiver builds them first.
func (x *Indexer) sendInTurn(ctx context.Context, receiver NodeID, entries []segment.Entry, response io.Writer) error {
	x.mutex.Lock()
	if x.sendSlots[receiver] == nil {
		x.sendSlots[receiver] = semaphore.NewWeighted(sendsPerReceiver)
	}
	slots := x.sendSlots[receiver]
	x.mutex.Unlock()
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return segment.WriteFile(response, entries)
}

func (s *bulkScan) sendUnit(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) error {
	s.isInUse.Store(true)
	id := decodeUnitID(request.Unit)
	s.mutex.Lock()
	awaited := s.units[id]
	s.mutex.Unlock()
	if awaited != nil && !request.RequiresFinishedUnit {
		awaited.waitUntilObtained(ctx)
	}
	if awaited == nil || !awaited.hasFile() {
		// Unlike an error, an empty response keeps the connection.
		return nil
	}
	if _, err := io.WriteString(response, unitBuiltSignal); err != nil {
		return err
	}
	return s.owner.indexer.sendInTurn(ctx, NodeID(request.NodeId), awaited.file.entries, response)
}

// waitUntilObtained waits only for a unit that this replica builds. A peer can learn of a claim up to claimTimeout before its holder.
func (u *unit) waitUntilObtained(ctx context.Context) {
	for isExpected := true; isExpected; isExpected = u.isBuiltHere.Load() {
		select {
		case <-u.obtained:
			return
		case <-ctx.Done():
			return
		case <-time.After(2 * claimTimeout):
		}
	}
}

func (u *unit) hasFile() bool {
	select {
	case <-u.obtained:
		return u.file != nil
	default:
		return false
	}
}

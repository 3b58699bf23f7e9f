package build

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	sendsPerReceiver = 2
	// unitBuiltSignal precedes the file of a unit, and the wait for its turn.
	unitBuiltSignal = "\x01"
)

// ClaimUnit gives a unit to the first node that asks, and again if its builder has failed.
func (s *Scan) ClaimUnit(request *pb.ClaimUnitRequest) *pb.ClaimUnitResponse {
	s.IsInUse.Store(true)
	return &pb.ClaimUnitResponse{BuilderNodeId: uint64(s.decideClaim(request))}
}

func (s *Scan) decideClaim(request *pb.ClaimUnitRequest) NodeID {
	id := decodeUnitID(request.Unit)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.builders[id]; current == 0 || current == NodeID(request.FailedNodeId) {
		s.builders[id] = NodeID(request.NodeId)
	}
	return s.builders[id]
}

// ListUnits returns the units that this replica offers.
func (s *Scan) ListUnits() *pb.ListUnitsResponse {
	s.IsInUse.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &pb.ListUnitsResponse{}
	for id := range s.units {
		response.Units = append(response.Units, id.encode())
	}
	return response
}

// sendInTurn sends few files to a receiver at a time. On a slow network the others then have cost nothing yet,
// if the receiver builds them first.
func (c *Capacity) sendInTurn(ctx context.Context, receiver NodeID, entries []segment.Entry, response io.Writer) error {
	c.mutex.Lock()
	if c.sendSlots[receiver] == nil {
		c.sendSlots[receiver] = semaphore.NewWeighted(sendsPerReceiver)
	}
	slots := c.sendSlots[receiver]
	c.mutex.Unlock()
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return segment.WriteFile(response, entries)
}

// SendUnit writes the response to a request for a unit.
func (s *Scan) SendUnit(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) error {
	s.IsInUse.Store(true)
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
	return s.Capacity.sendInTurn(ctx, NodeID(request.NodeId), awaited.file.GetEntries(), response)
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

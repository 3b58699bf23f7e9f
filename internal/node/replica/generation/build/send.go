package build

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// sendsPerReceiver bounds the files on their way to one node. The others have cost nothing yet, if the receiver builds them first.
	sendsPerReceiver = 2
	// After directSendCount sends of a unit, its further readers are redirected to those receivers, which do the same. So the
	// sends of a partition with many readers form a tree.
	directSendCount = 2
)

// The response to a request for a unit is a series of these bytes. It ends early if the sender will not have the unit.
const (
	// waitSignal shows that the sender is alive.
	waitSignal byte = iota
	// The file follows fileSignal.
	fileSignal
	// builtSignal means that the sender has the file.
	builtSignal
	// The little-endian ID of a node that has the file follows redirectSignal.
	redirectSignal
)

// unitSends records the sends of one unit.
type unitSends struct {
	mutex sync.Mutex
	// startedCount omits the sends that have failed.
	startedCount, redirectCount int
	// holders have received the file, the first one at firstTime.
	holders   []NodeID
	firstTime time.Time
}

// routeRequest returns the holder to ask, or isDirect if a send starts. With neither, the request must wait for a holder.
func (s *unitSends) routeRequest(acceptsRedirect bool) (holder NodeID, isDirect bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !acceptsRedirect || s.startedCount < directSendCount:
		s.startedCount++
		return 0, true
	case len(s.holders) >= directSendCount || len(s.holders) > 0 && time.Since(s.firstTime) > ClaimTimeout:
		s.redirectCount++
		return s.holders[s.redirectCount%len(s.holders)], false
	default:
		return 0, false
	}
}

func (s *unitSends) hasHolder() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.holders) > 0
}

func (s *unitSends) finishSend(receiver NodeID, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.startedCount--
	} else if s.holders = append(s.holders, receiver); len(s.holders) == 1 {
		s.firstTime = time.Now()
	}
}

// unitResponse writes the response to one request for a unit.
type unitResponse struct {
	request *pb.CopySegmentsRequest
	output  io.Writer
}

func (r unitResponse) writeSignal(signal byte, payload ...byte) error {
	if !r.request.ReadsSignals && signal != fileSignal {
		return nil
	}
	_, err := r.output.Write(append([]byte{signal}, payload...))
	return err
}

// waitWithSignals calls wait, and writes waitSignal meanwhile. The context of wait also ends once the receiver has gone.
func (r unitResponse) waitWithSignals(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var signals sync.WaitGroup
	defer signals.Wait()
	defer cancel()
	signals.Go(func() {
		defer cancel()
		for ctxtime.TrySleep(ctx, ClaimTimeout) && r.writeSignal(waitSignal) == nil {
		}
	})
	return wait(ctx)
}

// SendUnit writes the response to a request for a unit. The file goes to pacedOutput, which wraps output.
func (s *Scan) SendUnit(ctx context.Context, request *pb.CopySegmentsRequest, output, pacedOutput io.Writer) error {
	s.IsInUse.Store(true)
	s.mutex.Lock()
	sent, response := s.units[decodeUnitID(request.Unit)], unitResponse{request, output}
	s.mutex.Unlock()
	if request.RequestsTexts {
		return s.sendTexts(sent, pacedOutput)
	}
	return s.Capacity.sendUnit(ctx, sent, response, pacedOutput)
}

// sendUnit accepts a nil unit.
func (c *Capacity) sendUnit(ctx context.Context, sent *unit, response unitResponse, pacedOutput io.Writer) error {
	request := response.request
	if sent != nil && !request.RequiresFinishedUnit {
		if err := response.waitWithSignals(ctx, sent.waitUntilObtained); err != nil {
			return err
		}
	}
	if sent == nil || !sent.hasFile() {
		// Unlike an error, an empty response keeps the connection.
		return nil
	}
	if err := response.writeSignal(builtSignal); err != nil {
		return err
	}
	var holder NodeID
	err := response.waitWithSignals(ctx, func(ctx context.Context) (err error) {
		for isDirect := false; err == nil; err = ctxtime.Sleep(ctx, claimPollInterval) {
			if holder, isDirect = sent.sends.routeRequest(request.AcceptsRedirect); holder != 0 || isDirect {
				break
			}
		}
		return err
	})
	if err != nil {
		return err
	} else if holder != 0 {
		return response.writeSignal(redirectSignal, binary.LittleEndian.AppendUint64(nil, uint64(holder))...)
	}
	defer c.queueSend(sent)()
	err = c.sendInTurn(ctx, response, sent.file, pacedOutput)
	sent.sends.finishSend(NodeID(request.NodeId), err)
	return err
}

// queuedSend is a file that one receiver has been waiting for since startTime.
type queuedSend struct {
	unit      *unit
	startTime time.Time
}

func (c *Capacity) queueSend(sent *unit) (endSend func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queued := &queuedSend{sent, time.Now()}
	c.sends[queued] = struct{}{}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.sends, queued)
		c.signalRelease()
	}
}

// hasSendBacklog reports whether this node builds faster than its fastest receiver gets the files. It then leaves the next units
// to the other replicas, whose links are idle. Otherwise it would still be sending long after its last unit (journal/build-cost.md).
// A send counts for CopyTimeout at most, so paused receivers cannot stop the node.
func (c *Capacity) hasSendBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unsent := map[*unit]bool{}
	for queued := range c.sends {
		if time.Since(queued.startTime) < CopyTimeout && !queued.unit.sends.hasHolder() {
			unsent[queued.unit] = true
		}
	}
	return len(unsent) > c.maxUnsentCount
}

func (c *Capacity) sendInTurn(ctx context.Context, response unitResponse, file File, output io.Writer) error {
	slots := c.getSendSlots(NodeID(response.request.NodeId))
	if err := response.waitWithSignals(ctx, func(ctx context.Context) error { return slots.Acquire(ctx, 1) }); err != nil {
		return err
	}
	defer slots.Release(1)
	if err := response.writeSignal(fileSignal); err != nil {
		return err
	}
	return segment.WriteFile(output, file.GetEntries())
}

func (c *Capacity) getSendSlots(receiver NodeID) *semaphore.Weighted {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sendSlots[receiver] == nil {
		c.sendSlots[receiver] = semaphore.NewWeighted(sendsPerReceiver)
	}
	return c.sendSlots[receiver]
}

// waitUntilObtained waits only for a unit that this replica builds or is receiving. A peer can learn of a claim up to ClaimTimeout before its holder.
func (u *unit) waitUntilObtained(ctx context.Context) error {
	for isExpected := true; isExpected; isExpected = u.isBuiltHere.Load() || u.receivingCount.Load() > 0 {
		select {
		case <-u.obtained:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(2 * ClaimTimeout):
		}
	}
	return nil
}

func (u *unit) hasFile() bool {
	select {
	case <-u.obtained:
		return u.file != nil
	default:
		return false
	}
}

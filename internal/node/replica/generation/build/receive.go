package build

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxRedirectCount exceeds the depth of the tree of sends on any partition.
const maxRedirectCount = 16

// copyQueue holds the units that one source has built, and that this node waits for or is receiving.
type copyQueue struct {
	units []*unit
	// receivedBytes, which is the cost of units, took receiveSeconds. Both decay.
	receivedBytes, receiveSeconds float64
}

// queueCopy adds a unit to the queue of source. endCopy takes the duration of the transfer, or 0 after a failure.
func (c *Capacity) queueCopy(source NodeID, queued *unit) (endCopy func(time.Duration)) {
	c.FreeCopyCount.Add(-1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := cmp.Or(c.copyQueues[source], &copyQueue{})
	c.copyQueues[source], queue.units = queue, append(queue.units, queued)
	return func(duration time.Duration) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		index := slices.Index(queue.units, queued)
		if queue.units = slices.Delete(queue.units, index, index+1); duration > 0 {
			queue.receivedBytes = buildRateDecay*queue.receivedBytes + float64(queued.bytes)
			queue.receiveSeconds = buildRateDecay*queue.receiveSeconds + duration.Seconds()
		}
		c.FreeCopyCount.Add(1)
		c.signalRelease()
	}
}

// isBuildFaster reports whether a worker of this node would finish a unit well before its queued copy. So a text
// is indexed twice only while a sender or the network is the limit, and then one that would arrive late.
func (c *Capacity) isBuildFaster(queued *unit) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	buildDuration := getStallDuration(queued.bytes)
	if c.builtBytes > 0 {
		buildDuration = overdueDelay + time.Duration(c.buildSeconds*float64(queued.bytes)/c.builtBytes*float64(time.Second))
	}
	for _, queue := range c.copyQueues {
		if index := slices.Index(queue.units, queued); index >= 0 && queue.receivedBytes > 0 {
			var copiedBytes int64
			for _, ahead := range queue.units[:index+1] {
				if !ahead.isBuiltHere.Load() {
					copiedBytes += ahead.bytes
				}
			}
			return float64(copiedBytes)*queue.receiveSeconds/queue.receivedBytes/sendsPerReceiver > buildDuration.Seconds()
		}
	}
	return false
}

// copyUnit returns the uncommitted copy of the unit's file, from source or from the replica to which that redirects.
func (a *unitAttempts) copyUnit(source NodeID, request *pb.CopySegmentsRequest) (file File, err error) {
	request.Unit, request.ReadsSignals = a.unit.id.encode(), true
	for range maxRedirectCount {
		asked := source
		err = a.DownloadSegments(a.context, asked, request, func(input io.Reader) (err error) {
			file, source, err = a.readResponse(asked, input)
			return err
		})
		if file != nil || err != nil {
			return file, err
		}
	}
	return nil, fmt.Errorf("the request for a unit was redirected %d times", maxRedirectCount)
}

// readResponse returns either a file, or the next node to ask.
func (a *unitAttempts) readResponse(source NodeID, input io.Reader) (file File, holder NodeID, err error) {
	var endCopy func(time.Duration)
	var duration time.Duration
	for signal := make([]byte, 1); ; {
		if _, err := io.ReadFull(input, signal); err != nil {
			return nil, 0, fmt.Errorf("node %d has not sent the unit: %w", source, err)
		}
		if signal[0] != waitSignal && endCopy == nil {
			a.isBuiltByPeer.Store(true)
			endCopy = a.Capacity.queueCopy(source, a.unit)
			defer func() { endCopy(duration) }()
		}
		switch signal[0] {
		case waitSignal, builtSignal:
		case redirectSignal:
			// Only a response that is read to its end keeps the connection.
			encoded, err := io.ReadAll(io.LimitReader(input, 9))
			if err != nil || len(encoded) != 8 {
				return nil, 0, cmp.Or(err, fmt.Errorf("the redirect of node %d has %d bytes, expected 8", source, len(encoded)))
			}
			return nil, NodeID(binary.LittleEndian.Uint64(encoded)), nil
		case fileSignal:
			if err := a.claimSpace(); err != nil {
				return nil, 0, err
			}
			a.unit.receivingCount.Add(1)
			start := time.Now()
			if file, err = a.Target.ReceiveFile(input); err != nil {
				a.unit.receivingCount.Add(-1)
			} else {
				duration = time.Since(start)
			}
			return file, 0, err
		default:
			return nil, 0, fmt.Errorf("node %d has sent the unknown signal %d", source, signal[0])
		}
	}
}

// Package wal is a segmented write-ahead log. Concurrent appends share one fsync.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/removal"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

// maxQueuedBytes is the queue size above which WaitForCapacity blocks.
const maxQueuedBytes = 64 << 20

// Config configures a Log. All fields are required.
type Config struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size at which a segment is closed.
	SegmentBytes int64
	// OnSync runs after each fsync, before the callbacks of the appends that it covers.
	OnSync func(Position) error
	// OnBatchEnd runs after those callbacks.
	OnBatchEnd func()
	// OnError receives the error after which the log accepts no more appends. A full disk is not
	// an error: appends wait until it has space.
	OnError func(error)
}

// Record is the payload Prefix followed by Data. Neither slice is modified.
type Record struct{ Prefix, Data []byte }

type appendRequest struct {
	records     []Record
	size        int64
	onDurable   func([]Location)
	locations   []Location
	endsSegment bool
}

// Log is a sequence of records. Its methods are safe for concurrent use.
type Log struct {
	// isReadOnly keeps the files of released segments, which a running Log of the same directory may be about to remove.
	isReadOnly bool
	config     Config
	writer     segmentWriter // Owned by the goroutine that runs writeBatches.
	goroutines sync.WaitGroup
	removals   removal.Retrier

	queueMutex  sync.Mutex
	hasRequests sync.Cond
	hasCapacity sync.Cond
	queue       []appendRequest
	queuedBytes int64 // Includes the batch that is being written.
	isStopped   bool
	// batchStart is zero between batches. lastDurations are those of the last two batches with records.
	batchStart    time.Time
	lastDurations [2]time.Duration

	segmentsMutex sync.RWMutex
	segments      []*segment // Consecutive; the last one is being written.
	firstSequence Sequence   // Earlier segments are deleted at the next rotation.
}

// Open replays the log in config.Directory, or creates one. It discards a torn tail, and returns
// ErrCorrupt for other damage. Damage to the last batch is indistinguishable from a torn tail: the
// caller detects it by passing the last position that OnSync received to ContainsPosition.
func Open(config Config, visit Visitor) (*Log, error) {
	l := &Log{config: config, firstSequence: 1, isStopped: true}
	l.hasRequests.L, l.hasCapacity.L = &l.queueMutex, &l.queueMutex
	if err := l.recoverSegments(visit); err != nil {
		return nil, errors.Join(fmt.Errorf("open write-ahead log %s: %w", config.Directory, err), l.closeFiles())
	}
	l.isStopped = false
	l.goroutines.Go(l.writeBatches)
	return l, nil
}

func (l *Log) recoverSegments(visit Visitor) error {
	if err := statefile.CreateDirectory(l.config.FS, l.config.Directory); err != nil {
		return err
	}
	if err := l.openSegments(l.openSegment); err != nil {
		return err
	}
	if err := l.replaySegments(visit); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		l.writer.position = Position{last.sequence, last.salt, last.recoveredLength}
	}
	return l.rotateSegment()
}

// Append queues records, which survive a crash all together or not at all. It does not block.
// Callbacks run in order on the log's goroutine, and never after an error or Close.
func (l *Log) Append(records []Record, onDurable func([]Location)) {
	request := appendRequest{records: records, onDurable: onDurable}
	for _, record := range records {
		request.size += int64(recordHeaderBytes + len(record.Prefix) + len(record.Data))
	}
	l.queueRequest(request)
}

// EndSegment is an empty Append after which a new segment begins, before onDurable runs.
func (l *Log) EndSegment(onDurable func([]Location)) {
	l.queueRequest(appendRequest{onDurable: onDurable, endsSegment: true})
}

// HasFilesBefore reports whether the directory still holds a segment before first.
func (l *Log) HasFilesBefore(first Sequence) (bool, error) {
	names, err := l.config.FS.List(l.config.Directory)
	return slices.ContainsFunc(names, func(name string) bool {
		sequence, isSegment := parseSegmentName(name)
		return isSegment && sequence < first
	}), err
}

func (l *Log) queueRequest(request appendRequest) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if !l.isStopped {
		l.queue = append(l.queue, request)
		l.queuedBytes += request.size
		l.hasRequests.Signal()
	}
}

// WaitForCapacity blocks while the queue is full, and returns false if it still is after timeout.
// Callers that can apply backpressure use it.
func (l *Log) WaitForCapacity(timeout time.Duration) bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if l.queuedBytes <= maxQueuedBytes {
		return true
	}
	isExpired := false
	defer time.AfterFunc(timeout, func() {
		l.queueMutex.Lock()
		defer l.queueMutex.Unlock()
		isExpired = true
		l.hasCapacity.Broadcast()
	}).Stop()
	for l.queuedBytes > maxQueuedBytes && !l.isStopped && !isExpired {
		l.hasCapacity.Wait()
	}
	return l.queuedBytes <= maxQueuedBytes
}

// GetSyncDelay estimates how long a batch takes. It sees a stalled batch before that ends, and ignores
// a single slow one afterwards.
func (l *Log) GetSyncDelay() time.Duration {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	delay := min(l.lastDurations[0], l.lastDurations[1])
	if !l.batchStart.IsZero() {
		delay = max(delay, time.Since(l.batchStart))
	}
	return delay
}

// findSegment requires segmentsMutex.
func (l *Log) findSegment(sequence Sequence) *segment {
	if len(l.segments) == 0 || sequence < l.segments[0].sequence || sequence > l.segments[len(l.segments)-1].sequence {
		return nil
	}
	return l.segments[sequence-l.segments[0].sequence]
}

// ReadRecord returns the verified payload of a durable record whose segment is not released.
func (l *Log) ReadRecord(location Location) ([]byte, error) {
	l.segmentsMutex.RLock()
	defer l.segmentsMutex.RUnlock()
	found := l.findSegment(location.Segment)
	if found == nil {
		return nil, fmt.Errorf("segment %d is not open", location.Segment)
	}
	return found.readRecord(location.Offset)
}

// ContainsPosition reports whether Open recovered everything up to position.
func (l *Log) ContainsPosition(position Position) bool {
	l.segmentsMutex.RLock()
	defer l.segmentsMutex.RUnlock()
	found := l.findSegment(position.Segment)
	return found != nil && found.salt == position.Salt && found.recoveredLength >= position.Length
}

// GetSegmentRange returns the first segment that is not released, and the one being written.
func (l *Log) GetSegmentRange() (first, last Sequence) {
	l.segmentsMutex.RLock()
	defer l.segmentsMutex.RUnlock()
	return l.firstSequence, l.segments[len(l.segments)-1].sequence
}

// ReleaseSegments declares that no record before segment first is needed. It takes effect at the
// next rotation, so a restart may still replay these records.
func (l *Log) ReleaseSegments(first Sequence) {
	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	l.firstSequence = max(l.firstSequence, first)
}

func (l *Log) isRunning() bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	return !l.isStopped
}

func (l *Log) stopWrites() {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.isStopped, l.queue = true, nil
	l.hasRequests.Broadcast()
	l.hasCapacity.Broadcast()
}

// Close finishes the current batch and discards queued appends.
func (l *Log) Close() error {
	l.stopWrites()
	l.goroutines.Wait()
	return l.closeFiles()
}

func (l *Log) closeFiles() (err error) {
	l.removals.StopRetries()
	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	if l.writer.file != nil {
		err = l.writer.file.Close()
	}
	for _, current := range l.segments {
		err = errors.Join(err, current.file.Close())
	}
	l.writer.file, l.segments = nil, nil
	return err
}

package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/load/diskspace"
)

const (
	writeBufferBytes = 256 << 10
	// maxBatchBytes bounds the data that one fsync waits for, unless a single append is larger.
	maxBatchBytes = 8 << 20
	// minRecordCharge is the least that a record counts toward SegmentBytes. It bounds the number
	// of records in a segment, and so the memory of the caller's index.
	minRecordCharge       = 256
	fullDiskRetryInterval = 100 * time.Millisecond
	// Padding is at most 1/paddingDivisor of a segment, and only follows a batch of less than
	// 1/paddingDivisor of its own size.
	maxPaddingBytes = 128 << 10
	paddingDivisor  = 8
	pageBytes       = 4 << 10
)

// segmentWriter appends to the last segment.
type segmentWriter struct {
	log          *Log
	file         vfs.File
	position     Position // Includes buffered bytes.
	syncedLength int64
	paddedLength int64
	chargedBytes int64
	header       [recordHeaderBytes]byte
	// buffer receives a copy of every payload, because vfs.File.Write may modify its argument.
	buffer []byte
	// err is the first write error; later writes are skipped.
	err error
}

func (w *segmentWriter) writeBytes(data []byte) {
	w.position.Length += int64(len(data))
	for len(data) > 0 {
		count := min(len(data), writeBufferBytes-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:count]...), data[count:]
		if len(w.buffer) == writeBufferBytes {
			w.flushBuffer()
		}
	}
}

func (w *segmentWriter) flushBuffer() {
	if w.err == nil && len(w.buffer) > 0 {
		remaining := w.buffer
		w.err = w.log.retryWhileDiskIsFull(func() error {
			count, err := w.file.Write(remaining)
			remaining = remaining[max(count, 0):]
			return err
		})
	}
	w.buffer = w.buffer[:0]
}

func (w *segmentWriter) writeRecord(record Record, endsAppend bool) Location {
	location := Location{w.position.Segment, w.position.Length}
	header := recordHeader{
		payloadLength:   uint32(len(record.Prefix) + len(record.Data)),
		payloadChecksum: crc32.Update(crc32.Checksum(record.Prefix, castagnoliTable), castagnoliTable, record.Data),
		syncedLength:    w.syncedLength,
		endsAppend:      endsAppend,
	}
	header.encode(&w.header, w.position.Salt, location.Offset)
	w.writeBytes(w.header[:])
	w.writeBytes(record.Prefix)
	w.writeBytes(record.Data)
	w.chargedBytes += max(w.position.Length-location.Offset, minRecordCharge)
	return location
}

func (w *segmentWriter) syncFile() error {
	if w.flushBuffer(); w.err == nil && w.syncedLength < w.position.Length {
		w.padFile()
		w.err = w.file.SyncData()
		w.syncedLength = w.position.Length
	}
	return w.err
}

// padFile extends the file with zeros if the batch has passed its end. The next small batches then
// change no metadata, which halves the time of their fsyncs. Recovery takes the zeros for a torn tail.
func (w *segmentWriter) padFile() {
	length := w.position.Length
	paddingBytes := min(length/paddingDivisor, maxPaddingBytes)
	if length > w.paddedLength && length-w.syncedLength < paddingBytes/paddingDivisor {
		// One large write would get a large folio, all of which each later batch would dirty.
		w.paddedLength = length
		for w.paddedLength < length+paddingBytes {
			count := min(pageBytes-w.paddedLength%pageBytes, length+paddingBytes-w.paddedLength)
			// Padding is optional. The fsync reports any failure that concerns the records.
			_, _ = w.file.WriteAt(append(w.buffer[:0], make([]byte, count)...), w.paddedLength)
			w.paddedLength += count
		}
	}
}

// retryWhileDiskIsFull repeats operation until the disk has space or the log is closed. Open does not
// wait. An fsync must not be repeated: after its failure, the kernel may have discarded the data.
func (l *Log) retryWhileDiskIsFull(operation func() error) error {
	for {
		if err := operation(); !diskspace.IsFull(err) || !l.isRunning() {
			return err
		}
		time.Sleep(fullDiskRetryInterval)
	}
}

// writeBatches runs until Close or the first error.
func (l *Log) writeBatches() {
	var batchBytes int64
	for {
		var batch []appendRequest
		if batch, batchBytes = l.takeBatch(batchBytes); batch == nil {
			return
		}
		if err := l.writeBatch(batch); err != nil {
			l.stopWrites()
			l.config.OnError(fmt.Errorf("write to write-ahead log %s: %w", l.config.Directory, err))
			return
		}
	}
}

// takeBatch releases the capacity of the previous batch and waits for the next. It returns nil
// once the log is stopped.
func (l *Log) takeBatch(previousBytes int64) (batch []appendRequest, batchBytes int64) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if previousBytes > 0 {
		l.lastDurations = [2]time.Duration{l.lastDurations[1], time.Since(l.batchStart)}
	}
	l.batchStart = time.Time{}
	l.queuedBytes -= previousBytes
	l.hasCapacity.Broadcast()
	for len(l.queue) == 0 && !l.isStopped {
		l.hasRequests.Wait()
	}
	for len(batch) < len(l.queue) && batchBytes < maxBatchBytes {
		batchBytes += l.queue[len(batch)].size
		batch = append(batch, l.queue[len(batch)])
	}
	l.queue = slices.Delete(l.queue, 0, len(batch))
	l.batchStart = time.Now()
	return batch, batchBytes
}

func (l *Log) writeBatch(batch []appendRequest) error {
	for i := range batch {
		request := &batch[i]
		request.locations = make([]Location, len(request.records))
		for j, record := range request.records {
			request.locations[j] = l.writer.writeRecord(record, j == len(request.records)-1)
		}
	}
	if err := l.syncBatch(); err != nil {
		return err
	}
	if slices.ContainsFunc(batch, func(request appendRequest) bool { return request.endsSegment }) {
		if err := l.rotateSegment(); err != nil {
			return err
		}
	}
	for _, request := range batch {
		request.onDurable(request.locations)
	}
	l.config.OnBatchEnd()
	if l.writer.chargedBytes < l.config.SegmentBytes {
		return nil
	}
	return l.rotateSegment()
}

func (l *Log) syncBatch() error {
	if fault.IsInjected(fault.AcknowledgeBeforeSync) {
		l.writer.flushBuffer()
		return l.writer.err
	}
	if err := l.writer.syncFile(); err != nil {
		return err
	}
	return l.config.OnSync(l.writer.position)
}

// rotateSegment starts a new segment and deletes the released ones. The new header is synced before
// the file gets its name, so a segment header is never torn.
func (l *Log) rotateSegment() error {
	previous := l.writer.position
	if file := l.writer.file; file != nil {
		err := errors.Join(l.writer.syncFile(), file.Close())
		if l.writer.file = nil; err != nil {
			return err
		}
	}
	l.segmentsMutex.RLock()
	header := segmentHeader{previous.Segment + 1, rand.Uint64(), l.firstSequence, previous.Length}
	l.segmentsMutex.RUnlock()

	temporaryPath := l.config.FS.PathJoin(l.config.Directory, temporaryName)
	var file vfs.File
	err := l.retryWhileDiskIsFull(func() (err error) {
		file, err = l.config.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return err
	}
	l.writer = segmentWriter{log: l, file: file, position: Position{Segment: header.sequence, Salt: header.salt}, buffer: l.writer.buffer}
	l.writer.writeBytes(header.encode())
	if err := l.writer.syncFile(); err != nil {
		return err
	}
	err = l.retryWhileDiskIsFull(func() error { return l.config.FS.Rename(temporaryPath, l.getSegmentPath(header.sequence)) })
	if err != nil {
		return err
	}
	if err := statefile.SyncDirectory(l.config.FS, l.config.Directory); err != nil {
		return err
	}
	created, err := l.openSegment(header.sequence)
	if err != nil {
		return err
	}

	l.segmentsMutex.Lock()
	defer l.segmentsMutex.Unlock()
	l.segments = append(l.segments, created)
	for l.segments[0].sequence < header.firstSequence {
		released := l.segments[0]
		l.segments = l.segments[1:]
		// Unlinking a large file is slow, so it stays off the write path. Open repeats a failed removal.
		l.goroutines.Go(func() {
			_ = released.file.Close()
			_ = l.removals.RemoveFile(l.config.FS, l.getSegmentPath(released.sequence))
		})
	}
	return nil
}

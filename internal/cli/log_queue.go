package cli

import (
	"bytes"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/genswitch/genswitch/internal/load/diskspace"
)

const (
	// logTimeout is how long a caller waits for its entry to be written. The entry then stays queued. Waiting
	// at all keeps the last entries before a crash.
	logTimeout = 20 * time.Millisecond
	// auditTimeout replaces logTimeout for audit entries and at the exit.
	auditTimeout = 5 * time.Second
	// Entries are dropped while this many bytes are queued. Audit entries have a reserve, and those of urgent actions a further one.
	maxQueuedLogBytes, maxQueuedAuditBytes, maxQueuedUrgentBytes = 4 << 20, 16 << 20, 24 << 20

	fullDiskRetryDelay = 100 * time.Millisecond
)

// logQueue keeps a log output that blocks, such as the pipe of a stalled collector, from blocking the process.
type logQueue struct {
	output io.Writer
	// reportDropped is called once the queue is empty again after it has dropped entries.
	reportDropped func(entryCount int)
	isDiskFull    atomic.Bool

	mutex sync.Mutex
	// entries starts with the one that is being written.
	entries                   []logEntry
	queuedBytes, droppedCount int
}

type logEntry struct {
	data      []byte
	queueTime time.Time
	result    chan error
}

// logWriter writes to a logQueue. Write returns os.ErrDeadlineExceeded once the oldest entry has waited for timeout, or if it drops the entry.
// While the disk is full, it queues the entry and returns ENOSPC, since the caller may be the erasure that frees space.
type logWriter struct {
	queue          *logQueue
	timeout        time.Duration
	maxQueuedBytes int
}

func (w logWriter) Write(data []byte) (int, error) {
	entry := logEntry{bytes.Clone(data), time.Now(), make(chan error, 1)}
	oldestTime, isQueued := w.queue.addEntry(entry, w.maxQueuedBytes)
	if isQueued && !w.queue.isDiskFull.Load() {
		select {
		case err := <-entry.result:
			return len(data), err
		case <-time.After(w.timeout - time.Since(oldestTime)):
		}
	}
	if isQueued && w.queue.isDiskFull.Load() {
		return 0, syscall.ENOSPC
	}
	return 0, os.ErrDeadlineExceeded
}

func (q *logQueue) addEntry(entry logEntry, maxQueuedBytes int) (oldestTime time.Time, isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxQueuedBytes {
		q.droppedCount++
		return time.Time{}, false
	}
	if q.entries, q.queuedBytes = append(q.entries, entry), q.queuedBytes+len(entry.data); len(q.entries) == 1 {
		go q.writeEntries()
	}
	return q.entries[0].queueTime, true
}

// writeEntries returns once the queue is empty.
func (q *logQueue) writeEntries() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.entries) > 0 {
		entry := q.entries[0]
		q.mutex.Unlock()
		count, err := q.output.Write(entry.data)
		q.isDiskFull.Store(diskspace.IsFull(err))
		entry.result <- err
		for ; diskspace.IsFull(err); count, err = q.output.Write(entry.data) {
			entry.data = entry.data[count:]
			time.Sleep(fullDiskRetryDelay)
		}
		q.isDiskFull.Store(false)
		q.mutex.Lock()
		q.entries[0], q.entries, q.queuedBytes = logEntry{}, q.entries[1:], q.queuedBytes-len(entry.data)
	}
	if q.droppedCount > 0 {
		go q.reportDropped(q.droppedCount)
		q.droppedCount = 0
	}
}

package cli

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// logTimeout is how long a caller waits for its entry to be written. The entry then stays queued. Waiting
	// at all keeps the last entries before a crash.
	logTimeout = 20 * time.Millisecond
	// auditTimeout replaces logTimeout for audit entries and at the exit.
	auditTimeout = 5 * time.Second
	// Entries are dropped while this many bytes are queued. Audit entries have a reserve.
	maxQueuedLogBytes, maxQueuedAuditBytes = 4 << 20, 16 << 20
)

// logQueue keeps a log output that blocks, such as the pipe of a stalled collector, from blocking the process.
type logQueue struct {
	output io.Writer
	// reportDropped is called once the queue is empty again after it has dropped entries.
	reportDropped func(entryCount int)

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

// logWriter writes to a logQueue. Write returns os.ErrDeadlineExceeded once the oldest entry has waited for timeout.
type logWriter struct {
	queue          *logQueue
	timeout        time.Duration
	maxQueuedBytes int
}

func (w logWriter) Write(data []byte) (int, error) {
	entry := logEntry{bytes.Clone(data), time.Now(), make(chan error, 1)}
	oldestTime, isQueued := w.queue.addEntry(entry, w.maxQueuedBytes)
	if !isQueued {
		return 0, os.ErrDeadlineExceeded
	}
	select {
	case err := <-entry.result:
		return len(data), err
	case <-time.After(w.timeout - time.Since(oldestTime)):
		return 0, os.ErrDeadlineExceeded
	}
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
		_, err := q.output.Write(entry.data)
		entry.result <- err
		q.mutex.Lock()
		q.entries[0], q.entries, q.queuedBytes = logEntry{}, q.entries[1:], q.queuedBytes-len(entry.data)
	}
	if q.droppedCount > 0 {
		go q.reportDropped(q.droppedCount)
		q.droppedCount = 0
	}
}

package build

import (
	"sync"
	"time"
)

// progress estimates when the running passes of a node end.
type progress struct {
	mutex     sync.Mutex
	passCount int
	// The other fields start again when passCount was 0.
	startTime                               time.Time
	totalBytes, startedBytes, finishedBytes int64
}

func (p *progress) startPass(byteCount int64) (endPass func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.passCount++; p.passCount == 1 {
		p.startTime, p.totalBytes, p.startedBytes, p.finishedBytes = time.Now(), 0, 0, 0
	}
	p.totalBytes += byteCount
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.passCount--
	}
}

func (p *progress) addBytes(startedBytes, finishedBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startedBytes, p.finishedBytes = p.startedBytes+startedBytes, p.finishedBytes+finishedBytes
}

// estimateRemainingSeconds extrapolates the mean rate so far. runningWeight is the part of each running unit that counts as done.
func (p *progress) estimateRemainingSeconds(runningWeight float64) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.passCount == 0 {
		return 0
	}
	doneBytes := float64(p.finishedBytes) + runningWeight*float64(p.startedBytes-p.finishedBytes)
	return time.Since(p.startTime).Seconds() * (float64(p.totalBytes) - doneBytes) / max(doneBytes, 1)
}

package generation

import (
	"sync"
)

// pool runs jobs on a fixed number of goroutines. Urgent jobs go first, but every fourth job is
// an ordinary one if any waits, so a build ends on a busy node. A queue holds at most one round
// and its tasks for each organization, which bounds it.
type pool struct {
	mutex            sync.Mutex
	wakeup           sync.Cond
	urgent, ordinary []func()
	takenCount       uint
	isClosed         bool
	workers          sync.WaitGroup
}

func startPool(workerCount int) *pool {
	p := &pool{}
	p.wakeup.L = &p.mutex
	for range workerCount {
		p.workers.Go(func() {
			for job := p.takeJob(); job != nil; job = p.takeJob() {
				job()
			}
		})
	}
	return p
}

func (p *pool) submitJob(job func(), isUrgent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isUrgent {
		p.urgent = append(p.urgent, job)
	} else {
		p.ordinary = append(p.ordinary, job)
	}
	p.wakeup.Signal()
}

// takeJob returns nil once the pool is closed.
func (p *pool) takeJob() func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.urgent)+len(p.ordinary) == 0 && !p.isClosed {
		p.wakeup.Wait()
	}
	if p.isClosed {
		return nil
	}
	p.takenCount++
	queue := &p.urgent
	if len(p.urgent) == 0 || len(p.ordinary) > 0 && p.takenCount%4 == 0 {
		queue = &p.ordinary
	}
	job := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return job
}

// close discards the queued jobs and waits for the running ones.
func (p *pool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.wakeup.Broadcast()
	p.mutex.Unlock()
	p.workers.Wait()
}

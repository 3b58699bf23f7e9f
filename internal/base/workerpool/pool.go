// Package workerpool runs short tasks on reused goroutines. A new goroutine must grow its stack, in memory that is
// not in the CPU caches, which costs more than many a request's own work (journal/serving-cpu.md).
package workerpool

import (
	"context"
	"sync"
)

// maxIdleWorkers bounds the stacks that remain after a burst.
const maxIdleWorkers = 64

// Pool has no limit on running tasks. It is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// idle has the channel of each waiting worker. The last one has the most recently used stack.
	idle     []chan func()
	isClosed bool
}

// New returns a Pool that keeps idle goroutines until ctx ends. It still runs tasks afterwards.
func New(ctx context.Context) *Pool {
	p := &Pool{}
	context.AfterFunc(ctx, p.stopIdleWorkers)
	return p
}

// StartTask is a go statement for task.
func (p *Pool) StartTask(task func()) {
	if tasks := p.takeIdleWorker(); tasks != nil {
		tasks <- task
	} else {
		go p.runWorker(task)
	}
}

func (p *Pool) runWorker(task func()) {
	tasks := make(chan func(), 1)
	for ; task != nil; task = <-tasks {
		if task(); !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *Pool) takeIdleWorker() (tasks chan func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	return tasks
}

func (p *Pool) addIdleWorker(tasks chan func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = !p.isClosed && len(p.idle) < maxIdleWorkers; isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}

func (p *Pool) stopIdleWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}

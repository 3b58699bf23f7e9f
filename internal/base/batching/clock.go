// Package batching makes the messages and syncs of busy processes coincide. Each would otherwise cost
// a system call, a packet and a thread's wake-up of its own. journal/messaging.md has the figures.
package batching

import (
	"sync"
	"time"
)

const (
	// MaxInterval bounds the delay of one task.
	MaxInterval = 10 * time.Millisecond
	// requestLifetime is how long a call of RequestInterval has an effect.
	requestLifetime = 20 * time.Millisecond
)

// Clock delays tasks until the wall clock's next multiple of an interval, so that the tasks of different
// machines coincide too. It is safe for concurrent use. A nil Clock delays nothing.
type Clock struct {
	timer *preciseTimer

	mutex                sync.Mutex
	interval             time.Duration
	requestTime, dueTime time.Time
	tasks                []func()
}

// NewClock returns a Clock that delays nothing until RequestInterval is called.
func NewClock() (clock *Clock, err error) {
	clock = &Clock{}
	clock.timer, err = newPreciseTimer(clock.runTasks)
	return clock, err
}

// Close discards the waiting tasks.
func (c *Clock) Close() error { return c.timer.closeTimer() }

// RequestInterval starts or continues batching. An interval of 0 has no effect.
func (c *Clock) RequestInterval(interval time.Duration) {
	if c != nil && interval > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.interval, c.requestTime = min(interval, MaxInterval), time.Now()
	}
}

// ScheduleTask runs task, which must not block, either now or with the next batch.
func (c *Clock) ScheduleTask(task func()) {
	if c == nil || !c.tryDelayTask(task) {
		task()
	}
}

func (c *Clock) tryDelayTask(task func()) bool {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.interval == 0 || now.Sub(c.requestTime) > requestLifetime {
		return false
	}
	if len(c.tasks) == 0 {
		delay := c.interval - time.Duration(uint64(now.UnixNano())%uint64(c.interval))
		if c.dueTime = now.Add(delay); c.timer.startTimer(delay) != nil {
			return false
		}
	} else if now.Sub(c.dueTime) > c.interval {
		// While all processors are busy, the runtime polls the timer's descriptor only every 10 ms.
		c.dueTime = now
		go c.runTasks()
	}
	c.tasks = append(c.tasks, task)
	return true
}

func (c *Clock) runTasks() {
	c.mutex.Lock()
	tasks := c.tasks
	c.tasks = nil
	c.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// Package removal retries failed removals of files. An erasure does not reach a file that nothing refers to.
package removal

import (
	"errors"
	"io/fs"
	"sync"
	"time"
)

const retryInterval = time.Second

// Retrier repeats removals in the background until they succeed. Its zero value is ready for use.
type Retrier struct {
	// mutex is held during a retry.
	mutex     sync.Mutex
	isStopped bool
}

// RemoveFile returns the error of the first attempt. path must not be created again before StopRetries.
func (r *Retrier) RemoveFile(filesystem interface{ Remove(path string) error }, path string) error {
	remove := func() error { return filesystem.Remove(path) }
	err := remove()
	r.RetryOnError(err, remove)
	return err
}

// RetryOnError schedules remove, unless err, the result of the previous attempt, is nil or fs.ErrNotExist.
func (r *Retrier) RetryOnError(err error, remove func() error) {
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return
	}
	time.AfterFunc(retryInterval, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.isStopped {
			r.RetryOnError(remove(), remove)
		}
	})
}

// StopRetries waits for a running retry, and prevents further ones.
func (r *Retrier) StopRetries() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
}

package auth

import (
	"context"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// sharedReads bounds the reads of the registry that token checks cause, which precede admission.
// A read starts when the previous one has ended, or after revisionHedgeDelay.
type sharedReads struct {
	mutex sync.Mutex
	// next has not started, and previous is the last read that has. Either may be nil.
	next, previous *sharedRead
}

type sharedRead struct {
	done   chan struct{}
	recent *pb.RecentRevocations
	err    error
}

// registryReader must bound its own duration.
type registryReader func(context.Context) (*pb.RecentRevocations, error)

// joinNextRead returns the result of a read that starts after this call, since a running one can miss a completed revocation.
func (s *sharedReads) joinNextRead(ctx context.Context, read registryReader) (*pb.RecentRevocations, error) {
	s.mutex.Lock()
	if s.next == nil {
		s.next = &sharedRead{done: make(chan struct{})}
		go s.runRead(s.next, s.previous, read)
	}
	joined := s.next
	s.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.recent, joined.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *sharedReads) runRead(current, previous *sharedRead, read registryReader) {
	if previous != nil {
		select {
		case <-previous.done:
		case <-time.After(revisionHedgeDelay):
		}
	}
	s.mutex.Lock()
	s.next, s.previous = nil, current
	s.mutex.Unlock()
	current.recent, current.err = read(context.Background())
	close(current.done)
}

package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/testing/history"
)

// notifyTimeout exceeds the time for which StopTraffic waits for requests in flight.
const notifyTimeout = 3 * attemptTimeout

// follower is the connection to another generator.
type follower struct {
	address    string
	client     *rpc.Client
	shardIndex int
	// deliveries has the searches for its history, on the leader's clock.
	deliveries searchQueue
	// These two belong to keepSearchesExchanged while that runs.
	pendingDeliveries []history.Search
	clockOffset       clockOffset
}

// followerSet is the other generators of a run. The zero value has none.
type followerSet struct {
	members         []*follower
	lastIntervalID  atomic.Uint64
	planner         *planner
	transfers       errgroup.Group
	cancelTransfers context.CancelFunc

	mutex sync.Mutex
	// err is the first failure of a notification, after which the followers' histories are incomplete.
	err error
}

func (w *Workload) connectFollowers(ctx context.Context, config Config) error {
	transferCtx, cancelTransfers := context.WithCancel(context.WithoutCancel(ctx))
	w.followers.cancelTransfers, w.followers.planner = cancelTransfers, newPlanner(w.events.shardCount)
	for index, address := range config.GeneratorAddresses {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return fmt.Errorf("connect to the generator at %s: %w", address, err)
		}
		_, err = io.WriteString(connection, buildHandshakeMessage(config.Token))
		f := &follower{address: address, shardIndex: index + 1, client: rpc.NewClient(connection)}
		w.followers.members = append(w.followers.members, f)
		assignment := Assignment{config.RouterURLs, config.Corpus, config.Seed, Shard{index + 1, len(config.GeneratorAddresses) + 1}, config.ProfiledQueryShare}
		if err := cmp.Or(err, f.callMethod(ctx, "Start", assignment, new(Empty))); err != nil {
			return fmt.Errorf("%w; it must have the same token and version", err)
		}
	}
	for _, f := range w.followers.members {
		w.followers.transfers.Go(func() error { return f.keepSearchesExchanged(transferCtx, w) })
	}
	return nil
}

// callMethod calls a method of generatorService. After an error, reply must not be read.
func (f *follower) callMethod(ctx context.Context, method string, argument, reply any) (err error) {
	select {
	case call := <-f.client.Go(serviceName+"."+method, argument, reply, nil).Done:
		err = call.Error
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("call %s on the generator at %s: %w", method, f.address, err)
	}
	return nil
}

// callFollowers calls all followers concurrently, and returns their replies in order.
func callFollowers[Reply any](ctx context.Context, s *followerSet, method string, argument any) ([]Reply, error) {
	replies := make([]Reply, len(s.members))
	calls, ctx := errgroup.WithContext(ctx)
	for index, f := range s.members {
		calls.Go(func() error { return f.callMethod(ctx, method, argument, &replies[index]) })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}

// notifyFollowers is callFollowers for callers that return no error. disconnect reports it instead.
func notifyFollowers[Reply any](s *followerSet, method string, argument any) []Reply {
	ctx, cancel := context.WithTimeout(context.Background(), notifyTimeout)
	defer cancel()
	replies, err := callFollowers[Reply](ctx, s, method, argument)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, err)
	return replies
}

// beginInterval must precede an administrative call or a fault, and endInterval follow it. Each
// follower then records it with an interval that contains the real one, whatever the clocks do.
func (s *followerSet) beginInterval() IntervalID {
	id := IntervalID(s.lastIntervalID.Add(1))
	notifyFollowers[Empty](s, "BeginInterval", id)
	return id
}

func (s *followerSet) endInterval(id IntervalID, record history.Record) {
	notifyFollowers[Empty](s, "EndInterval", IntervalEnd{id, record.Admin, record.Fault})
}

func (s *followerSet) checkHistories(ctx context.Context) ([]*history.Share, error) {
	shares, err := callFollowers[*history.Share](ctx, s, "CloseAndCheck", Empty{})
	for index, share := range shares {
		share.ShiftTimes(s.members[index].clockOffset.min)
	}
	return shares, err
}

// disconnect ends the followers.
func (s *followerSet) disconnect() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.err
	for _, f := range s.members {
		err = errors.Join(err, f.client.Close())
	}
	return err
}

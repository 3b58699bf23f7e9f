package node

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// exitTimeout exceeds the sum of the timeouts of the handover, the requests and one attempt to deposit shutdown tokens.
	exitTimeout = 8 * time.Second
	// requestDrainTimeout bounds the wait for running requests. Their callers retry on other replicas.
	requestDrainTimeout = 1500 * time.Millisecond
	// requestDrainInterval is also the time that the last responses get to leave the process.
	requestDrainInterval = 10 * time.Millisecond
)

var dataMethodPrefix = "/" + pb.Data_ServiceDesc.ServiceName + "/"

// requestTracker counts the running requests of the data service, and refuses new ones once closed.
type requestTracker struct {
	runningCount atomic.Int64
	isClosed     atomic.Bool
}

func (t *requestTracker) interceptRequest(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if !strings.HasPrefix(info.FullMethod, dataMethodPrefix) {
		return handler(ctx, request)
	}
	t.runningCount.Add(1)
	defer t.runningCount.Add(-1)
	if t.isClosed.Load() {
		// Unlike a closed connection, this tells a writer that nothing was applied.
		return nil, apierror.New(apierror.ReplicaNotReady, "the node is stopping")
	}
	return handler(ctx, request)
}

// drainRequests must be called while the change log still runs, since requests wait for it.
func (t *requestTracker) drainRequests(ctx context.Context) {
	t.isClosed.Store(true)
	ctx, cancel := context.WithTimeout(ctx, requestDrainTimeout)
	defer cancel()
	for isDrained := false; !isDrained; {
		isDrained = t.runningCount.Load() == 0
		isDrained = !ctxtime.TrySleep(ctx, requestDrainInterval) || isDrained
	}
}

// RunUntilExit is Run for a caller that then ends the process. It returns nil at most exitTimeout after ctx has ended, and may
// leave goroutines running: a flush waits without a limit for a full disk, and the restore of a snapshot can take minutes.
// The next start treats that as a crash, which loses nothing.
func RunUntilExit(ctx context.Context, config Config) error {
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	var timeout <-chan time.Time
	for stopped := ctx.Done(); ; {
		select {
		case err := <-result:
			return err
		case <-stopped:
			stopped, timeout = nil, time.After(exitTimeout)
		case <-timeout:
			config.Logger.Warn("exiting without closing the data directory", "timeout", exitTimeout)
			return nil
		}
	}
}

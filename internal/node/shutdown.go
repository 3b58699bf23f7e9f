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

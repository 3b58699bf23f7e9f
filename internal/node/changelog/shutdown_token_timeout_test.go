package changelog

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// timeoutFlagKey is the context key of an *atomic.Bool, which is set once a request has timed out.
type timeoutFlagKey struct{}

// timeoutConnection times out the first request for method that has timeoutFlagKey, and no other that has it.
type timeoutConnection struct {
	grpc.ClientConnInterface
	method string
}

func (c timeoutConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if hasTimedOut, isSet := ctx.Value(timeoutFlagKey{}).(*atomic.Bool); isSet {
		if method == c.method && !hasTimedOut.Swap(true) {
			return context.DeadlineExceeded
		}
		ctx, options = context.WithoutCancel(ctx), append(options, grpc.WaitForReady(true))
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
}

func TestPlannedRebootToleratesStallDuringShutdown(t *testing.T) {
	for name, scenario := range map[string]struct {
		timedOutMethod string
		logDelay       time.Duration
	}{
		"probe":   {timedOutMethod: pb.Raft_Probe_FullMethodName},
		"log":     {logDelay: observationPeriod},
		"deposit": {timedOutMethod: pb.Raft_DepositToken_FullMethodName},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var holderID atomic.Uint64
			c := startCluster(t, 1, 3, 3, 1, func(config *Config) {
				dial := config.Dial
				config.Dial = func(nodeID NodeID, address string) (grpc.ClientConnInterface, error) {
					connection, err := dial(nodeID, address)
					if uint64(nodeID) == holderID.Load() {
						connection = timeoutConnection{connection, scenario.timedOutMethod}
					}
					return connection, err
				}
			})
			holderID.Store(uint64(c.nodes[nodeC].id))
			acknowledged := c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			c.stopNode(nodeA)
			group, _ := c.findReplica(nodeB, 1)
			c.waitUntil("B has a token", func() bool {
				stallEnd := time.Now().Add(scenario.logDelay)
				c.nodes[nodeB].process.Load().onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if strings.HasPrefix(operation.Path, "/log/") {
						time.Sleep(time.Until(stallEnd))
					}
					return nil
				})))
				c.getHost(nodeB).DepositShutdownTokens(context.WithValue(t.Context(), timeoutFlagKey{}, new(atomic.Bool)))
				return group.context.Err() != nil
			})
			c.rebootNode(nodeB)
			c.requireValues(1, append(acknowledged, c.appendValues(1, 1, 0)...), nodeB, nodeC)
		})
	}
}

package transport

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// The link has no connection, so it writes nothing, like one whose client reads slowly.
func TestLargeRepliesNeitherFillNorCloseTheirLink(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const callCount = 2 * maxQueuedBytes >> 20
		response, contexts := &encodedMessage{make([]byte, 1<<20)}, make(chan context.Context, callCount)
		handler := func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			contexts <- ctx
			return response, nil
		}
		e := (&multiplexer{methods: map[string]unaryMethod{"read": {handler: handler}}, calls: callTable{calls: map[callKey]*runningCall{}}}).newExchange(newLink(t.Context()))
		defer e.calls.cancelCallsOf(e.link)
		defer e.link.Close()
		for id := range uint64(callCount) {
			call := &runningCall{MultiplexedCall: pb.MultiplexedCall{Id: id, Method: "read"}}
			e.calls.addCall(e.link, call)
			e.handlers.Add(1)
			go e.answerCall(call)
		}
		synctest.Wait()
		require.NoError(t, e.link.ctx.Err())
		require.Len(t, e.link.queue, 1, "a small reply would wait for these")
		for range callCount {
			require.NoError(t, (<-contexts).Err(), "the reply is not written, so its memory must stay charged")
		}
	})
}

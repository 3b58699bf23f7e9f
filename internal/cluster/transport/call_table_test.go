package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestCallEndsAfterItsDeadlineOrWithItsLink(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const timeout = 7 * time.Second
		table, unlimited := callTable{calls: map[callKey]*runningCall{}}, &runningCall{}
		link := &Link{}
		// The table's timer stops between the two calls.
		for id := range uint64(2) {
			call := &runningCall{MultiplexedCall: pb.MultiplexedCall{Id: id + 1, TimeoutNanoseconds: int64(timeout)}}
			table.addCall(link, call)
			time.Sleep(timeout - 1)
			require.NoError(t, call.Err())
			time.Sleep(expiryInterval + 2)
			require.Error(t, call.Err())
			table.cancelCall(callKey{link, call.Id})
			time.Sleep(2 * expiryInterval)
		}
		table.addCall(link, unlimited)
		time.Sleep(2 * timeout)
		require.NoError(t, unlimited.Err())
		table.cancelCallsOf(&Link{})
		require.NoError(t, unlimited.Err())
		table.cancelCallsOf(link)
		require.Error(t, unlimited.Err())
		table.cancelCall(callKey{link, 0})
	})
}

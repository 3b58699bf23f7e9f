package build

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestSendBacklogCountsRecentFilesThatNoReceiverHas(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := NewCapacity(func() int { return 8 }, 8)
		for range c.maxUnsentCount {
			requested := &unit{}
			c.queueSend(requested)
			c.queueSend(requested)
		}
		require.False(t, c.hasSendBacklog(), "a file counts once")
		last := &unit{}
		endSend := c.queueSend(last)
		require.True(t, c.hasSendBacklog())
		endSend()
		require.False(t, c.hasSendBacklog())

		c.queueSend(last)
		last.sends.finishSend(2, nil)
		require.False(t, c.hasSendBacklog(), "only the slower receiver lacks the file")

		c.queueSend(&unit{})
		require.True(t, c.hasSendBacklog())
		time.Sleep(CopyTimeout)
		require.False(t, c.hasSendBacklog(), "the receivers are paused")
	})
}

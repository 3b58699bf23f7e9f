package dispatch

import (
	"testing"
	"time"
)

func TestStaleReplyDivertsOnlyItsPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.getPeer(2).RunningCount.Store(1000)
		f.getPeer(3).RunningCount.Store(1000)
		f.readAll(func(reply targetReply) bool { return reply != targetReply{index: 0, nodeID: 1} }, nil)
		for _, reply := range f.readAll(nil, nil) {
			if (reply.nodeID == 1) == (reply.index == 0) {
				t.Errorf("reply is %+v, expected the idle node 1 for every target but the first", reply)
			}
		}
		time.Sleep(2 * probeInterval)
		if reply := f.readAll(nil, nil)[0]; reply.nodeID != 1 {
			t.Errorf("reply is %+v after probeInterval, expected node 1", reply)
		}
	})
}

package dispatch

import (
	"testing"
	"time"
)

func TestStaleReplyDivertsOnlyItsPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		preferred := uint64(f.findFirstNode(listAllTargets()[0]))
		f.readAll(func(reply targetReply) bool { return reply != targetReply{index: 0, nodeID: preferred} }, nil)
		for _, reply := range f.readAll(nil, nil) {
			if (reply.nodeID == preferred) == (reply.index == 0) {
				t.Errorf("reply is %+v, expected node %d for every target but the first", reply, preferred)
			}
		}
		time.Sleep(fadeTimeConstant)
		if reply := f.readAll(nil, nil)[0]; reply.nodeID != preferred {
			t.Errorf("reply is %+v after fadeTimeConstant, expected node %d", reply, preferred)
		}
	})
}

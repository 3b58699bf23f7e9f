package replica

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// Three busy replicas are at different indexes, and the third has differed since index 100.
func TestOnlyAMajorityAnswersAfterADifference(t *testing.T) {
	voters, logs := []changelog.NodeID{1, 2, 3}, map[changelog.NodeID]*digestLog{}
	for _, node := range voters {
		r := &replica{stored: &pb.StoredPartition{}}
		r.resetDigests()
		for index := range 10_000 + 170*uint64(node) {
			r.stored.AppliedIndex, r.stored.Clock, r.stored.Digest = index, index*1e6, index
			if node == 3 && index >= 100 {
				r.stored.Digest++
			}
			r.digests.addDigest(r.stored)
		}
		logs[node] = &r.digests
	}
	for _, step := range []struct {
		self, other                        changelog.NodeID
		expectsDifference, expectsMajority bool
	}{{1, 2, false, true}, {2, 3, true, false}, {2, 1, true, true}, {3, 1, true, false}, {3, 2, true, false}} {
		logs[step.self].compareDigests(step.other, logs[step.other].listDigests())
		hasDifference, hasMajority := logs[step.self].evaluateComparisons(step.self, voters)
		if hasDifference != step.expectsDifference || hasMajority != step.expectsMajority {
			t.Errorf("%+v: hasDifference=%t, hasMajority=%t", step, hasDifference, hasMajority)
		}
	}
}

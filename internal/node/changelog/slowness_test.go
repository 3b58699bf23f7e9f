package changelog

import (
	"testing"
	"time"
)

func TestSlowLeaderYieldsUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 1, nil)
	acknowledged := c.appendValues(1, 1, 0)
	c.setPlacement(nodeA, nodeB, nodeC)
	c.waitUntilPlaced(nodeA, nodeB, nodeC)
	c.waitUntil("the slow node has passed its leadership on", func() bool {
		c.getHost(nodeA).delay.mean.Store(int64(maxDelaySample))
		c.getHost(nodeA).delay.total.Store(int64(2 * minSlowDuration))
		if group, _ := c.findReplica(nodeA, 1); group != nil {
			group.update(group.wakeReplica)
		}
		return c.getStatus(nodeB, 1).IsLeader || c.getStatus(nodeC, 1).IsLeader
	})
	c.waitUntil("the preferred leader leads again", func() bool { return c.getStatus(nodeA, 1).IsLeader })
	c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
}

func TestOnlyPersistentDelayMakesLeaderYield(t *testing.T) {
	var meter delayMeter
	for i, step := range []struct {
		delay      time.Duration
		tickCount  int
		isYielding bool
	}{
		{maxDelaySample, 4, false}, {0, 20, false}, {maxDelaySample, 4, false}, {maxDelaySample, 4, true}, {0, 20, false},
		// A process that is throttled in periods of 100 ms yields within 2 s.
		{50 * time.Millisecond, 20, true},
	} {
		for range step.tickCount {
			meter.recordSample(50*time.Millisecond, step.delay)
		}
		if isYielding := (fitness{}).isBetterThan(fitness{delay: meter.getMean()}, meter.isPersistent()); isYielding != step.isYielding {
			t.Errorf("step %d: isYielding is %t at a mean delay of %s", i, isYielding, meter.getMean())
		}
	}
}

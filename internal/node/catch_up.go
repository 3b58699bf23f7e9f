package node

import (
	"context"
	"math"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// maxRecoveryDuration keeps one replica that cannot catch up from idling the node's others.
	maxRecoveryDuration = 30 * time.Second
	copyPollInterval    = 50 * time.Millisecond
)

// isRecovering makes routers prefer other replicas.
func (m *member) isRecovering() bool { return !m.hasRecovered.Load() || m.host.Load().IsRecovering() }

// finishRecovery lets leaderships return to a node once its replicas have caught up after its start. Searches also wait for
// the replicas that an empty disk must copy. The change log must not, since it promotes no learner of a recovering node.
func (m *member) finishRecovery(ctx context.Context) {
	catchUpContext, cancel := context.WithTimeout(ctx, maxRecoveryDuration)
	defer cancel()
	start := time.Now()
	err := m.replicas.WaitUntilRecovered(catchUpContext)
	m.host.Load().SetRecovering(false)
	isComplete := err == nil && waitWhileDecreasing(ctx, m.countMissingReplicas)
	m.hasRecovered.Store(true)
	m.Logger.Info("recovery ended", "duration", time.Since(start).Round(time.Millisecond), "is_complete", isComplete)
}

// countMissingReplicas returns math.MaxInt until the member is in the cluster map.
func (m *member) countMissingReplicas() int {
	if current := m.watcher.GetMap(); current != nil {
		if _, isRegistered := current.FindNode(m.id); isRegistered {
			return m.replicas.CountMissingReplicas(current)
		}
	}
	return math.MaxInt
}

// waitWhileDecreasing returns true once getCount returns 0. It returns false if that has had no new minimum
// for maxRecoveryDuration, or ctx ends.
func waitWhileDecreasing(ctx context.Context, getCount func() int) bool {
	for minCount, progressTime := math.MaxInt, time.Now(); ; {
		if count := getCount(); count < minCount {
			minCount, progressTime = count, time.Now()
		}
		if minCount == 0 || time.Since(progressTime) >= maxRecoveryDuration || !ctxtime.TrySleep(ctx, copyPollInterval) {
			return minCount == 0
		}
	}
}

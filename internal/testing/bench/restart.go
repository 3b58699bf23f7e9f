package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const restartTimeout = 5 * time.Minute

// RestartFigures times the restart of one node after SIGKILL, from the kill. Its files are in the page cache.
type RestartFigures struct {
	// Healthy is when all its replicas had loaded their catalogs and segments, and had a leader.
	Healthy time.Duration `json:"healthy_ns"`
	// Current is when, after that, neither generation lagged on any replica.
	Current time.Duration `json:"current_ns"`
}

func (e *environment) measureRestart(ctx context.Context) (*RestartFigures, error) {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	node := e.cluster.Nodes[len(e.cluster.Nodes)-1]
	e.progress.printStep("Killing and restarting %s", node.Name)
	defer e.workload.BeginFault("restart of " + node.Name)()
	start := time.Now()
	if err := node.Restart(); err != nil {
		return nil, err
	}
	for {
		if cluster, err := e.client.GetCluster(ctx); err == nil && cluster.Healthy {
			break
		}
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return nil, fmt.Errorf("wait for %s after its restart: %w", node.Name, err)
		}
	}
	figures := &RestartFigures{Healthy: time.Since(start)}
	for _, name := range []string{newGeneration, initialGeneration} {
		if err := e.waitUntilIndexed(ctx, name); err != nil {
			return nil, fmt.Errorf("wait for %s after the restart of %s: %w", name, node.Name, err)
		}
	}
	figures.Current = time.Since(start)
	return figures, nil
}

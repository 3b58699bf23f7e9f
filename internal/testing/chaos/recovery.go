package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	initialGeneration = "g1"
	newGeneration     = "g2"

	// recoveryTimeout bounds each wait for the cluster. Other steps may be running meanwhile.
	recoveryTimeout     = time.Minute
	pollInterval        = 200 * time.Millisecond
	checkAttemptTimeout = 12 * time.Second
)

// waitUntil repeats check until it returns nil.
func waitUntil(ctx context.Context, condition string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("timeout after %s", recoveryTimeout))
	defer cancel()
	var lastErr error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !ctxtime.TrySleep(ctx, pollInterval) {
			return fmt.Errorf("wait until %s: %w; last attempt: %w", condition, context.Cause(ctx), lastErr)
		}
	}
}

func (r *run) fetchStatus(ctx context.Context) (*client.Cluster, error) {
	status, err := r.api.GetCluster(ctx)
	if err == nil && status.ControlLeader != "" {
		r.lastStatus.Store(status)
	}
	return status, err
}

// monitorStatus keeps lastStatus current, so that a step can aim at a leader without a delay.
func (r *run) monitorStatus(ctx context.Context) {
	for ctxtime.TrySleep(ctx, pollInterval) {
		_, _ = r.fetchStatus(ctx) // During a fault, the previous status stays in use.
	}
}

func (r *run) waitForHealthyStatus(ctx context.Context) (status *client.Cluster, err error) {
	err = waitUntil(ctx, "the cluster is healthy", func(ctx context.Context) (err error) {
		if status, err = r.fetchStatus(ctx); err != nil || status.Healthy {
			return err
		}
		return errors.New(describeUnhealthyGroups(status))
	})
	return status, err
}

func (r *run) waitUntilHealthy(ctx context.Context) error {
	_, err := r.waitForHealthyStatus(ctx)
	return err
}

func describeUnhealthyGroups(status *client.Cluster) string {
	var text strings.Builder
	fmt.Fprintf(&text, "nodes: %+v", status.Nodes)
	for _, group := range append([]client.Partition{status.Control}, status.Partitions...) {
		if !group.Healthy {
			fmt.Fprintf(&text, "\ngroup %d: %+v", group.ID, group.Replicas)
		}
	}
	return text.String()
}

// waitForRecovery requires that every replica is healthy, that both generations pass the gate on
// all of them, and that every router gives fresh answers.
func (r *run) waitForRecovery(ctx context.Context) error {
	r.logger.Info("waiting for the recovery")
	return runInOrder(
		func() error { return r.waitUntilHealthy(ctx) },
		func() error { return waitUntil(ctx, "the rollback target passes the gate", r.checkGate) },
		func() error { return waitUntil(ctx, "all answers are fresh", r.checkFreshAnswers) })
}

func (r *run) checkGate(ctx context.Context) error {
	result, err := r.api.VerifyGeneration(ctx, formatGenerationName(r.schedule.SharingJobCount))
	if err != nil || result.Passed {
		return err
	}
	err = fmt.Errorf("the gate failed: %+v", result.Checks)
	r.logger.Warn("the gate failed after the faults", "error", err)
	hasFailed := func(name string) bool {
		return slices.ContainsFunc(result.Checks, func(check client.Check) bool { return check.Name == name && !check.Passed })
	}
	// No fault excuses replicas that disagree, and a second attempt would find them repaired.
	if hasFailed("permissions") && !hasFailed("built") && !hasFailed("lag") {
		r.abort(err)
	}
	return err
}

func (r *run) checkFreshAnswers(ctx context.Context) error {
	for _, url := range r.cluster.GetRouterURLs() {
		router := client.New([]string{url}, r.cluster.Token, client.WithoutRetries())
		defer router.Close()
		for _, org := range r.workload.GetSource().GetOrgs() {
			for _, generation := range []string{formatGenerationName(r.schedule.SharingJobCount), formatGenerationName(r.schedule.SharingJobCount + 1)} {
				response, err := router.Search(ctx, org.Name, client.SearchRequest{Query: "recovery", User: "chaos", Generation: generation})
				if err == nil && response.Stale {
					err = errors.New("the answer is stale")
				}
				if err != nil {
					return fmt.Errorf("search %s in %s through %s: %w", org.Name, generation, url, err)
				}
			}
		}
	}
	return nil
}

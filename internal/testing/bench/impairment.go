package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// A throttled node is paused and resumed for these durations in turn.
	throttledPauseDuration = 80 * time.Millisecond
	throttledRunDuration   = 20 * time.Millisecond
	slowSyncDelay          = 200 * time.Millisecond
)

// impairment applies a fault to node until ctx ends.
type impairment func(ctx context.Context, cluster *localcluster.Cluster, node *localcluster.Process) error

var impairmentsByName = map[string]impairment{
	"kill": killNode, "pause": pauseNode, "throttle": throttleNode, "slow_disk": slowNodeDisk, "isolate": isolateNode, "cut_half": cutHalfOfLinks,
}

// waitUntilDone returns nil, so that it can stand between two steps in errors.Join.
func waitUntilDone(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func killNode(ctx context.Context, _ *localcluster.Cluster, node *localcluster.Process) error {
	return errors.Join(node.Kill(), waitUntilDone(ctx), node.Restart())
}

func pauseNode(ctx context.Context, _ *localcluster.Cluster, node *localcluster.Process) error {
	return errors.Join(node.Pause(), waitUntilDone(ctx), node.Resume())
}

func throttleNode(ctx context.Context, _ *localcluster.Cluster, node *localcluster.Process) (err error) {
	for err == nil && ctxtime.TrySleep(ctx, throttledRunDuration) {
		err = node.Pause()
		time.Sleep(throttledPauseDuration)
		err = errors.Join(err, node.Resume())
	}
	return err
}

func slowNodeDisk(ctx context.Context, _ *localcluster.Cluster, node *localcluster.Process) error {
	return applyFaultPlans(ctx, faultPlans{node: {SyncDelay: slowSyncDelay}})
}

// isolateNode leaves node connected only to the routers.
func isolateNode(ctx context.Context, cluster *localcluster.Cluster, node *localcluster.Process) error {
	return applyFaultPlans(ctx, planBlockedLinks(node, cluster.Nodes...))
}

// cutHalfOfLinks separates node from every second other node and router.
func cutHalfOfLinks(ctx context.Context, cluster *localcluster.Cluster, node *localcluster.Process) error {
	var peers []*localcluster.Process
	isCut := false
	for _, process := range cluster.GetProcesses() {
		if process == node {
			continue
		}
		if isCut = !isCut; isCut {
			peers = append(peers, process)
		}
	}
	return applyFaultPlans(ctx, planBlockedLinks(node, peers...))
}

type faultPlans map[*localcluster.Process]fault.Plan

func planBlockedLinks(node *localcluster.Process, peers ...*localcluster.Process) faultPlans {
	plans := faultPlans{node: {Links: map[string]fault.Link{}}}
	for _, peer := range peers {
		if peer != node {
			plans[node].Links[peer.Address] = fault.BlockedLink
			plans[peer] = fault.Plan{Links: map[string]fault.Link{node.Address: fault.BlockedLink}}
		}
	}
	return plans
}

func applyFaultPlans(ctx context.Context, plans faultPlans) (err error) {
	for process, plan := range plans {
		defer func() { err = errors.Join(err, process.SetFaults(fault.Plan{})) }()
		if err := process.SetFaults(plan); err != nil {
			return err
		}
	}
	return waitUntilDone(ctx)
}

// impairNode takes the nodes in turn. It fails if a request fails after the retries of the Go client.
func (r *scriptRun) impairNode(ctx context.Context, step scriptStep) error {
	if r.cluster == nil {
		return errors.New("impair needs a cluster that the benchmark starts")
	}
	r.workload.MarkPhase(step.line)
	defer r.workload.MarkPhase("after " + step.line)
	defer r.workload.BeginFault(step.line)()
	stopProbe := r.startRetryingProbe(ctx)
	ctx, cancel := context.WithTimeout(ctx, step.duration)
	defer cancel()
	err := step.impairment(ctx, r.cluster, r.cluster.Nodes[int(r.impairmentCount.Add(1))%len(r.cluster.Nodes)])
	if probe := stopProbe(); err == nil && probe.FailedCount > 0 {
		return fmt.Errorf("%d of %d requests failed after retries", probe.FailedCount, probe.Count)
	}
	return err
}

// startRetryingProbe sends searches, puts and revocations. Unlike the live traffic, it retries refusals too.
func (e *environment) startRetryingProbe(ctx context.Context) (stop func() RevocationFigures) {
	const requestsPerSecond = 90
	firstVersion := newVersionBase()
	var logFirstFailure sync.Once
	return startProbe(ctx, requestsPerSecond, func(number int64) (err error) {
		defer func() {
			if err != nil {
				logFirstFailure.Do(func() { slog.Warn("a request of the probe has failed after retries", "error", err) })
			}
		}()
		switch org, version := getProbeOrg(number), firstVersion+number; number % 3 {
		case 0:
			_, err = e.client.Search(ctx, org, client.SearchRequest{Query: "probe", User: "probe"})
		case 1:
			_, err = e.client.PutDocument(ctx, org, "probe", client.Document{Version: version, Body: "probe"})
		default:
			_, err = e.client.RemoveMember(ctx, org, "agents", "user:probe", version)
		}
		return err
	})
}

// computeRecoveryDuration returns the time from the start of step to the end of its last second whose query p99 was over the limit.
func computeRecoveryDuration(step ScriptStepResult, seconds []history.Second) (duration time.Duration) {
	for _, second := range seconds {
		if end := second.Start + time.Second; end <= step.End && second.Queries.P99 > queryLatencyLimit {
			duration = max(duration, end-step.Start)
		}
	}
	return duration
}

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	// conditionTimeout only turns a hang into a failure. It asserts nothing about speed.
	conditionTimeout = 90 * time.Second
	pollInterval     = 20 * time.Millisecond

	oldGeneration = "g1"
	newGeneration = "g2"
)

var schemeByGeneration = map[string]string{
	oldGeneration:        analysis.InitialSchemeJSON,
	newGeneration:        analysis.BenchmarkSchemeJSON,
	rescoredGeneration:   rescoredScheme,
	overriddenGeneration: overriddenScheme,
}

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

// fixture is one test's cluster. Methods that return no error fail the test.
type fixture struct {
	t   *testing.T
	ctx context.Context
	// Cluster is nil if the test manages the processes itself.
	*localcluster.Cluster
	// api uses all routers, and each of routerClients uses one.
	api           *client.Client
	routerClients []*client.Client
}

// startParallelFixture marks the test as parallel and starts its cluster.
func startParallelFixture(t *testing.T, config localcluster.Config) *fixture {
	t.Helper()
	testcluster.RunInParallel(t)
	return startFixture(t, config)
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	t.Helper()
	cluster := testcluster.Start(t, config)
	f := connectFixture(t, cluster.GetRouterURLs(), cluster.Token)
	f.Cluster = cluster
	f.waitUntilHealthy()
	return f
}

func connectFixture(t *testing.T, urls []string, token string) *fixture {
	f := &fixture{t: t, ctx: t.Context(), api: client.New(urls, token)}
	t.Cleanup(f.api.Close)
	for _, url := range urls {
		routerClient := client.New([]string{url}, token)
		t.Cleanup(routerClient.Close)
		f.routerClients = append(f.routerClients, routerClient)
	}
	return f
}

func requireCode(t *testing.T, err error, expectedCode string) {
	t.Helper()
	if !client.HasCode(err, expectedCode) {
		t.Fatalf("error is %v, expected the code %s", err, expectedCode)
	}
}

// retryWhile calls attempt until it returns nil or an error for which isRetryable is false.
func retryWhile(ctx context.Context, isRetryable func(error) bool, attempt func() error) error {
	timeout := time.After(conditionTimeout)
	for {
		err := attempt()
		if err == nil || !isRetryable(err) {
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-timeout:
			return fmt.Errorf("still failing after %s: %w", conditionTimeout, err)
		case <-time.After(pollInterval):
		}
	}
}

// waitUntil polls until check returns nil. It is for liveness only: it would hide a wrong answer.
func waitUntil(t *testing.T, condition string, check func() error) {
	t.Helper()
	if err := retryWhile(t.Context(), func(error) bool { return true }, check); err != nil {
		t.Fatalf("wait until %s: %v", condition, err)
	}
}

// callUntilAnswered repeats call while it fails transiently.
func callUntilAnswered[Result any](ctx context.Context, call func() (Result, error)) (result Result, err error) {
	err = retryWhile(ctx, client.IsTransient, func() (err error) {
		result, err = call()
		return err
	})
	return result, err
}

// waitUntilHealthy waits until every group has a leader and replicaCount healthy replicas.
func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	const replicaCount = 3
	waitUntil(f.t, "every replica is healthy", func() error {
		cluster, err := f.api.GetCluster(f.ctx)
		if err != nil {
			return err
		}
		healthy := cluster.Healthy
		for _, group := range append(cluster.Partitions, cluster.Control) {
			healthy = healthy && len(group.Replicas) == replicaCount
		}
		if !healthy {
			return fmt.Errorf("cluster status: %+v", cluster)
		}
		return nil
	})
}

func (f *fixture) createNewGeneration(paused bool) {
	f.t.Helper()
	request := client.CreateGenerationRequest{Name: newGeneration, Scheme: json.RawMessage(schemeByGeneration[newGeneration]), Paused: paused}
	_, err := callUntilAnswered(f.ctx, func() (*client.Generation, error) { return f.api.CreateGeneration(f.ctx, request) })
	require.NoError(f.t, err)
}

func (f *fixture) getNewGeneration() *client.Generation {
	f.t.Helper()
	generation, err := callUntilAnswered(f.ctx, func() (*client.Generation, error) { return f.api.GetGeneration(f.ctx, newGeneration) })
	require.NoError(f.t, err)
	return generation
}

func (f *fixture) waitUntilNewGenerationIsReady() {
	f.t.Helper()
	waitUntil(f.t, "the new generation is ready", func() error {
		if generation := f.getNewGeneration(); generation.State != client.StateReady {
			return fmt.Errorf("state is %s, progress %+v, lag %.1f s", generation.State, generation.Progress, generation.LagSeconds)
		}
		return nil
	})
}

func (f *fixture) buildNewGeneration() {
	f.t.Helper()
	f.createNewGeneration(false)
	f.waitUntilNewGenerationIsReady()
}

// cutOver activates the new generation. It retries while a replica is behind, but a mismatch of
// documents or permissions fails the test, although a retry would repair it.
func (f *fixture) cutOver() {
	f.t.Helper()
	isReplicaBehind := func(err error) bool {
		failed := getFailedChecks(err)
		return client.IsTransient(err) || failed["built"] != "" || failed["lag"] != ""
	}
	require.NoError(f.t, retryWhile(f.ctx, isReplicaBehind, func() error {
		route, err := f.api.CutOver(f.ctx, newGeneration, client.CutoverRequest{})
		return errors.Join(err, checkRoute(route, newGeneration))
	}))
}

func (f *fixture) rollBack() {
	f.t.Helper()
	route, err := callUntilAnswered(f.ctx, func() (*client.Route, error) {
		return f.api.RollBack(f.ctx, client.RollbackRequest{From: newGeneration})
	})
	require.NoError(f.t, errors.Join(err, checkRoute(route, oldGeneration)))
}

// checkRoute accepts nil, the route of a failed call.
func checkRoute(route *client.Route, expectedActive string) error {
	if route != nil && (route.Active != expectedActive || len(route.PendingPartitions) > 0) {
		return fmt.Errorf("route is %+v, expected %s to be active in every partition", route, expectedActive)
	}
	return nil
}

// getFailedChecks maps the name of each failed gate check in err to a nonempty description.
func getFailedChecks(err error) map[string]string {
	failed := map[string]string{}
	if response, ok := errors.AsType[*client.Error](err); ok {
		for _, check := range response.Checks {
			if !check.Passed {
				failed[check.Name] = "failed: " + check.Detail
			}
		}
	}
	return failed
}

// injectBugs replaces the fault plans of processes. Without bugs, it clears them.
func (f *fixture) injectBugs(processes []*localcluster.Process, bugs ...fault.Bug) {
	f.t.Helper()
	f.setFaults(processes, fault.Plan{Bugs: bugs})
}

func (f *fixture) setFaults(processes []*localcluster.Process, plan fault.Plan) {
	f.t.Helper()
	for _, process := range processes {
		require.NoError(f.t, process.SetFaults(plan))
	}
}

// killProcesses kills processes concurrently, so that none has time to react to another's death.
func (f *fixture) killProcesses(processes ...*localcluster.Process) {
	f.t.Helper()
	var group errgroup.Group
	for _, process := range processes {
		group.Go(process.Kill)
	}
	require.NoError(f.t, group.Wait())
}

func (f *fixture) restartProcesses(processes ...*localcluster.Process) {
	f.t.Helper()
	for _, process := range processes {
		require.NoError(f.t, process.Restart())
	}
}

// runOnReplica calls check with the client of a router that can reach only node, so that each
// answer comes from that node's replicas. The nodes still reach each other.
func (f *fixture) runOnReplica(node *localcluster.Process, check func(*client.Client)) {
	f.t.Helper()
	f.t.Logf("querying only %s", node.Name)
	links := map[string]fault.Link{fault.AnyAddress: fault.BlockedLink, node.Address: {}}
	require.NoError(f.t, f.Routers[0].SetFaults(fault.Plan{Links: links}))
	check(f.routerClients[0])
	require.NoError(f.t, f.Routers[0].SetFaults(fault.Plan{}))
}

func (f *fixture) runOnEachReplica(check func(*client.Client)) {
	f.t.Helper()
	for _, node := range f.Nodes {
		f.runOnReplica(node, check)
	}
}

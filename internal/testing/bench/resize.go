package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	growthFactor          = 4
	resizeDeadNodeTimeout = 10 * time.Second
	// maxReplicaDeviation is how far from the mean a node's number of replicas may end.
	maxReplicaDeviation = 0.15
	// settleTimeout bounds each wait for the placement to settle.
	settleTimeout = 10 * time.Minute
)

// ResizeStep is one change to the cluster's nodes. It lasts until the cluster is healthy and even.
type ResizeStep struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	// ReplicaCounts and LeaderCounts have an element for each node after the step.
	ReplicaCounts []int `json:"replica_counts"`
	LeaderCounts  []int `json:"leader_counts"`
}

// ResizeResult is the outcome of RunResize.
type ResizeResult struct {
	Steps []ResizeStep `json:"steps"`
	// BuildCount is the number of generations that were built during the steps.
	BuildCount int `json:"build_count"`
	// MaxProgressRegression is the greatest fall in the completed share of a build.
	MaxProgressRegression float64 `json:"max_build_setback"`
	ServingResult
}

// resizeRun fills in a ResizeResult.
type resizeRun struct {
	*environment
	result *ResizeResult
	// members are the nodes that should be in the cluster.
	members []*localcluster.Process
}

// RunResize changes the nodes under live load and while one build follows another: it grows the cluster
// to four times its size, drains the original nodes, destroys one, and restarts the rest one by one. It
// then runs the main job on what is left.
func RunResize(ctx context.Context, config Config) (*ResizeResult, error) {
	if config.usesExistingCluster() {
		return nil, errors.New("this benchmark starts and stops nodes, so it cannot use an existing cluster")
	}
	cores, err := config.planCores()
	if err != nil {
		return nil, err
	}
	if len(cores.clusterCPUs) < config.Profile.CoreCount {
		// The live load is not scaled down, so the cluster shares all cores with the load generator.
		cores = coreAssignment{}
	}
	config.spareNodeCount = (growthFactor - 1) * config.Profile.NodeCount
	config.InitArguments = append(config.InitArguments, "--dead-node-timeout", resizeDeadNodeTimeout.String())
	result := &ResizeResult{ServingResult: ServingResult{Profile: config.Profile, Seed: config.Seed, Corpus: cmp.Or(config.CorpusPath, "synthetic")}}
	return result, runPinned(ctx, config, cores, func(ctx context.Context, e *environment) (err error) {
		if _, err := e.loadCorpus(ctx); err != nil {
			return err
		}
		run := &resizeRun{environment: e, result: result, members: e.cluster.Nodes}
		stopTraffic := e.startTraffic(ctx, workload.GetLiveTraffic(config.Profile.CoreCount))
		if err = run.changeNodesDuringBuilds(ctx); err == nil {
			_, err = e.runMainJob(ctx, workload.Job{ServeDuration: config.Profile.ServeDuration})
		}
		if stopTraffic(); err == nil {
			result.Report, err = e.checkHistory(ctx)
		}
		return err
	})
}

func (r *resizeRun) changeNodesDuringBuilds(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	stepsEnded := make(chan struct{})
	tasks.Go(func() error {
		for {
			select {
			case <-stepsEnded:
				return nil
			default:
			}
			if err := r.buildAndDropGeneration(ctx, fmt.Sprint("build-", r.result.BuildCount+1)); err != nil {
				return err
			}
			r.result.BuildCount++
		}
	})
	tasks.Go(func() error {
		defer close(stepsEnded)
		for _, step := range []struct {
			name    string
			isFault bool
			change  func(context.Context) error
		}{{"grow", false, r.addNodes}, {"drain", false, r.drainNodes}, {"destroy", true, r.destroyNode}, {"rolling_restart", true, r.restartNodes}} {
			if err := r.measureStep(ctx, step.name, step.isFault, step.change); err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (r *resizeRun) buildAndDropGeneration(ctx context.Context, name string) error {
	var greatestShare float64
	err := r.buildGeneration(ctx, name, func(generation client.Generation) {
		if progress := generation.Progress; progress.BytesTotal > 0 {
			share := float64(progress.BytesDone) / float64(progress.BytesTotal)
			greatestShare = max(greatestShare, share)
			r.result.MaxProgressRegression = max(r.result.MaxProgressRegression, greatestShare-share)
		}
	})
	if err != nil {
		return err
	}
	return r.workload.DropGeneration(ctx, name)
}

func (r *resizeRun) measureStep(ctx context.Context, name string, isFault bool, change func(context.Context) error) error {
	r.progress.printStep("Step: %s", name)
	r.workload.MarkPhase(name)
	if isFault {
		defer r.workload.BeginFault(name)()
	}
	start := time.Now()
	if err := change(ctx); err != nil {
		return err
	}
	cluster, err := waitForCluster(ctx, r.client, r.isSettled)
	if err != nil {
		return err
	}
	step := ResizeStep{Name: name, Duration: time.Since(start)}
	for _, node := range cluster.Nodes {
		step.ReplicaCounts, step.LeaderCounts = append(step.ReplicaCounts, node.ReplicaCount), append(step.LeaderCounts, node.LeaderCount)
	}
	r.result.Steps = append(r.result.Steps, step)
	return nil
}

// isSettled accepts a difference of one replica, which may be the least possible, whatever its share.
func (r *resizeRun) isSettled(cluster *client.Cluster) bool {
	var counts []int
	for _, node := range cluster.Nodes {
		counts = append(counts, node.ReplicaCount)
	}
	return cluster.Healthy && cluster.MoveCount == 0 && len(counts) == len(r.members) &&
		(slices.Max(counts)-slices.Min(counts) <= 1 || computeDeviation(counts) <= maxReplicaDeviation)
}

// computeDeviation returns the greatest distance from the mean, as a share of the mean.
func computeDeviation(counts []int) float64 {
	var mean float64
	for _, count := range counts {
		mean += float64(count) / float64(len(counts))
	}
	return math.Max(float64(slices.Max(counts))-mean, mean-float64(slices.Min(counts))) / mean
}

// waitForCluster returns the first status that satisfies condition.
func waitForCluster(ctx context.Context, api *client.Client, condition func(*client.Cluster) bool) (*client.Cluster, error) {
	for start := time.Now(); ; {
		cluster, err := api.GetCluster(ctx)
		if err != nil || condition(cluster) {
			return cluster, err
		}
		if time.Since(start) > settleTimeout {
			return nil, fmt.Errorf("the cluster has not settled after %s: %d moves, nodes %+v", settleTimeout, cluster.MoveCount, cluster.Nodes)
		}
		if err := ctxtime.Sleep(ctx, 2*pollInterval); err != nil {
			return nil, err
		}
	}
}

func (r *resizeRun) addNodes(context.Context) (err error) {
	for _, node := range r.cluster.SpareNodes {
		err = errors.Join(err, node.Restart())
	}
	r.members = slices.Concat(r.members, r.cluster.SpareNodes)
	return err
}

// drainNodes drains the original nodes, which hold the control majority and are every process's seeds.
func (r *resizeRun) drainNodes(ctx context.Context) error {
	var drains errgroup.Group
	for _, node := range r.cluster.Nodes {
		node.AllowSuccessfulExit(true)
		drains.Go(func() error {
			_, err := r.client.DrainNode(ctx, node.Address, nil)
			return err
		})
	}
	r.members = r.cluster.SpareNodes
	return drains.Wait()
}

// destroyNode destroys the leader of the control group.
func (r *resizeRun) destroyNode(ctx context.Context) error {
	cluster, err := waitForCluster(ctx, r.client, func(cluster *client.Cluster) bool { return cluster.ControlLeader != "" })
	if err != nil {
		return err
	}
	index := slices.IndexFunc(r.members, func(node *localcluster.Process) bool { return node.Address == cluster.ControlLeader })
	node := r.members[index]
	r.members = slices.Delete(slices.Clone(r.members), index, index+1)
	return errors.Join(node.Kill(), os.RemoveAll(node.DataDirectory))
}

func (r *resizeRun) restartNodes(ctx context.Context) error {
	for _, node := range r.members {
		if err := errors.Join(node.Terminate(), node.Restart()); err != nil {
			return err
		}
		if _, err := waitForCluster(ctx, r.client, func(cluster *client.Cluster) bool { return cluster.Healthy }); err != nil {
			return err
		}
	}
	return nil
}

// WriteText writes the result as tables.
func (r *ResizeResult) WriteText(w io.Writer) error {
	text := formatPhases(r.Report.Phases) + "\nStep\tDuration\tNodes\tReplicas of a node\tFrom even\tLeaders of a node\n"
	for _, step := range r.Steps {
		text += fmt.Sprintf("%s\t%s\t%d\t%d to %d\t%.0f%%\t%d to %d\n", step.Name, formatDuration(step.Duration), len(step.ReplicaCounts),
			slices.Min(step.ReplicaCounts), slices.Max(step.ReplicaCounts), 100*computeDeviation(step.ReplicaCounts),
			slices.Min(step.LeaderCounts), slices.Max(step.LeaderCounts))
	}
	text += fmt.Sprintf("\nBuilds during the steps: %d; greatest regression of progress: %.1f%%\nFailed requests, after retries: %d of %d\n",
		r.BuildCount, 100*r.MaxProgressRegression, r.Report.Figures.FailedCount, r.Report.Figures.RequestCount)
	return r.writeText(w, text)
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/simulator"
)

// findNodeWithoutReplica requires that the secret has been written.
func (s *copyScript) findNodeWithoutReplica() error {
	return waitUntil(s.ctx, "exactly one node lacks the secret", func(context.Context) error {
		lacking := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node process) bool { return s.findSecret(node.DataDirectory) != "" })
		if len(lacking) != 1 {
			return fmt.Errorf("%d nodes lack it", len(lacking))
		}
		s.recipient = lacking[0]
		return nil
	})
}

// waitUntilRemoteFile returns once the recipient writes a delegated unit, or with requiresSecret once it has written the secret.
func (s *copyScript) waitUntilRemoteFile(requiresSecret bool) error {
	directory := filepath.Join(s.recipient.DataDirectory, "state/replicas/segments/remote")
	for start := time.Now(); time.Since(start) < recoveryTimeout; time.Sleep(time.Millisecond) {
		if paths, _ := filepath.Glob(filepath.Join(directory, "*")); len(paths) > 0 && (!requiresSecret || s.findSecret(directory) != "") {
			return nil
		}
	}
	return errors.New("the node without a replica has built no unit")
}

// runDelegationScript makes the only node without a replica build a generation, and erases an organization of its unit meanwhile.
// Even seeds erase it while the texts arrive, and odd ones while the replicas copy the file.
func runDelegationScript(t *testing.T, seed uint64, bugs ...fault.Bug) *Result {
	config := getSimulatedConfig()
	config.auditInterval = 10_000 * time.Hour
	schedule := Schedule{Seed: seed, NodeCount: 4, PartitionCount: 1, LargestOrgPartitionCount: 1, DocumentCount: 600, DeadNodeTimeout: time.Hour, HotReadsPerSecond: 1000}
	return runOnNewCluster(t.Context(), config, schedule, func(r *run, ctx context.Context) error {
		j := &injection{run: r, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)), logger: r.logger}
		s := &copyScript{defectScript: &defectScript{j, bugs, r.workload.SelectDocument(unsplitOrg, 0)}, secret: fmt.Sprint("secret", j.random.Uint64())}
		writeSecret := func() error {
			_, err := s.api.PutDocument(ctx, erasedFillerOrg, s.secret, client.Document{Version: 1, Title: s.secret})
			return err
		}
		delegateUnits := func(plan clusterPlan) {
			for _, node := range s.cluster.Nodes {
				plan[node].Bugs = slices.Concat(plan[node].Bugs, bugs, []fault.Bug{fault.StarveWorkers})
			}
			plan.impairTraffic(s.cluster.Nodes, []process{s.recipient}, fault.Direction{Delay: 20 * time.Millisecond})
			plan.impairTraffic([]process{s.recipient}, s.cluster.Nodes, fault.Direction{Delay: 20 * time.Millisecond})
		}
		buildAndErase := func() error {
			return s.runWithOverlay(delegateUnits, func() error {
				return runInOrder(
					func() error {
						return s.workload.CreateGeneration(ctx, newGeneration, analysis.BenchmarkSchemeJSON, false)
					},
					func() error { return s.waitUntilRemoteFile(seed%2 == 1) },
					func() error { time.Sleep(time.Duration(j.random.IntN(20)) * time.Millisecond); return s.eraseSecret() },
					func() error { _, err := s.workload.WaitUntilReady(ctx, newGeneration, nil); return err })
			})
		}
		checkFiles := func() error {
			return waitUntil(ctx, "no node has erased data", func(context.Context) error { return s.checkErasedText(s.cluster.Nodes...) })
		}
		compare := s.newSearchStep(func(search *history.Search) { search.Compare, search.RequestedGeneration = true, newGeneration })
		return runInOrder(func() error { return s.waitUntilHealthy(ctx) }, writeSecret, s.findNodeWithoutReplica, buildAndErase,
			compare, checkFiles, s.cutOver, s.searchSeveralDocuments, s.auditState)
	})
}

func TestSimulatedDelegationSurvivesAnErasure(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		simulator.Run(t, seed, func(t *testing.T) {
			result := runDelegationScript(t, seed)
			require.True(t, result.IsPassed(), result.FormatText())
		})
	})
}

func TestSimulatedDelegationDetectsInjectedDefect(t *testing.T) {
	for bug, expected := range map[fault.Bug]string{fault.IgnoreRemoteScheme: "violations of one_generation", fault.KeepRemoteFiles: "has an erased text"} {
		t.Run(string(bug), func(t *testing.T) {
			simulator.MarkParallel(t)
			simulator.Run(t, 1, func(t *testing.T) { require.Contains(t, runDelegationScript(t, 1, bug).FormatText(), expected) })
		})
	}
}

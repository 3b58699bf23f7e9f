package chaos

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node"
	"github.com/genswitch/genswitch/internal/testing/simulator"
)

var (
	firstSimulatedSeed = flag.Uint64("first-seed", 1, "the first seed of a simulated test")
	simulatedSeedCount = flag.Uint64("seed-count", 4, "the number of seeds of a simulated test")
	simulatedBugs      = flag.String("bugs", "", "injected defects, separated by commas, with which random faults should fail")
)

// simulatedKinds adds the faults that need a simulated process.
var simulatedKinds = append(slices.Clip(allKinds), &Kind{"slow_machine", 6, RiskAvailability, slowMachine}, &Kind{finalizationKindName, 3, RiskNone, finalizeUpgrade})

// A run with a step of this kind starts at the previous cluster version.
const finalizationKindName = "finalize_upgrade"

// finalizeUpgrade is refused while another step has stopped a node.
func finalizeUpgrade(j *injection) error {
	return waitUntil(j.ctx, "the upgrade is finalized", func(ctx context.Context) error {
		_, err := j.api.FinalizeUpgrade(ctx, uint32(version.Current.GetRange().Max))
		return err
	})
}

func slowMachine(j *injection) error {
	target, factor := drawElement(j.random, slices.Concat(j.cluster.Nodes, j.cluster.Routers)), drawElement(j.random, []int{10, 30, 100, 300})
	defer j.lockProcesses(target)()
	j.logger.Info("slowing a machine", "target", target.Name, "factor", factor)
	simulated := target.processControl.(*simulator.Process)
	simulated.SetSlowdown(factor)
	defer simulated.SetSlowdown(1)
	return j.holdFault()
}

// getSimulatedConfig keeps the files of a run, since simulator.Run deletes those of one that passes.
func getSimulatedConfig() Config {
	return Config{Directory: simulator.Directory, KeepsPassingRuns: true, startSimulatedCluster: startSimulatedCluster}
}

func startSimulatedCluster(ctx context.Context, s Schedule, layout clusterLayout) (*cluster, error) {
	started, err := simulator.StartCluster(ctx, simulator.Config{
		Directory: layout.directory, NodeCount: s.NodeCount, SpareNodeCount: 1, StartsAtPreviousVersion: s.hasKind(finalizationKindName),
		Node: node.Config{
			LogRetentionBytes: int64(layout.logRetentionMiB) << 20, AuditInterval: layout.auditInterval,
			MinTableDocumentCount: int64(layout.tableDocumentCount),
		},
		Layout: node.InitializeConfig{
			PartitionCount: s.PartitionCount, SplitOrgs: layout.splitOrgs, SplitLimits: &pb.SplitLimits{DocumentCount: uint64(s.getSplitDocumentCount())},
			Placement: &pb.PlacementPolicy{DeadNodeTimeoutMilliseconds: uint64(s.DeadNodeTimeout.Milliseconds()), HotReadsPerSecond: uint32(s.HotReadsPerSecond)},
		},
		OnExit: func(exited *simulator.Process, err error) {
			layout.onExit(fmt.Errorf("%s exited by itself: %w", exited.Name, err))
		},
	})
	if err != nil {
		return nil, err
	}
	convertProcesses := func(processes []*simulator.Process) (converted []process) {
		for _, p := range processes {
			converted = append(converted, &clusterProcess{p, p.Name, p.Address, p.LogPath, p.DataDirectory, p.MarkDirectory})
		}
		return slices.Clip(converted)
	}
	return &cluster{
		convertProcesses(started.Nodes), convertProcesses(started.SpareNodes), convertProcesses(started.Routers), layout.directory, started.Token,
		func() error { return nil },
	}, nil
}

// runSeeds calls run in a parallel subtest for each seed of the flags.
func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for offset := range *simulatedSeedCount {
		seed := *firstSimulatedSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulator.MarkParallel(t)
			run(t, seed)
		})
	}
}

// Every busySeedInterval-th seed has the full traffic, with repairs and restores. The others meet as many faults in a third of the CPU time.
const busySeedInterval = 5

// drawSimulatedSchedule has a small corpus, since computation costs real time and no virtual time.
func drawSimulatedSchedule(seed uint64) Schedule {
	schedule := DrawSchedule(seed, simulatedKinds)
	schedule.DocumentCount, schedule.HasWordlessFiller = schedule.DocumentCount/5, true
	if seed%busySeedInterval != 0 {
		schedule.TrafficDivisor, schedule.RepairedOrgs, schedule.DocumentCount = 6, nil, schedule.DocumentCount/2
	}
	if seed%7 < 2 {
		// The partitions of an organization are then on different nodes, and the busiest get readers.
		schedule.NodeCount, schedule.HotReadsPerSecond = schedule.NodeCount+4, 1
	}
	for name := range strings.FieldsFuncSeq(*simulatedBugs, func(r rune) bool { return r == ',' }) {
		schedule.Bugs = append(schedule.Bugs, fault.Bug(name))
	}
	return schedule
}

func simulateSchedule(t *testing.T, schedule Schedule) simulator.Summary {
	return simulator.Run(t, schedule.Seed, func(t *testing.T) {
		config := getSimulatedConfig()
		config.TableDocumentCount = []int{20, 20, 0, 100}[schedule.Seed/2%4]
		result := RunSchedule(t.Context(), config, schedule)
		require.True(t, result.IsPassed(), result.FormatText())
		t.Log(result.FormatText())
	})
}

func TestSimulatedFaultsBreakNoPromise(t *testing.T) {
	var totalDuration atomic.Int64
	t.Cleanup(func() {
		t.Logf("the passing seeds have simulated %.0f minutes", time.Duration(totalDuration.Load()).Minutes())
	})
	runSeeds(t, func(t *testing.T, seed uint64) {
		totalDuration.Add(int64(simulateSchedule(t, drawSimulatedSchedule(seed)).VirtualDuration))
	})
}

func TestSimulatedSeedRepeatsExactly(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		schedule := drawSimulatedSchedule(seed)
		require.Equal(t, simulateSchedule(t, schedule), simulateSchedule(t, schedule))
	})
}

func TestSimulatedScriptDetectsInjectedDefect(t *testing.T) {
	for _, defect := range injectedDefects {
		// An organization with a table of statistics has another read protocol.
		for _, tableDocumentCount := range []int{0, 20} {
			config := getSimulatedConfig()
			config.TableDocumentCount = tableDocumentCount
			name := fmt.Sprint(defect.getName(), "-tables-", tableDocumentCount)
			t.Run(name+"-control", func(t *testing.T) {
				simulator.MarkParallel(t)
				simulator.Run(t, *firstSimulatedSeed, func(t *testing.T) { defect.checkControl(t, config) })
			})
			t.Run(name, func(t *testing.T) {
				simulator.MarkParallel(t)
				simulator.Run(t, *firstSimulatedSeed, func(t *testing.T) { defect.checkDetection(t, config) })
			})
		}
	}
}

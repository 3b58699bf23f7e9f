package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	liveProbeShare = 0.1
	// recoverySeconds after the end of a flood, service must be normal.
	recoverySeconds = 10
	// minCapacity keeps a stream in the flood that the others starved during the calibration.
	minCapacity = 1
)

type streamBuilder func(streamFactory) *floodStream

// overloadScenario is one flood.
type overloadScenario struct {
	name string
	// isIsolated means that each stream has one organization of its own, and that the live traffic must not be degraded.
	isIsolated bool
	builders   []streamBuilder
}

func defineScenario(name string, isIsolated bool, builders ...streamBuilder) overloadScenario {
	return overloadScenario{name, isIsolated, builders}
}

var overloadScenarios = []overloadScenario{
	defineScenario("mixed", false, streamFactory.newQueryStream, streamFactory.newEditStream, streamFactory.newBulkStream),
	defineScenario("queries", false, streamFactory.newQueryStream),
	defineScenario("edits", false, streamFactory.newEditStream),
	defineScenario("bulk", false, streamFactory.newBulkStream),
	defineScenario("mail_loop", true, streamFactory.newEditStream),
	defineScenario("import", true, streamFactory.newBulkStream),
	defineScenario("short_import", true, streamFactory.newShortBulkStream),
	defineScenario("acl_import", true, streamFactory.newACLStream),
	defineScenario("huge_documents", true, streamFactory.newHugeDocumentStream),
	defineScenario("expensive_queries", true, streamFactory.newExpensiveQueryStream),
	defineScenario("four_kinds", true,
		streamFactory.newExpensiveQueryStream, streamFactory.newEditStream, streamFactory.newBulkStream, streamFactory.newACLStream),
	defineScenario("four_writers", true,
		streamFactory.newShortBulkStream, streamFactory.newHugeDocumentStream, streamFactory.newEditStream, streamFactory.newEditStream),
	defineScenario("four_searchers", true, slices.Repeat([]streamBuilder{streamFactory.newExpensiveQueryStream}, 4)...),
	defineScenario("four_huge_documents", true, slices.Repeat([]streamBuilder{streamFactory.newHugeDocumentStream}, 4)...),
	defineScenario("four_acl_imports", true, slices.Repeat([]streamBuilder{streamFactory.newACLStream}, 4)...),
}

func (s overloadScenario) buildStreams(ctx context.Context, factory streamFactory) (streams []*floodStream, err error) {
	for i, build := range s.builders {
		if factory.orgs = (floodOrgs{0, floodOrgCount}); s.isIsolated {
			factory.orgs = floodOrgs{int64(i), 1}
		}
		if streams = append(streams, build(factory)); streams[i].prepare != nil {
			if err := streams[i].prepare(ctx); err != nil {
				return nil, err
			}
		}
	}
	return streams, nil
}

// GetScenarioNames returns the names of the floods of RunOverload.
func GetScenarioNames() (names []string) {
	for _, scenario := range overloadScenarios {
		names = append(names, scenario.name)
	}
	return names
}

// OverloadOptions describes the floods of one run.
type OverloadOptions struct {
	// Scenarios is a subset of GetScenarioNames.
	Scenarios []string
	// Factor is the offered load over the measured capacity.
	Factor float64
	// Duration is the length of each flood. Its calibration takes a third of that.
	Duration time.Duration
}

// PeakMemory is the largest anonymous memory of any node and of any router during a period.
type PeakMemory struct {
	NodeBytes   uint64 `json:"node_bytes"`
	RouterBytes uint64 `json:"router_bytes"`
}

// ScenarioResult describes one flood. The live traffic's figures are in the report's phases.
type ScenarioResult struct {
	Name        string            `json:"name"`
	Streams     []StreamFigures   `json:"streams"`
	Revocations RevocationFigures `json:"revocations"`
	// Memory covers the two halves of the flood. It is zero for an existing cluster.
	Memory [2]PeakMemory `json:"memory"`
	// RecoverySeconds is the end of the last second after the flood in which a live request was
	// degraded or the query p99 was over its limit.
	RecoverySeconds int `json:"recovery_seconds"`

	isIsolated bool
}

// OverloadResult is the outcome of RunOverload.
type OverloadResult struct {
	StressResult
	Scenarios []ScenarioResult `json:"scenarios"`
}

// RunOverload floods a cluster with a multiple of what it can serve, while checked live traffic
// goes on. It restricts the calling process as RunRebuild does.
func RunOverload(ctx context.Context, config Config, options OverloadOptions) (*OverloadResult, error) {
	result := new(OverloadResult)
	err := result.runUnderTraffic(ctx, config, liveProbeShare, func(ctx context.Context, e *environment) error {
		factory := streamFactory{api: e.singleAttemptClient, workload: e.workload, random: rand.New(rand.NewPCG(config.Seed, 1)),
			texts: newTextPool(config.Seed+1, corpus.DefaultMeanBytes), shortTexts: newTextPool(config.Seed+2, shortDocumentBytes)}
		for _, scenario := range overloadScenarios {
			if slices.Contains(options.Scenarios, scenario.name) {
				measured, err := e.runScenario(ctx, scenario, factory, options)
				if err != nil {
					return fmt.Errorf("scenario %s: %w", scenario.name, err)
				}
				result.Scenarios = append(result.Scenarios, measured)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	result.computeVerdict()
	return result, nil
}

func getRecoveryPhase(scenario string, second int) string {
	return fmt.Sprintf("%s/recovery/%d", scenario, second)
}

func (e *environment) runScenario(ctx context.Context, scenario overloadScenario, factory streamFactory, options OverloadOptions) (ScenarioResult, error) {
	result := ScenarioResult{Name: scenario.name, isIsolated: scenario.isIsolated}
	endFault := func() {}
	if !scenario.isIsolated {
		endFault = e.workload.BeginFault(scenario.name)
	}
	e.progress.printStep("%s: measuring the capacity", scenario.name)
	e.workload.MarkPhase(scenario.name + "/calibration")
	streams, err := scenario.buildStreams(ctx, factory)
	if err != nil {
		return result, err
	}
	result.Streams = make([]StreamFigures, len(streams))
	var running sync.WaitGroup
	for i, stream := range streams {
		running.Go(func() {
			capacity := stream.measureCapacity(ctx, options.Duration/3)
			result.Streams[i] = StreamFigures{Name: stream.name, Capacity: capacity, Offered: options.Factor * max(capacity, minCapacity)}
		})
	}
	running.Wait()

	e.progress.printStep("%s: offering %g times the capacity", scenario.name, options.Factor)
	e.workload.MarkPhase(scenario.name)
	stopProbe := startFloodProbe(ctx, e.singleAttemptClient)
	for i, stream := range streams {
		running.Go(func() { stream.offerLoad(ctx, options.Duration, &result.Streams[i]) })
	}
	for half := range result.Memory {
		result.Memory[half] = e.measurePeakMemory(func() { _ = ctxtime.Sleep(ctx, options.Duration/2) })
	}
	endFault()
	running.Go(func() { result.Revocations = stopProbe() })

	e.progress.printStep("%s: recovering", scenario.name)
	for second := 1; second <= recoverySeconds; second++ {
		e.workload.MarkPhase(getRecoveryPhase(scenario.name, second))
		_ = ctxtime.Sleep(ctx, time.Second) // The last sleep reports a cancellation.
	}
	e.workload.MarkPhase(scenario.name + "/after")
	err = ctxtime.Sleep(ctx, e.config.Profile.ServeDuration)
	running.Wait()
	return result, err
}

func (e *environment) measurePeakMemory(run func()) PeakMemory {
	monitor := e.startResourceMonitor()
	run()
	if monitor == nil {
		return PeakMemory{}
	}
	monitor.stop()
	return PeakMemory{monitor.resources.NodeMemory.AnonymousBytes, monitor.resources.RouterMemory.AnonymousBytes}
}

// startFloodProbe revokes in the flooding organization and in others, singly and by bulk request.
func startFloodProbe(ctx context.Context, api *client.Client) (stop func() RevocationFigures) {
	const revocationsPerSecond = 40
	firstVersion := newVersionBase()
	return startProbe(ctx, revocationsPerSecond, func(number int64) (err error) {
		org, version := getProbeOrg(number), firstVersion+number
		if number%4 == 0 {
			org = floodOrgs{0, 1}.getName(0)
		}
		if number%3 != 0 {
			_, err = api.RemoveMember(ctx, org, "agents", "user:probe", version)
		} else {
			_, err = writeLines(ctx, api, fmt.Appendf(nil, `{"op":"set_acl","org":%q,"id":"probe","version":%d,"allow":[]}`, org, version))
		}
		return err
	})
}

func (r *OverloadResult) computeVerdict() {
	for i := range r.Scenarios {
		scenario := &r.Scenarios[i]
		for second := 1; second <= recoverySeconds; second++ {
			if live := findPhase(r.Report, getRecoveryPhase(scenario.Name, second)); live.GetDegradedCount() > 0 || live.Queries.P99 > queryLatencyLimit {
				scenario.RecoverySeconds = second
			}
		}
		live := findPhase(r.Report, scenario.Name)
		r.addGuards(newRevocationGuards(scenario.Name, scenario.Revocations, live)...)
		if scenario.isIsolated {
			r.addGuards(newServiceGuards(scenario.Name+"_others", scenario.Name+", other organizations", live)...)
		}
		r.addGuards(newServiceGuards(scenario.Name+"_after", scenario.Name+", 10 s later", findPhase(r.Report, scenario.Name+"/after"))...)
	}
}

// WriteText writes the result as tables.
func (r *OverloadResult) WriteText(w io.Writer) error {
	rates := "Scenario\tStream\tCapacity a second\tOffered\tSent\tServed\n"
	effects := "Scenario\tRevocation p50\tp99\tMax\tNormal after\tNode memory, each half\tRouter memory, each half\n"
	for _, s := range r.Scenarios {
		for _, stream := range s.Streams {
			rates += fmt.Sprintf("%s\t%s\t%.1f\t%.1f\t%.1f\t%.1f\n", s.Name, stream.Name, stream.Capacity, stream.Offered, stream.Sent, stream.Served)
		}
		effects += fmt.Sprintf("%s\t%s\t%s\t%s\t%d s\t%s, %s\t%s, %s\n", s.Name,
			formatDuration(s.Revocations.P50), formatDuration(s.Revocations.P99), formatDuration(s.Revocations.Max), s.RecoverySeconds,
			formatMegabytes(s.Memory[0].NodeBytes), formatMegabytes(s.Memory[1].NodeBytes),
			formatMegabytes(s.Memory[0].RouterBytes), formatMegabytes(s.Memory[1].RouterBytes))
	}
	phases := slices.DeleteFunc(slices.Clone(r.Report.Phases), func(phase history.PhaseFigures) bool { return strings.Contains(phase.Name, "/recovery/") })
	return r.writeText(w, phases, rates+"\n"+effects)
}

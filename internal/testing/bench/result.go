package bench

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/cli/localcluster/delayproxy"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// snapshotTolerance is how far the snapshot size, which the measured binary reports, may differ
// from the loaded text through the edits of the warm-up.
const snapshotTolerance = 0.1

// LoadFigures describes the bulk load, until its last acknowledgement.
type LoadFigures struct {
	TextBytes          int64             `json:"text_bytes"`
	Duration           time.Duration     `json:"duration_ns"`
	MegabytesPerSecond float64           `json:"mb_per_second"`
	Revocations        RevocationFigures `json:"revocations"`
	// MissingDocumentCount is not 0 if the load has timed out.
	MissingDocumentCount int `json:"missing_documents,omitempty"`
	// SettleDuration runs from the end of the indexing until splits, moves and merges have ended. Only RunRebuild waits for that.
	SettleDuration time.Duration `json:"settle_ns,omitempty"`
}

// JobFigures are the timings of the main job.
type JobFigures struct {
	// SnapshotBytes counts titles and bodies when the generation was created.
	SnapshotBytes int64 `json:"snapshot_bytes"`
	// Rebuild is the rebuild clock: CreateToCutover, plus the greater of the two waits.
	Rebuild         time.Duration `json:"rebuild_ns"`
	CreateToCutover time.Duration `json:"create_to_cutover_ns"`
	Writeback       *Writeback    `json:"writeback,omitzero"`
	// ReplicaWait runs from the acknowledged cutover until every replica was healthy.
	ReplicaWait time.Duration `json:"replica_wait_ns"`
	// LatencyWait runs from the acknowledged cutover until the start of the first window in which
	// queries met the latency limit.
	LatencyWait   time.Duration `json:"latency_wait_ns"`
	Build         time.Duration `json:"build_ns"`
	Cutover       time.Duration `json:"cutover_ns"`
	Rollback      time.Duration `json:"rollback_ns"`
	SecondCutover time.Duration `json:"second_cutover_ns"`
	// RouterWaits has, for each of the three switches, the time from its acknowledgement until every
	// router had answered a query, which the checker requires to use the new route.
	RouterWaits []time.Duration `json:"router_waits_ns"`
}

// Result is the outcome of RunRebuild. A megabyte is 1,000,000 bytes.
type Result struct {
	// RebuildRate is RawRate if the run had traffic and its own cores and broke no guard, else nil.
	RebuildRate *float64 `json:"rebuild_rate_mb_per_second_per_core"`
	// NoRateReasons explains a nil RebuildRate.
	NoRateReasons []string `json:"no_rate_reasons,omitempty"`
	RawRate       float64  `json:"raw_rate_mb_per_second_per_core"`
	// CPURate divides the snapshot by the cluster's share of Resources.RebuildCPU.
	CPURate float64 `json:"mb_per_cpu_second,omitempty"`
	Guards  []Guard `json:"guards"`

	// Profile is what ran, after overrides and scaling.
	Profile            Profile  `json:"profile"`
	ReplicaCount       int      `json:"replicas"`
	GeneratorCoreCount int      `json:"load_generator_cores,omitempty"`
	Seed               uint64   `json:"seed"`
	Corpus             string   `json:"corpus"`
	HasTraffic         bool     `json:"traffic"`
	Notes              []string `json:"notes,omitempty"`

	Load    LoadFigures     `json:"load"`
	Job     JobFigures      `json:"job"`
	Restart *RestartFigures `json:"restart,omitempty"`
	// NetworkDelays and SlowPeriods are the measured conditions of an uneven profile.
	NetworkDelays *delayproxy.Delays `json:"one_way_delays,omitempty"`
	SlowPeriods   []SlowPeriod       `json:"slow_periods,omitempty"`
	// Paging is nil without Profile.NodeLimits.
	Paging *Paging `json:"paging,omitempty"`
	// Tail is nil without Config.ExplainsTail.
	Tail *tail.Report `json:"slowest_queries,omitempty"`
	// Machines is empty for an existing cluster without Config.MonitorAddresses, and without procfs.
	Machines []MachinePhase `json:"machines,omitempty"`
	// Resources is nil for an existing cluster, and without procfs.
	Resources *Resources `json:"resources,omitempty"`
	// LiveHeapBytes is the live heap of all nodes after the main job, by package. It is nil for an existing cluster.
	LiveHeapBytes map[string]int64 `json:"live_heap_bytes,omitempty"`
	Report        *history.Report  `json:"report"`
}

// GetReport returns the verdict on each promise.
func (r *Result) GetReport() *history.Report { return r.Report }

func (r *Result) addNote(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

// recordCores sets the core count, from which the load and the rate follow, to what the cluster has.
func (r *Result) recordCores(cores coreAssignment) {
	requestedCount := r.Profile.CoreCount
	r.Profile.CoreCount, r.GeneratorCoreCount = len(cores.clusterCPUs), len(cores.generatorCPUs)
	switch {
	case r.Profile.CoreCount == 0:
		r.Profile.CoreCount = runtime.GOMAXPROCS(0)
		r.NoRateReasons = append(r.NoRateReasons, "the load generator shared the cluster's cores")
	case r.Profile.CoreCount < requestedCount:
		r.addNote("this machine leaves the cluster %d of the %d requested cores, and the live load is scaled to that", r.Profile.CoreCount, requestedCount)
	}
}

func findPhase(report *history.Report, name string) history.Figures {
	index := slices.IndexFunc(report.Phases, func(phase history.PhaseFigures) bool { return phase.Name == name })
	if index < 0 {
		return history.Figures{}
	}
	return report.Phases[index].Figures
}

// computeVerdict derives the rebuild clock, the guards and the rates from the measurements.
func (r *Result) computeVerdict() {
	if r.HasTraffic {
		r.Job.LatencyWait = getLatencyWait(findPhase(r.Report, string(workload.PhaseServe)).Windows, r.Profile.ServeDuration)
	} else {
		r.NoRateReasons = append(r.NoRateReasons, "there was no live traffic")
	}
	if count := r.Profile.TrafficCoreCount; count != 0 && count < r.Profile.CoreCount {
		r.NoRateReasons = append(r.NoRateReasons, fmt.Sprintf("the live load was that of %d cores", count))
	}
	if count := r.Load.MissingDocumentCount; count > 0 {
		r.NoRateReasons = append(r.NoRateReasons, fmt.Sprintf("the load timed out before its last %d documents", count))
	}
	if r.Profile.OmitsStalls {
		r.NoRateReasons = append(r.NoRateReasons, "a baseline without stalls has the reduced live load of a run with them")
	}
	if r.Profile.HasShortDocuments {
		r.NoRateReasons = append(r.NoRateReasons, "short documents measure counts and coordination, not bytes")
	}
	if ratio := float64(r.Job.SnapshotBytes) / float64(r.Load.TextBytes); math.Abs(ratio-1) > snapshotTolerance {
		r.NoRateReasons = append(r.NoRateReasons, fmt.Sprintf("the cluster reported a snapshot of %.2f times the loaded text", ratio))
	}
	if r.Job.CreateToCutover > 0 {
		r.Job.Rebuild = r.Job.CreateToCutover + max(r.Job.ReplicaWait, r.Job.LatencyWait)
	}
	r.RawRate = getMegabyteRate(r.Job.SnapshotBytes, r.Job.Rebuild) / float64(r.Profile.CoreCount)
	if r.Resources != nil {
		r.CPURate = getMegabyteRate(r.Job.SnapshotBytes, r.Resources.RebuildCPU.getClusterTime())
	}
	r.Guards = r.evaluateGuards()
	for _, guard := range r.Guards {
		if !guard.Held {
			r.NoRateReasons = append(r.NoRateReasons, "the guard "+guard.Name+" broke")
		}
	}
	if len(r.NoRateReasons) == 0 {
		r.RebuildRate = &r.RawRate
	}
}

// getLatencyWait returns the offset of the first of windows that meets the latency limit, or
// serveDuration if none does.
func getLatencyWait(windows []history.Window, serveDuration time.Duration) time.Duration {
	for _, window := range windows {
		if max(window.Queries.P99, window.LargestOrgQueries.P99) <= queryLatencyLimit {
			return window.Start - windows[0].Start
		}
	}
	return serveDuration
}

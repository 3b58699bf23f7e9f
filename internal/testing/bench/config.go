// Package bench runs the main job on a real cluster under live traffic, checks every answer and
// measures it. It uses only the measured binary's public command line and HTTP API, so one
// version can measure another.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// Profile is a corpus size and a cluster shape.
type Profile struct {
	Name          string `json:"name"`
	DocumentCount int    `json:"documents"`
	OrgCount      int    `json:"organizations"`
	// HasShortDocuments selects documents of 60 to 200 bytes in place of a mean of 6.7 KB.
	HasShortDocuments bool `json:"short_documents,omitempty"`
	NodeCount         int  `json:"nodes"`
	RouterCount       int  `json:"routers"`
	// CoreCount is the number of cores of the whole cluster. It also sets the live load.
	CoreCount int `json:"cores"`
	// TrafficCoreCount, if not 0, selects the live load of that many cores in place of CoreCount.
	TrafficCoreCount int `json:"traffic_cores,omitempty"`
	// PinsPairs gives each pair of a node and a router its own cores.
	PinsPairs bool `json:"pinned_pairs,omitempty"`
	// IsUneven implies PinsPairs, and makes two pairs slow. The live load is that of the remaining CPU time.
	IsUneven bool `json:"uneven,omitempty"`
	// OmitsStalls makes an uneven profile its own baseline: no pair is slow, and all else is the same.
	OmitsStalls bool `json:"no_stalls,omitempty"`
	// RoundTripTime is added to every connection of a local cluster.
	RoundTripTime time.Duration `json:"round_trip_ns,omitempty"`
	// NodeLimits, unless zero, run each node of a local cluster in its own cgroups.
	NodeLimits localcluster.NodeLimits `json:"node_limits,omitzero"`
	// QueryLatencyTarget, if not 0, replaces the target for the query p99 on one machine.
	QueryLatencyTarget time.Duration `json:"query_p99_target_ns,omitempty"`
	// Mix is that of the live load.
	Mix workload.Mix `json:"traffic,omitempty"`
	// PartitionCount is passed to `init`. Zero selects the binary's default.
	PartitionCount int `json:"partitions,omitempty"`
	// LargestOrgPartitionCount is the number of partitions that the largest organization spans.
	LargestOrgPartitionCount int `json:"largest_organization_partitions"`
	// WarmUpDuration is the time under traffic before the rebuild or the first measurement.
	WarmUpDuration time.Duration `json:"warm_up_ns"`
	// ServeDuration is the time under traffic after each of the three switches, or of each measurement.
	ServeDuration time.Duration `json:"serve_ns"`
}

const modifiedSuffix = " (modified)"

var profiles = []Profile{
	{Name: "small", DocumentCount: 20_000, OrgCount: 200, NodeCount: 3, RouterCount: 2, CoreCount: 4,
		LargestOrgPartitionCount: 2, WarmUpDuration: 10 * time.Second, ServeDuration: 10 * time.Second},
	{Name: "resize", DocumentCount: 40_000, OrgCount: 200, NodeCount: 3, RouterCount: 2, CoreCount: 6, PartitionCount: 48,
		LargestOrgPartitionCount: 4, WarmUpDuration: 5 * time.Second, ServeDuration: 2 * time.Second},
	{Name: "coordination", DocumentCount: 200, OrgCount: 200, NodeCount: 100, RouterCount: 2, CoreCount: 24, PartitionCount: 2000,
		LargestOrgPartitionCount: 1, WarmUpDuration: 3 * time.Second, ServeDuration: 20 * time.Second},
	{Name: "standard", DocumentCount: 1_500_000, OrgCount: 200, NodeCount: 6, RouterCount: 2, CoreCount: 24,
		LargestOrgPartitionCount: 4, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
	// This one needs an existing cluster on 9 machines.
	{Name: "medium", DocumentCount: 3_000_000, OrgCount: 200, NodeCount: 9, RouterCount: 9, CoreCount: 72, QueryLatencyTarget: networkQueryLatencyTarget,
		LargestOrgPartitionCount: 4, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
	{Name: "uneven", DocumentCount: 750_000, OrgCount: 200, NodeCount: 12, RouterCount: 12, CoreCount: 24, QueryLatencyTarget: networkQueryLatencyTarget,
		IsUneven: true, RoundTripTime: 2 * time.Millisecond,
		LargestOrgPartitionCount: 8, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
	// The load takes about half of all cores, and exceeds a node that gets all searches of one of the largest organization's partitions.
	{Name: "hot", DocumentCount: 750_000, OrgCount: 20, NodeCount: 12, RouterCount: 12, CoreCount: 24, QueryLatencyTarget: networkQueryLatencyTarget,
		PinsPairs: true, TrafficCoreCount: 60, RoundTripTime: 2 * time.Millisecond,
		LargestOrgPartitionCount: 2, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
	// The load generator needs more cores than the cluster to saturate it.
	{Name: "serving", DocumentCount: 100_000, OrgCount: 200, NodeCount: 3, RouterCount: 2, CoreCount: 12,
		LargestOrgPartitionCount: 2, WarmUpDuration: 5 * time.Second, ServeDuration: 4 * time.Second},
	{Name: "wide", DocumentCount: 50_000_000, OrgCount: 40_000, HasShortDocuments: true, NodeCount: 24, RouterCount: 300, CoreCount: 24,
		LargestOrgPartitionCount: 8, WarmUpDuration: 20 * time.Second, ServeDuration: 15 * time.Second},
	// A node has the text for each byte of memory of one with 180 GB and 32 GiB, and about 1/24 of its requests.
	{Name: "dense", DocumentCount: 750_000, OrgCount: 40, NodeCount: 3, RouterCount: 1, CoreCount: 6, TrafficCoreCount: 1, QueryLatencyTarget: networkQueryLatencyTarget,
		NodeLimits:               localcluster.NodeLimits{MemoryMiB: 960},
		LargestOrgPartitionCount: 2, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
	// These two need an existing cluster on separate machines of 8 cores, and several generators.
	{Name: "quarter", DocumentCount: 12_500_000, OrgCount: 550, NodeCount: 24, RouterCount: 24, CoreCount: 192, QueryLatencyTarget: networkQueryLatencyTarget,
		LargestOrgPartitionCount: 8, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
	{Name: "large", DocumentCount: 50_000_000, OrgCount: 2200, NodeCount: 100, RouterCount: 100, CoreCount: 800, QueryLatencyTarget: networkQueryLatencyTarget,
		LargestOrgPartitionCount: 32, WarmUpDuration: 30 * time.Second, ServeDuration: 20 * time.Second},
}

// FindProfile returns the profile with a name.
func FindProfile(name string) (Profile, error) {
	var names []string
	for _, profile := range profiles {
		if profile.Name == name {
			return profile, nil
		}
		names = append(names, profile.Name)
	}
	return Profile{}, fmt.Errorf("unknown profile %q, expected one of %q", name, names)
}

// ApplyOverrides returns p with each cluster size, document count and duration that is not zero
// in overrides. The name shows that there was one.
func (p Profile) ApplyOverrides(overrides Profile) Profile {
	original := p
	p.DocumentCount = cmp.Or(overrides.DocumentCount, p.DocumentCount)
	p.OrgCount = cmp.Or(overrides.OrgCount, p.OrgCount)
	p.TrafficCoreCount = cmp.Or(overrides.TrafficCoreCount, p.TrafficCoreCount)
	p.NodeLimits.MemoryMiB = cmp.Or(overrides.NodeLimits.MemoryMiB, p.NodeLimits.MemoryMiB)
	p.NodeLimits.ReadsPerSecond, p.NodeLimits.ReadMegabytesPerSecond = overrides.NodeLimits.ReadsPerSecond, overrides.NodeLimits.ReadMegabytesPerSecond
	p.Mix, p.OmitsStalls = overrides.Mix, overrides.OmitsStalls
	p.NodeCount = cmp.Or(overrides.NodeCount, p.NodeCount)
	p.RouterCount = cmp.Or(overrides.RouterCount, p.RouterCount)
	p.CoreCount = cmp.Or(overrides.CoreCount, p.CoreCount)
	p.PartitionCount = cmp.Or(overrides.PartitionCount, p.PartitionCount)
	if p.PartitionCount > 0 {
		p.LargestOrgPartitionCount = min(p.LargestOrgPartitionCount, p.PartitionCount)
	}
	p.WarmUpDuration = cmp.Or(overrides.WarmUpDuration, p.WarmUpDuration)
	p.ServeDuration = cmp.Or(overrides.ServeDuration, p.ServeDuration)
	if p != original {
		p.Name += modifiedSuffix
	}
	return p
}

func (p Profile) hasOwnCores() bool { return p.PinsPairs || p.IsUneven }

// getLiveTraffic returns the load that the cluster carries during a run.
func (p Profile) getLiveTraffic() workload.Traffic {
	traffic := p.getTraffic(cmp.Or(p.TrafficCoreCount, p.CoreCount))
	if p.IsUneven && p.TrafficCoreCount == 0 {
		remainingShare := 1 - slowMachineCount*(1-slowMachineRunShare)/float64(p.NodeCount)
		traffic.QueriesPerSecond *= remainingShare
		traffic.EditsPerSecond *= remainingShare
		traffic.PermissionChangesPerSecond *= remainingShare
	}
	return traffic
}

func (p Profile) getTraffic(coreCount int) workload.Traffic {
	traffic := workload.GetLiveTraffic(coreCount)
	traffic.Mix = p.Mix
	return traffic
}

// Config describes one run.
type Config struct {
	Profile Profile
	Seed    uint64
	// CorpusPath, if set, is an NDJSON file that replaces the profile's synthetic corpus.
	CorpusPath string
	// SchemeJSON, if set, replaces the benchmark scheme as that of each new generation.
	SchemeJSON string
	// MeanDocumentBytes, if set, replaces the synthetic corpus's mean body size.
	MeanDocumentBytes int
	// TextStyle, if set, selects what the synthetic text mostly consists of.
	TextStyle corpus.Style
	// LoadQueriesPerSecond is the rate of checked queries during the load.
	LoadQueriesPerSecond float64
	// LoadTimeout, if not 0, ends the load early. The run continues with the documents so far, and has no rebuild rate.
	LoadTimeout time.Duration
	// InitArguments are extra flags for the cluster's `init`.
	InitArguments []string
	// Binary is the genswitch executable to measure. The default is the running one.
	Binary string
	// RouterURLs and Token, if set, select an existing cluster, which must be new and have
	// Profile.CoreCount cores. Its data is not deleted.
	RouterURLs []string
	Token      string
	// PeerProcessIDs, if set, says that RouterURLs lead to a gateway to another product, whose
	// processes these are. Their CPU time and memory are measured. The product has no change feed,
	// so nothing is read back, and the report's rules describe promises that it does not make.
	PeerProcessIDs []int
	// GeneratorAddresses lists processes of `bench generator` that share the load and the traffic.
	GeneratorAddresses []string
	// MonitorAddresses lists processes of `bench monitor`, one on each machine of an existing cluster and of the generators.
	MonitorAddresses []string
	// NodeArguments are extra flags for every node.
	NodeArguments []string
	// AfterDropDuration, if not 0, ends the main job with a drop of the first generation, and that much further traffic.
	AfterDropDuration time.Duration
	// RestartsNode kills and restarts one node of a local cluster between the main job and the audit.
	RestartsNode bool
	// KillsNode kills one node of a local cluster, for good, when half of the build is done.
	KillsNode bool
	// NoTraffic rebuilds an otherwise idle cluster, to measure the cost per CPU-second.
	NoTraffic bool
	// ExplainsTail reports what the slowest 1% of queries waited for. It is off because every query then returns its profile, which
	// adds to the measured CPU time and which earlier releases refuse. Set it when a latency guard breaks (journal/search-profiles.md).
	ExplainsTail bool
	// EnableProfiling prints the address at which each process serves pprof.
	EnableProfiling bool
	// TemporaryDirectory is the parent of the run's directory. The default is os.TempDir.
	TemporaryDirectory string
	// NodeDirectories, if set, are in turn the parents of the nodes' data, so that a run can span several filesystems.
	NodeDirectories []string
	// KeepData keeps the run's directory, with the history, the logs and the nodes' data.
	KeepData bool
	// Progress receives a line of text for each step and about every two seconds.
	Progress io.Writer

	// These are set by the benchmark itself.
	spareNodeCount     int
	orgDocumentCounts  []int
	enablesMetrics     bool
	profiledQueryShare float64
	// indexTimeout, if not 0, limits the wait until the load is indexed.
	indexTimeout time.Duration
}

func (c *Config) usesExistingCluster() bool { return len(c.RouterURLs) > 0 }

// CheckProfile returns an error if the run cannot apply the conditions of its profile.
func (c *Config) CheckProfile() error {
	switch p := c.Profile; {
	case !p.IsUneven && p.OmitsStalls:
		return errors.New("--no-stalls requires --profile uneven")
	case p.hasOwnCores() && (c.usesExistingCluster() || runtime.GOOS != "linux"):
		return fmt.Errorf("--profile %s needs a cluster that the benchmark starts, on Linux", strings.TrimSuffix(p.Name, modifiedSuffix))
	case p.NodeLimits != localcluster.NodeLimits{} && c.usesExistingCluster():
		return errors.New("--profile dense and the limits of a node need a cluster that the benchmark starts")
	case p.IsUneven && (p.NodeCount != p.RouterCount || p.NodeCount <= slowMachineCount):
		return fmt.Errorf("--profile uneven with %d nodes and %d routers: expected equal numbers of at least %d", p.NodeCount, p.RouterCount, slowMachineCount+1)
	}
	return nil
}

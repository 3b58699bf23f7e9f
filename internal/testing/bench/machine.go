package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// The counters of a machine. Those of cores are CPU-seconds, so that their rates are cores.
const (
	// usageNodes excludes the nodes' worker processes, which build and merge.
	usageNodes   = "node_cores"
	usageWorkers = "worker_cores"
	usageRouters = "router_cores"
	// usageBusy includes the three counters above, and usageKernel overlaps them.
	usageBusy       = "busy_cores"
	usageKernel     = "kernel_cores"
	usageNodeKernel = "node_kernel_cores"
	// usageNodeRunQueue is the time for which the nodes' threads have waited for a core.
	usageNodeRunQueue = "node_run_queue_cores"
	usageStolen       = "stolen_cores"
	// usageIdle includes usageDiskWait.
	usageIdle        = "idle_cores"
	usageDiskWait    = "disk_wait_cores"
	usageDiskReads   = "disk_read_mb_per_second"
	usageDiskWrites  = "disk_write_mb_per_second"
	usageNetworkSent = "sent_mb_per_second"
	usagePackets     = "sent_packets_per_second"
	// usageSwitches counts the whole machine, also where several nodes share it.
	usageSwitches = "context_switches_per_second"
	// These come from a node's metrics.
	usageSearchTime = "search_seconds_per_second"
	usageSearches   = "searches_per_second"
	usageMessages   = "messages_per_second"
	usageFrames     = "frames_per_second"
)

var usageNamesByMetric = map[string]string{
	`genswitch_node_search_phase_seconds_sum{phase="run"}`:   usageSearchTime,
	`genswitch_node_search_phase_seconds_count{phase="run"}`: usageSearches,
	"genswitch_sent_messages_total":                          usageMessages,
	"genswitch_sent_frames_total":                            usageFrames,
}

// scrapeTimeout keeps a node that does not answer from hiding its machine.
const scrapeTimeout = 2 * time.Second

const syncProbeBytes = 4096

// machineSample is one reading of a machine, and the body of a monitor's response.
type machineSample struct {
	// Time is on the machine's own clock.
	Time           time.Time `json:"time"`
	Counters       counters  `json:"counters"`
	ProcessCount   int       `json:"process_count"`
	AnonymousBytes uint64    `json:"anonymous_bytes"`
	// SyncDuration is that of one write and fsync. It is a part of Duration, the time that the sample took.
	SyncDuration time.Duration `json:"sync_ns"`
	Duration     time.Duration `json:"duration_ns"`
	// FileBytes is the size of the node's files by category, and Metrics has its other metrics.
	FileBytes map[string]int64   `json:"file_bytes,omitempty"`
	Metrics   map[string]float64 `json:"metrics,omitempty"`
	// PeerRoundTrips are those since the previous sample.
	PeerRoundTrips []time.Duration `json:"peer_round_trips_ns,omitempty"`
}

// localMachine describes what to sample on the machine of the calling process.
type localMachine struct {
	nodePIDs, routerPIDs []int
	// cpus, if not empty, are the only logical CPUs that count.
	cpus []int
	// neighborCount other machines have the same CPUs, whose counters are divided equally.
	neighborCount int
	// probeDirectory is on the disk whose syncs are timed.
	probeDirectory string
	// dataDirectory and metricsAddress, if set, are those of the machine's only node.
	dataDirectory, metricsAddress string
}

func (m localMachine) takeSample(ctx context.Context) (*machineSample, error) {
	sample := &machineSample{Time: time.Now(), Counters: counters{}, ProcessCount: len(m.nodePIDs) + len(m.routerPIDs)}
	err := errors.Join(m.readSystemCounters(sample), m.readProcessCounters(sample.Counters), m.probeSync(sample))
	if m.metricsAddress != "" {
		m.readNodeMetrics(ctx, sample)
	}
	if m.dataDirectory != "" {
		sample.FileBytes = map[string]int64{}
		err = errors.Join(err, addDiskUsage(sample.FileBytes, m.dataDirectory))
	}
	sample.Duration = time.Since(sample.Time)
	return sample, err
}

// readNodeMetrics leaves them out if the node does not answer.
func (m localMachine) readNodeMetrics(ctx context.Context, sample *machineSample) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	sample.Metrics, _ = fetchMetrics(ctx, m.metricsAddress)
	for series, value := range sample.Metrics {
		if name := usageNamesByMetric[series]; name != "" {
			sample.Counters[name] = value
		}
		if !strings.HasPrefix(series, "genswitch_node_") || strings.Contains(series, "_bucket{") {
			delete(sample.Metrics, series)
		}
	}
}

func (m localMachine) readSystemCounters(sample *machineSample) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	statistics, statisticsErr := system.Stat()
	for number, cpu := range statistics.CPU {
		if len(m.cpus) == 0 || slices.Contains(m.cpus, int(number)) {
			sample.Counters[usageKernel] += cpu.System + cpu.IRQ + cpu.SoftIRQ
			sample.Counters[usageBusy] += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			sample.Counters[usageDiskWait] += cpu.Iowait
			sample.Counters[usageStolen] += cpu.Steal
			sample.Counters[usageIdle] += cpu.Idle + cpu.Iowait
		}
	}
	for name := range sample.Counters {
		sample.Counters[name] /= float64(1 + m.neighborCount)
	}
	memory, memoryErr := system.Meminfo()
	if memory.AnonPagesBytes != nil {
		sample.AnonymousBytes = *memory.AnonPagesBytes
	}
	devices, devicesErr := system.NetDev()
	delete(devices, "lo")
	for _, device := range devices {
		// A sum would count the packets of a tunnel twice.
		sample.Counters[usageNetworkSent] = max(sample.Counters[usageNetworkSent], float64(device.TxBytes)/bytesPerMegabyte)
		sample.Counters[usagePackets] = max(sample.Counters[usagePackets], float64(device.TxPackets))
	}
	sample.Counters[usageSwitches] = float64(statistics.ContextSwitches)
	return errors.Join(statisticsErr, memoryErr, devicesErr)
}

// readProcessCounters skips a process that has exited.
func (m localMachine) readProcessCounters(totals counters) error {
	table, err := readProcessTable()
	for _, pid := range m.nodePIDs {
		status, statusErr := readProcessStatus(pid)
		treeTime, treeErr := table.readTreeCPUTime(pid)
		transfers, transfersErr := table.readTreeIO(pid)
		if errors.Join(statusErr, treeErr, transfersErr) == nil {
			ownTime := convertTicks(status.UTime + status.STime)
			totals[usageNodes] += ownTime.Seconds()
			totals[usageNodeKernel] += convertTicks(status.STime).Seconds()
			totals[usageNodeRunQueue] += readRunQueueTime(pid).Seconds()
			totals[usageWorkers] += (treeTime - ownTime).Seconds()
			totals[usageDiskReads] += float64(transfers.ReadBytes) / bytesPerMegabyte
			totals[usageDiskWrites] += float64(transfers.WriteBytes) / bytesPerMegabyte
		}
	}
	for _, pid := range m.routerPIDs {
		if status, err := readProcessStatus(pid); err == nil {
			totals[usageRouters] += status.CPUTime()
		}
	}
	return err
}

func (m localMachine) probeSync(sample *machineSample) error {
	file, err := os.CreateTemp(m.probeDirectory, "sync-probe-")
	if err != nil {
		return err
	}
	start := time.Now()
	_, err = file.Write(make([]byte, syncProbeBytes))
	err = errors.Join(err, file.Sync())
	sample.SyncDuration = time.Since(start)
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}

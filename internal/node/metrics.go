package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/control"
	"github.com/genswitch/genswitch/internal/node/replica"
)

// collectionTimeout is below the default scrape timeout of Prometheus.
const collectionTimeout = 5 * time.Second

// metricDescriptions lists every result of describeMetric.
var metricDescriptions []*prometheus.Desc

func describeMetric(name, help string, labelNames ...string) *prometheus.Desc {
	description := prometheus.NewDesc("genswitch_"+name, help, labelNames, nil)
	metricDescriptions = append(metricDescriptions, description)
	return description
}

// Every node reports these.
var (
	replicasGauge       = describeMetric("node_replicas", "Voting replicas that the map places on this node, that of the control group included.", "state")
	unappliedGauge      = describeMetric("node_unapplied_entries", "Committed log entries that this node has not applied.")
	diskGauge           = describeMetric("node_disk_build_bytes", "Disk space that builds may still use. At 0 they pause.")
	pagingGauge         = describeMetric("node_paging", "1 while searches read their indexes from the disk, and for 30 s after that.")
	unsyncedGauge       = describeMetric("node_unsynced_index_bytes", "Index files of builds and moves that are in use and wait for the disk.")
	cacheGauge          = describeMetric("node_index_cache_bytes", "Index blocks in memory, and the reclaimable pages that are prepared for the next build.")
	cacheLimitGauge     = describeMetric("node_index_cache_limit_bytes", "Memory that index blocks may take now.")
	cacheMissCounter    = describeMetric("node_index_cache_misses_total", "Reads of index blocks that a search or an edit has waited for.")
	cacheHitCounter     = describeMetric("node_index_cache_hits_total", "Accesses to partly cached index files that needed no disk read, estimated from a sample.")
	syncDelayGauge      = describeMetric("node_log_sync_seconds", "Longest sync of the log in the last 100 ms, finished or not.")
	budgetGauge         = describeMetric("node_background_budget_bytes_per_second", "Bandwidth that background work may use.", "resource")
	waitGauge           = describeMetric("node_log_wait_seconds", "Mean wait of searches, read barriers and small writes in the last 100 ms.")
	spentCounter        = describeMetric("node_background_spent_bytes_total", "Part of that budget spent since the node started.", "class")
	auditCounter        = describeMetric("node_audits_total", "Periodic audits of this node's replicas. A failed one has found a difference.", "result")
	logMessageCounter   = describeMetric("node_log_messages_total", "Messages of the change log that this node has sent.", "kind")
	windowGauge         = describeMetric("node_write_window_bytes", "Cost of the large records that may be in flight.")
	workerLimitGauge    = describeMetric("node_worker_limit", "Worker processes that a build may run.")
	pendingUpgradeGauge = describeMetric("node_upgrade_pending", "1 while this node supports a later cluster version than the cluster has.")
	controlLeaderGauge  = describeMetric("control_leader", "1 on the leader of the control group, which alone reports the cluster and its generations.")
)

// The leader of the control group reports these, so that a scrape surveys the cluster once.
var (
	nodesGauge          = describeMetric("cluster_nodes", "Members of the cluster.", "state")
	partitionsGauge     = describeMetric("cluster_partitions", "Partitions. A degraded one has a leader and an unhealthy replica.", "state")
	movesGauge          = describeMetric("cluster_moves", "Replicas that are being created.")
	stateGauge          = describeMetric("generation_state", "1 for the state of each generation, which is paused for a paused one.", "generation", "state")
	lagGauge            = describeMetric("generation_lag_seconds", "How far the generation is behind the change log.", "generation")
	progressGauge       = describeMetric("generation_build_progress_ratio", "Share of the snapshot's bytes that is indexed.", "generation")
	etaGauge            = describeMetric("generation_build_eta_seconds", "Estimated time until the build ends. Absent without a rate.", "generation")
	generationDiskGauge = describeMetric("generation_disk_bytes", "Size of the generation on all reachable replicas.", "generation")

	clusterReplicasGauge = describeMetric("cluster_replicas", "Replicas, by the states of `genswitch cluster`.", "state")
)

// newFailureCounter returns an interceptor that costs a successful call one comparison. registerer may be nil.
func newFailureCounter(registerer prometheus.Registerer) grpc.UnaryServerInterceptor {
	failures := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "genswitch_node_call_failures_total",
		Help: "Calls from routers and nodes that failed. The code overloaded is a refusal."}, []string{"code"})
	failures.WithLabelValues(string(apierror.Overloaded))
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := handler(ctx, request)
		// A caller cancels the slower of two hedged calls.
		if err != nil && ctx.Err() == nil {
			failures.WithLabelValues(string(apierror.Convert(err).Code)).Inc()
		}
		return response, err
	}
}

// stateCollector reads the state of a member during each scrape, so requests maintain no gauge.
type stateCollector struct {
	member   *member
	replicas *replica.Service
	control  *control.Service

	// mutex is held for reading during a scrape.
	mutex    sync.RWMutex
	isClosed bool
}

// registerCollector returns a function that unregisters c and waits for its scrapes, after which the
// member's data may be closed.
func (c *stateCollector) registerCollector(registerer prometheus.Registerer) (unregister func()) {
	registerer.MustRegister(c)
	return func() {
		registerer.Unregister(c)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isClosed = true
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) emitGauge(description *prometheus.Desc, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func emitCounts[State ~string](sink metricSink, description *prometheus.Desc, counts map[State]int) {
	for state, count := range counts {
		sink.emitGauge(description, float64(count), string(state))
	}
}

// Describe implements prometheus.Collector.
func (c *stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range metricDescriptions {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c *stateCollector) Collect(metrics chan<- prometheus.Metric) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	sink, current := metricSink(metrics), c.member.watcher.GetMap()
	if current == nil || c.isClosed {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), collectionTimeout)
	defer cancel()
	c.collectNode(ctx, sink, current)
	listed, err := c.control.ListGenerations(ctx, &pb.ListGenerationsRequest{})
	if err != nil {
		sink.emitGauge(controlLeaderGauge, 0)
		// Alerts need the state of the partitions most when the control group has no leader to report it.
		if group := c.member.getGroup(changelog.ControlGroupID); group != nil && group.GetStatus().Leader == 0 {
			collectCluster(sink, current.CollectStatus(ctx, c.member.pool))
		}
		return
	}
	sink.emitGauge(controlLeaderGauge, 1)
	collectCluster(sink, current.CollectStatus(ctx, c.member.pool))
	for _, generation := range listed.Generations {
		collectGeneration(sink, generation)
	}
}

func (c *stateCollector) collectNode(ctx context.Context, sink metricSink, current *clustermap.Map) {
	counts, unappliedCount := map[clustermap.ReplicaState]int{clustermap.ReplicaLeader: 0, clustermap.ReplicaFollower: 0}, uint64(0)
	statuses := map[clustermap.NodeID]*pb.GetStatusResponse{}
	if status, err := c.replicas.GetStatus(ctx, &pb.GetStatusRequest{}); err == nil {
		statuses[c.member.id] = status
		sink.emitGauge(diskGauge, float64(status.DiskBuildBytes))
	}
	survey := clustermap.NewSurvey(statuses)
	groups := slices.DeleteFunc(slices.Clone(current.GetGroups()), func(group *clustermap.Partition) bool { return !group.HasReplica(c.member.id) })
	infos := map[keyspace.PartitionID]*pb.GroupInfo{}
	for _, group := range groups {
		info := describeGroup(c.member.getGroup(changelog.GroupID(group.ID)))
		infos[group.ID] = info
		unappliedCount += max(info.GetCommitIndex(), info.GetAppliedIndex()) - info.GetAppliedIndex()
	}
	descriptions := current.DescribePeers(ctx, c.member.pool, c.member.id, infos)
	for _, group := range groups {
		counts[current.GetReplicaState(group, c.member.id, descriptions, survey)]++
	}
	emitCounts(sink, replicasGauge, counts)
	sink.emitGauge(pendingUpgradeGauge, float64(min(c.member.Versions.GetRange().Max-version.GetVersion(current.Configuration), 1)))
	sink.emitGauge(unappliedGauge, float64(unappliedCount))
	load := c.member.pressure.GetState()
	sink.emitGauge(syncDelayGauge, load.SyncDelay.Seconds())
	sink.emitGauge(budgetGauge, load.DiskBytesPerSecond, "disk")
	sink.emitGauge(budgetGauge, load.NetworkBytesPerSecond, "network")
	if load.HasSearches {
		sink.emitGauge(budgetGauge, load.BulkBytesPerSecond, "bulk")
	}
	sink.emitGauge(waitGauge, load.MeanWait.Seconds())
	for class, byteCount := range load.SpentBytes {
		sink <- prometheus.MustNewConstMetric(spentCounter, prometheus.CounterValue, float64(byteCount), pressure.Class(class).String())
	}
	passedCount, failedCount := c.replicas.GetAuditCounts()
	sink <- prometheus.MustNewConstMetric(auditCounter, prometheus.CounterValue, float64(passedCount), "passed")
	sink <- prometheus.MustNewConstMetric(auditCounter, prometheus.CounterValue, float64(failedCount), "failed")
	if host := c.member.host.Load(); host != nil {
		for kind, count := range host.CountSentMessages() {
			sink <- prometheus.MustNewConstMetric(logMessageCounter, prometheus.CounterValue, float64(count), kind)
		}
	}
	sink.emitGauge(windowGauge, load.WindowBytes)
	sink.emitGauge(workerLimitGauge, float64(load.WorkerLimit))
	var paging float64
	if load.IsPaging {
		paging = 1
	}
	sink.emitGauge(pagingGauge, paging)
	sink.emitGauge(unsyncedGauge, float64(c.replicas.GetUnsyncedIndexBytes()))
	sink.emitGauge(cacheGauge, float64(load.Memory.CacheBytes+c.replicas.GetPageReserveBytes()))
	sink.emitGauge(cacheLimitGauge, float64(load.Memory.CacheLimitBytes))
	sink <- prometheus.MustNewConstMetric(cacheHitCounter, prometheus.CounterValue, float64(load.Memory.CacheHitCount))
	sink <- prometheus.MustNewConstMetric(cacheMissCounter, prometheus.CounterValue, float64(load.Memory.CacheMissCount))
}

func collectCluster(sink metricSink, status *api.Cluster) {
	nodeCounts, partitionCounts := map[string]int{"up": 0, "down": 0}, map[string]int{"healthy": 0, "degraded": 0, "leaderless": 0}
	for _, node := range status.Nodes {
		if node.Healthy {
			nodeCounts["up"]++
		} else {
			nodeCounts["down"]++
		}
	}
	for _, partition := range status.Partitions {
		switch {
		case partition.Healthy:
			partitionCounts["healthy"]++
		case partition.Leader != "":
			partitionCounts["degraded"]++
		default:
			partitionCounts["leaderless"]++
		}
	}
	replicaCounts := map[string]int{}
	for _, group := range append([]api.Partition{status.Control}, status.Partitions...) {
		for _, replica := range group.Replicas {
			replicaCounts[replica.State]++
		}
	}
	emitCounts(sink, clusterReplicasGauge, replicaCounts)
	emitCounts(sink, nodesGauge, nodeCounts)
	emitCounts(sink, partitionsGauge, partitionCounts)
	sink.emitGauge(movesGauge, float64(status.MoveCount))
}

func collectGeneration(sink metricSink, generation *pb.GenerationInfo) {
	state, progress, ratio := generation.State, generation.Progress, 1.0
	if generation.Paused {
		state = "paused"
	}
	if generation.State == "building" {
		ratio = float64(progress.GetBytesDone()) / float64(max(progress.GetBytesTotal(), 1))
	}
	sink.emitGauge(stateGauge, 1, generation.Name, state)
	sink.emitGauge(lagGauge, generation.LagSeconds, generation.Name)
	sink.emitGauge(progressGauge, ratio, generation.Name)
	sink.emitGauge(generationDiskGauge, float64(generation.DiskBytes), generation.Name)
	if progress != nil && progress.EtaSeconds != nil {
		sink.emitGauge(etaGauge, *progress.EtaSeconds, generation.Name)
	}
}

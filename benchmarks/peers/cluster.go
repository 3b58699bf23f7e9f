package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/benchmarks/peers/opensearch"
	"github.com/genswitch/genswitch/internal/testing/bench"
)

// clusterRun is one side of a clusterComparison, with the values of its flags.
type clusterRun struct {
	*clusterComparison
	commonFlags
	config bench.Config
	peer   opensearch.ClusterConfig

	rehearsalDocumentCount int
	rehearsalDuration      time.Duration
}

func (c *clusterComparison) newCommand() *cobra.Command {
	r := &clusterRun{clusterComparison: c}
	command := newComparisonCommand(c.name, c.summary, &r.commonFlags, func(ctx context.Context, isPeer bool) (string, error) {
		r.config.Profile, r.config.Seed, r.config.CorpusPath, r.config.Progress = c.profile, r.seed, r.corpusPath, os.Stderr
		if isPeer {
			return r.measurePeer(ctx)
		}
		return r.measureGenswitch(ctx)
	})
	flags, profile, index := command.Flags(), &c.profile, &c.index
	flags.IntVar(&profile.DocumentCount, "documents", profile.DocumentCount, "number of synthetic documents")
	flags.IntVar(&profile.NodeCount, "nodes", profile.NodeCount, "number of data nodes")
	flags.IntVar(&profile.CoreCount, "cores", profile.CoreCount, "cores of the whole cluster, which also set the live load")
	flags.DurationVar(&profile.WarmUpDuration, "warm-up", profile.WarmUpDuration, "time under the measured traffic before the measurement")
	flags.DurationVar(&profile.ServeDuration, "serve", profile.ServeDuration, "time under traffic after each switch, or of each measurement")

	flags.StringVar(&r.config.Binary, "binary", "", "`PATH` of the executable (genswitch)")
	flags.StringArrayVar(&r.config.NodeArguments, "node-flag", nil, "extra `FLAG` for every node (genswitch)")

	flags.IntVar(&r.peer.BasePort, "base-port", 23400, "first of two ports for each node (peer)")
	flags.IntVar(&r.peer.HeapGiB, "heap-gib", 6, "heap of each node (peer)")
	flags.IntVar(&r.peer.ProcessorCount, "processors", cmp.Or(c.peerProcessorCount, 12), "CPUs for which each node sizes its thread pools, at most --cores (peer)")
	flags.BoolVar(&r.peer.UsesParallelGC, "parallel-gc", true, "use the parallel garbage collector instead of G1 (peer)")
	flags.IntVar(&r.rehearsalDocumentCount, "rehearsal-documents", 10_000, "corpus size of the discarded runs that warm the JVMs (peer)")
	flags.DurationVar(&r.rehearsalDuration, "rehearsal", 20*time.Second, "time under traffic in each of those runs (peer)")
	flags.BoolVar(&index.UsesRequestCache, "request-cache", false, "cache the results of searches (peer)")
	flags.StringToStringVar(&index.ExtraSettings, "index-setting", index.ExtraSettings, "further `NAME=VALUE` settings of every index (peer)")
	flags.IntVar(&index.ShardCount, "shards", index.ShardCount, "primary shards of each index (peer)")
	flags.IntVar(&index.SliceCount, "slices", index.SliceCount, "slices of the reindex (peer)")
	flags.BoolVar(&index.IsSorted, "sorted", index.IsSorted, "sort segments by organization (peer)")
	flags.BoolVar(&index.HasTermVectors, "term-vectors", index.HasTermVectors, "store term vectors, for snippets (peer)")
	flags.BoolVar(&index.UsesSegmentReplication, "segment-replication", index.UsesSegmentReplication, "copy segments to replicas (peer)")
	flags.BoolVar(&index.ReindexesWithReplicas, "reindex-with-replicas", index.ReindexesWithReplicas, "keep replicas during the reindex (peer)")
	flags.BoolVar(&index.MergesAfterReindex, "force-merge", index.MergesAfterReindex, "merge each shard into one segment after the reindex (peer)")
	return command
}

func (r *clusterRun) measureGenswitch(ctx context.Context) (string, error) {
	if r.config.Binary == "" {
		return "", errors.New("genswitch requires --binary")
	}
	figures, report, err := r.measure(ctx, r.config)
	if err == nil && report.GetViolationCount() > 0 {
		err = errors.Join(fmt.Errorf("%d violations with --seed %d", report.GetViolationCount(), r.seed), report.WriteText(os.Stderr))
	}
	return figures, err
}

func (r *clusterRun) measurePeer(ctx context.Context) (_ string, err error) {
	config, peer := r.config, r.peer
	if peer.Installation, err = r.getInstallation(); err != nil {
		return "", err
	}
	var otherCPUs []int
	if peer.CPUs, otherCPUs, err = bench.ReserveCores(config.Profile.CoreCount); err != nil {
		return "", err
	}
	if len(peer.CPUs) == 0 || config.Profile.NodeCount < r.index.CopyCount {
		return "", fmt.Errorf("%d CPUs for %d nodes: expected Linux, at least 1 CPU and at least %d nodes", len(peer.CPUs), config.Profile.NodeCount, r.index.CopyCount)
	}
	peer.NodeCount, config.Profile.CoreCount = config.Profile.NodeCount, len(peer.CPUs)
	peer.ProcessorCount = min(peer.ProcessorCount, len(peer.CPUs))
	r.index.UsesPlainAnalysis = r.usesPlainAnalysis

	slog.Info("starting OpenSearch", "nodes", peer.NodeCount, "cores", len(peer.CPUs))
	cluster, err := opensearch.StartCluster(ctx, peer)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	if len(otherCPUs) > 0 {
		if err := cluster.MoveCompilerThreads(otherCPUs); err != nil {
			return "", err
		}
	}
	// A cold JVM cannot keep up with the edits of the full load, so the rehearsals have those of one core.
	rehearsal := config
	rehearsal.CorpusPath, rehearsal.Seed = "", config.Seed+1
	rehearsal.Profile.DocumentCount, rehearsal.Profile.CoreCount = r.rehearsalDocumentCount, 1
	rehearsal.Profile.WarmUpDuration, rehearsal.Profile.ServeDuration = r.rehearsalDuration, 300*time.Millisecond
	for _, measure := range r.rehearsals {
		figures, err := r.measureThroughGateway(ctx, cluster, measure, rehearsal)
		if err != nil {
			return "", fmt.Errorf("rehearsal: %w", err)
		}
		slog.Info("rehearsed", "figures", figures)
	}
	return r.measureThroughGateway(ctx, cluster, r.measure, config)
}

func (r *clusterRun) measureThroughGateway(ctx context.Context, cluster *opensearch.Cluster, measure measureFunc, config bench.Config) (_ string, err error) {
	gateway, err := opensearch.StartGateway(ctx, cluster, r.index, slog.Default())
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, gateway.Close()) }()
	config.RouterURLs, config.PeerProcessIDs = []string{gateway.URL}, cluster.GetProcessIDs()
	figures, _, err := measure(ctx, config)
	if err != nil {
		return "", err
	}
	return figures, gateway.CheckDocumentCounts(ctx)
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	initialGeneration = "g1"
	newGeneration     = "g2"
	// maxBodyBytes leaves room for the title and the markers under the limit of 8 MiB.
	maxBodyBytes       = 8_000_000
	exitLogTailBytes   = 4096
	maxIdleConnections = 16384
)

// environment is the cluster, the workload and the directory of one run of the benchmark or demo.
type environment struct {
	config    Config
	progress  *progressPrinter
	directory string
	cluster   *localcluster.Cluster // nil for an existing cluster
	client    *client.Client
	workload  *workload.Workload
	// singleAttemptClient does not hide a refusal behind a retry.
	singleAttemptClient *client.Client
	machineNames        *machineNames // nil for an existing cluster
	stopStalls          func() []SlowPeriod
	cores               coreAssignment
	// nodeDirectories were created under Config.NodeDirectories.
	nodeDirectories []string
}

// runInEnvironment calls run with a started environment, and releases that afterwards, whatever
// the outcome. The exit of a process cancels the context of run.
func runInEnvironment(ctx context.Context, config Config, cores coreAssignment, run func(context.Context, *environment) error) (err error) {
	e := &environment{config: config, cores: cores, progress: &progressPrinter{output: config.Progress, startTime: time.Now()}}
	if e.directory, err = os.MkdirTemp(config.TemporaryDirectory, "genswitch-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.releaseResources()) }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err = e.startRun(ctx, cores, cancel); err == nil {
		e.stopStalls = e.startStalls(cancel)
		defer e.stopStalls()
		err = run(ctx, e)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// runPinned is runInEnvironment, and permanently restricts the calling process to the load generator's
// cores once the cluster has started.
func runPinned(ctx context.Context, config Config, cores coreAssignment, run func(context.Context, *environment) error) error {
	return runInEnvironment(ctx, config, cores, func(ctx context.Context, e *environment) error {
		if err := cores.pinLoadGenerator(); err != nil {
			return err
		}
		return run(ctx, e)
	})
}

func (e *environment) getHistoryPath() string { return filepath.Join(e.directory, "history") }

func (e *environment) startRun(ctx context.Context, cores coreAssignment, fail context.CancelCauseFunc) error {
	descriptor, err := e.describeCorpus()
	if err != nil {
		return err
	}
	urls, token := e.config.RouterURLs, e.config.Token
	if !e.config.usesExistingCluster() {
		source, err := descriptor.Open()
		if err != nil {
			return err
		}
		if err := e.startCluster(ctx, source.GetOrgs()[0].Name, cores, fail); err != nil {
			return err
		}
		urls, token = e.cluster.GetRouterURLs(), e.cluster.Token
		e.machineNames = newMachineNames(e.cluster)
	}
	// A flood must not spend the load generator's time and ports on new connections.
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true}
	e.client = client.New(urls, token, client.WithHTTPClient(&http.Client{Transport: &http.Transport{
		MaxIdleConns: maxProbesInFlight / 2, MaxIdleConnsPerHost: maxProbesInFlight / 2, IdleConnTimeout: time.Minute, DisableCompression: true,
	}}))
	e.singleAttemptClient = client.New(urls, token, client.WithoutRetries(), client.WithHTTPClient(&http.Client{Transport: transport}))
	generations, err := e.client.ListGenerations(ctx)
	if err != nil {
		return fmt.Errorf("list generations: %w", err)
	}
	if len(generations) != 1 || generations[0].Name != initialGeneration {
		return fmt.Errorf("the cluster has %d generations, expected a new cluster with only %s", len(generations), initialGeneration)
	}
	logger := slog.New(slog.NewTextHandler(e.config.Progress, &slog.HandlerOptions{Level: slog.LevelWarn}))
	e.workload, err = workload.New(ctx, workload.Config{
		RouterURLs: urls, Token: token, Corpus: descriptor, Seed: e.config.Seed, HistoryPath: e.getHistoryPath(), Logger: logger,
		GeneratorAddresses: e.config.GeneratorAddresses, ProfiledQueryShare: e.config.profiledQueryShare, NameMachine: e.machineNames.getLookup(),
	})
	return err
}

func (e *environment) describeCorpus() (history.Corpus, error) {
	if e.config.CorpusPath != "" {
		path, err := filepath.Abs(e.config.CorpusPath)
		return history.Corpus{File: path}, err
	}
	profile := e.config.Profile
	config := &corpus.Config{Seed: e.config.Seed, DocumentCount: profile.DocumentCount, OrgCount: profile.OrgCount, MeanBytes: e.config.MeanDocumentBytes}
	config.Style, config.MaxBytes = e.config.TextStyle, min(max(corpus.DefaultMaxBytes, 4*config.MeanBytes), maxBodyBytes)
	config.OrgDocumentCounts = e.config.orgDocumentCounts
	if profile.HasShortDocuments {
		// The title and the workload's markers add about 55 bytes to the body.
		config.MeanBytes, config.SizeSigma, config.MinBytes, config.MaxBytes = 70, 0.5, 20, 120
	}
	return history.Corpus{Synthetic: config}, nil
}

func (e *environment) startCluster(ctx context.Context, largestOrg string, cores coreAssignment, fail context.CancelCauseFunc) (err error) {
	profile := e.config.Profile
	e.progress.printStep("Starting %d nodes and %d routers in %s (seed %d)", profile.NodeCount, profile.RouterCount, e.directory, e.config.Seed)
	clusterDirectory := filepath.Join(e.directory, "cluster")
	if err := e.linkNodeDirectories(clusterDirectory); err != nil {
		return fmt.Errorf("create a directory under --node-dir: %w", err)
	}
	e.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary:          e.config.Binary,
		DataDirectory:   clusterDirectory,
		NodeCount:       profile.NodeCount,
		RouterCount:     profile.RouterCount,
		PartitionCount:  profile.PartitionCount,
		SplitOrgs:       map[string]int{largestOrg: profile.LargestOrgPartitionCount},
		NodeLimits:      profile.NodeLimits,
		NodeArguments:   e.config.NodeArguments,
		InitArguments:   e.config.InitArguments,
		SpareNodeCount:  e.config.spareNodeCount,
		GetCPUs:         func(index int) []int { return cores.getMachineCPUs(profile, index) },
		RoundTripTime:   profile.RoundTripTime,
		Environment:     func(string) []string { return cores.buildEnvironment(profile.NodeCount) },
		EnableProfiling: true,
		EnableMetrics:   e.config.enablesMetrics,
		EnableFaults:    true,
		OnExit: func(process *localcluster.Process, err error) {
			fail(fmt.Errorf("%s exited: %v; its log ends with:\n%s", process.Name, err, process.ReadLogTail(exitLogTailBytes)))
		},
	})
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	for _, process := range e.cluster.GetProcesses() {
		if !process.IsRunning() {
			continue
		}
		line := fmt.Sprintf("  %-8s %s  pid %d", process.Name, process.Address, process.GetPID())
		if e.config.EnableProfiling {
			line += "  http://" + process.ProfileAddress + "/debug/pprof/"
		}
		e.progress.printStep("%s", line)
	}
	return nil
}

func (e *environment) linkNodeDirectories(clusterDirectory string) error {
	parents := e.config.NodeDirectories
	for index := 0; len(parents) > 0 && index < e.config.Profile.NodeCount; index++ {
		parent, err := filepath.Abs(parents[index%len(parents)])
		if err != nil {
			return err
		}
		directory, err := os.MkdirTemp(parent, "genswitch-node-")
		if err != nil {
			return err
		}
		e.nodeDirectories = append(e.nodeDirectories, directory)
		linkPath := filepath.Join(clusterDirectory, fmt.Sprintf("node%d", index+1))
		if err := errors.Join(os.MkdirAll(clusterDirectory, 0o700), os.Symlink(directory, linkPath)); err != nil {
			return err
		}
	}
	return nil
}

// releaseResources stops everything that startRun created, which may have failed at any step.
func (e *environment) releaseResources() error {
	var errs []error
	if e.workload != nil {
		errs = append(errs, e.workload.Close())
	}
	if e.client != nil {
		e.client.Close()
		e.singleAttemptClient.Close()
	}
	if e.config.KeepData {
		if e.cluster != nil {
			errs = append(errs, e.cluster.Stop(), localcluster.RemoveMarks(e.cluster.Directory))
		}
		e.progress.printStep("Kept the history, the logs and the data in %s", e.directory)
		return errors.Join(errs...)
	}
	if e.cluster != nil {
		errs = append(errs, e.cluster.Destroy())
	}
	for _, directory := range append(e.nodeDirectories, e.directory) {
		errs = append(errs, os.RemoveAll(directory))
	}
	e.progress.printStep("Deleted %s", e.directory)
	return errors.Join(errs...)
}

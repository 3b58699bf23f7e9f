package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const exitLogTailBytes = 2048

// processControl has the methods that real and simulated processes share. localcluster.Process documents them.
type processControl interface {
	IsRunning() bool
	Restart() error
	Kill() error
	Terminate() error
	Pause() error
	Resume() error
	AllowSuccessfulExit(bool)
	AllowFailedExit(bool)
	SetFaults(fault.Plan) error
}

// clusterProcess is a node or a router.
type clusterProcess struct {
	processControl
	Name, Address, LogPath, DataDirectory, MarkDirectory string
}

type process = *clusterProcess

// cluster is the set of processes that a run disturbs.
type cluster struct {
	Nodes, SpareNodes, Routers []process
	Directory, Token           string
	// release follows the end of all processes.
	release func() error
}

func (c *cluster) GetProcesses() []process { return slices.Concat(c.Nodes, c.SpareNodes, c.Routers) }

func (c *cluster) GetRouterURLs() (urls []string) {
	for _, router := range c.Routers {
		urls = append(urls, "http://"+router.Address)
	}
	return urls
}

// clusterLayout is what a run needs of its cluster, besides its Schedule.
type clusterLayout struct {
	directory          string
	splitOrgs          map[string]int
	logRetentionMiB    int
	auditInterval      time.Duration
	tableDocumentCount int
	// onExit takes the report of a process that has exited by itself.
	onExit func(error)
}

// clusterStarter returns a cluster with one spare node.
type clusterStarter func(context.Context, Schedule, clusterLayout) (*cluster, error)

func (c Config) getClusterStarter() clusterStarter {
	if c.startSimulatedCluster != nil {
		return c.startSimulatedCluster
	}
	return c.startRealCluster
}

func (c Config) newLayout(directory string, splitOrgs map[string]int, onExit func(error)) clusterLayout {
	return clusterLayout{directory, splitOrgs, max(c.logRetentionMiB, 1), cmp.Or(c.auditInterval, 3*time.Second), c.TableDocumentCount, onExit}
}

func (c Config) startRealCluster(ctx context.Context, s Schedule, layout clusterLayout) (*cluster, error) {
	initArguments := []string{"--dead-node-timeout", s.DeadNodeTimeout.String(), "--hot-reads-per-second", strconv.Itoa(s.HotReadsPerSecond)}
	if count := s.getSplitDocumentCount(); count > 0 {
		initArguments = append(initArguments, "--split-documents", strconv.Itoa(count))
	}
	started, err := localcluster.Start(ctx, localcluster.Config{
		Binary:         c.Binary,
		DataDirectory:  layout.directory,
		NodeCount:      s.NodeCount,
		PartitionCount: s.PartitionCount,
		SplitOrgs:      layout.splitOrgs,
		NodeArguments:  []string{"--log-retention-mib", strconv.Itoa(layout.logRetentionMiB), "--audit-interval", layout.auditInterval.String(), "--table-documents", strconv.Itoa(layout.tableDocumentCount)},
		SpareNodeCount: 1,
		InitArguments:  initArguments,
		EnableFaults:   true,
		OnExit: func(exited *localcluster.Process, err error) {
			layout.onExit(fmt.Errorf("%s exited by itself (%w); its log ends with:\n%s", exited.Name, err, exited.ReadLogTail(exitLogTailBytes)))
		},
	})
	if err != nil {
		return nil, err
	}
	convertProcesses := func(processes []*localcluster.Process) (converted []process) {
		for _, p := range processes {
			converted = append(converted, &clusterProcess{p, p.Name, p.Address, p.LogPath, p.DataDirectory, p.MarkDirectory})
		}
		return slices.Clip(converted)
	}
	return &cluster{
		convertProcesses(started.Nodes), convertProcesses(started.SpareNodes), convertProcesses(started.Routers), started.Directory, started.Token,
		func() error { return errors.Join(started.Stop(), localcluster.RemoveMarks(started.Directory)) },
	}, nil
}

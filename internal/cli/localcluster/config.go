// Package localcluster runs a cluster on loopback, one operating-system process for each node and
// router. It drives the binary only through its documented command line and HTTP API, so it also
// runs binaries built from other commits.
package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Defaults for the zero values of Config.
const (
	DefaultNodeCount    = 3
	DefaultRouterCount  = 2
	DefaultStartTimeout = 5 * time.Minute
)

// Config describes a cluster. If DataDirectory already holds one, its stored Layout overrides
// NodeCount, RouterCount, PartitionCount, SplitOrgs and BasePort.
type Config struct {
	// Binary is the path of the genswitch executable. The default is the running executable.
	Binary string
	// CopyBinary runs the processes from a copy of Binary in DataDirectory, so that their argv stays
	// valid after `go run` deletes the original.
	CopyBinary bool
	// DataDirectory holds the credentials, the logs and each node's data directory.
	DataDirectory string

	NodeCount   int
	RouterCount int
	// SpareNodeCount nodes are defined but not started. Each joins the cluster at its first Restart.
	// They are not part of the stored Layout.
	SpareNodeCount int
	// ZoneCount, if not zero, assigns the nodes to that many zones in turn.
	ZoneCount int
	// PartitionCount is passed to `init`. Zero selects its default.
	PartitionCount int
	// SplitOrgs maps an organization to the number of partitions that it spans from the start.
	SplitOrgs map[string]int
	// BasePort is the first of the consecutive ports, routers first. Zero reserves free ports.
	BasePort int

	// GetCPUs returns the logical CPUs of the node and of the router with an index (Linux only). Nil or empty means no restriction.
	GetCPUs func(index int) []int
	// RoundTripTime, if not zero, is added to every connection to a node or router, by a proxy in the calling process.
	RoundTripTime time.Duration
	// NodeLimits, unless zero, give each node a Process.Cgroup (Linux only).
	NodeLimits NodeLimits
	// NodeArguments are extra flags for every node.
	NodeArguments []string
	// InitArguments are extra flags for `init`.
	InitArguments []string
	// Environment returns extra KEY=VALUE entries for the process with a name such as "node1".
	Environment func(processName string) []string
	// EnableFaults gives each process a fault file. Only a binary built with the tag "faults" reads it.
	EnableFaults bool
	// EnableProfiling serves pprof from each process, at Process.ProfileAddress.
	EnableProfiling bool
	// EnableMetrics serves the metrics of each process, at Process.MetricsAddress.
	EnableMetrics bool
	// OnExit is called, from another goroutine, when a process exits without Kill, Terminate or Stop.
	OnExit func(process *Process, err error)
	// StartTimeout bounds the time from Start until the cluster answers.
	StartTimeout time.Duration
}

// applyDefaults fills in zero values, makes paths absolute and validates the result.
func (c *Config) applyDefaults() error {
	c.NodeCount = cmp.Or(c.NodeCount, DefaultNodeCount)
	c.RouterCount = cmp.Or(c.RouterCount, DefaultRouterCount)
	c.StartTimeout = cmp.Or(c.StartTimeout, DefaultStartTimeout)
	if c.NodeCount < 0 || c.RouterCount < 0 || c.PartitionCount < 0 {
		return fmt.Errorf("negative count: nodes=%d, routers=%d, partitions=%d", c.NodeCount, c.RouterCount, c.PartitionCount)
	}
	if processCount := c.NodeCount + c.RouterCount; c.BasePort < 0 || c.BasePort+processCount-1 > maxPort {
		return fmt.Errorf("base port %d does not leave %d ports between 1 and %d", c.BasePort, processCount, maxPort)
	}
	if c.DataDirectory == "" {
		return fmt.Errorf("the data directory is empty: expected a path")
	}
	var err error
	if c.DataDirectory, err = filepath.Abs(c.DataDirectory); err != nil {
		return err
	}
	if c.Binary == "" {
		c.Binary, err = os.Executable()
	} else {
		c.Binary, err = filepath.Abs(c.Binary)
	}
	return err
}

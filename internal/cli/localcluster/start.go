package localcluster

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster/delayproxy"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	maxReplicaCount = 3
	// portReleaseTimeout allows the processes of a killed predecessor to exit.
	portReleaseTimeout = 2 * time.Second
	startupLogBytes    = 2048
	// AlreadyInitializedMessage starts the error of `init` for an existing cluster.
	AlreadyInitializedMessage = "the cluster is already initialized"
)

// ErrPortsInUse means that another process has one of the cluster's ports.
var ErrPortsInUse = errors.New("the cluster's ports are not free")

// errSuccessfulExit is how a drained node exits, at every start.
var errSuccessfulExit = errors.New("exit status 0")

// Start creates the cluster in config.DataDirectory, or restarts the one that is there, and returns
// once it answers and cluster.json is written. ctx bounds only the start: the caller must call Stop
// or Destroy. On Linux the processes are killed if the calling process dies.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Directory:            config.DataDirectory,
		CredentialsDirectory: filepath.Join(config.DataDirectory, CredentialsDirectoryName),
		config:               config,
	}
	if config.RoundTripTime > 0 {
		cluster.Network = delayproxy.NewNetwork(config.RoundTripTime)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, config.StartTimeout,
		fmt.Errorf("the cluster did not answer within %s", config.StartTimeout))
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)

	var started atomic.Bool
	onExit := func(process *Process, err error) {
		if !started.Load() && !errors.Is(err, errSuccessfulExit) {
			abort(fmt.Errorf("%s exited during startup (%w); end of %s:\n%s",
				process.Name, err, process.LogPath, process.ReadLogTail(startupLogBytes)))
		}
		if config.OnExit != nil {
			config.OnExit(process, err)
		}
	}
	err := cluster.prepareDirectory(ctx)
	if err == nil {
		err = cluster.defineProcesses(onExit)
	}
	if err == nil {
		err = cluster.startProcesses(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	started.Store(true)
	return cluster, nil
}

// prepareDirectory locks the directory and provides the layout, the ports and the credentials.
func (c *Cluster) prepareDirectory(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Join(c.Directory, logDirectoryName), 0o700); err != nil {
		return err
	}
	unlock, err := lockDirectory(c.Directory)
	if err != nil {
		return err
	}
	c.releaseFunctions = append(c.releaseFunctions, unlock)
	if err := os.RemoveAll(filepath.Join(c.Directory, ManifestFileName)); err != nil {
		return err
	}
	if c.config.CopyBinary {
		destination := filepath.Join(c.Directory, "genswitch")
		if err := copyExecutable(c.config.Binary, destination); err != nil {
			return err
		}
		c.config.Binary = destination
	}

	c.Layout, err = readLayout(c.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = c.createLayout(ctx)
	} else if err == nil {
		err = c.acquirePorts(ctx)
	}
	if err != nil {
		return err
	}
	credentials, err := transport.LoadCredentials(c.CredentialsDirectory)
	if err != nil {
		return err
	}
	c.Token = credentials.AdminToken
	return nil
}

func (c *Cluster) createLayout(ctx context.Context) error {
	c.Layout = Layout{
		Version:        layoutVersion,
		NodeCount:      c.config.NodeCount,
		RouterCount:    c.config.RouterCount,
		PartitionCount: c.config.PartitionCount,
		SplitOrgs:      c.config.SplitOrgs,
		BasePort:       c.config.BasePort,
		ReservesPorts:  c.config.BasePort == 0,
	}
	if err := c.acquirePorts(ctx); err != nil {
		return err
	}
	if _, err := os.Stat(c.CredentialsDirectory); errors.Is(err, fs.ErrNotExist) {
		if _, err := c.RunCommand(ctx, "credentials", "create", c.CredentialsDirectory); err != nil {
			return err
		}
	}
	return c.writeLayout()
}

func (c *Cluster) writeLayout() error {
	return writeJSON(filepath.Join(c.Directory, layoutFileName), c.Layout)
}

// acquirePorts chooses Layout.BasePort if it is zero, and ensures that the cluster's ports are free.
func (c *Cluster) acquirePorts(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, portReleaseTimeout, ErrPortsInUse)
	defer cancel()
	portCount := c.Layout.NodeCount + c.Layout.RouterCount
	return ctxtime.RetryUntilSuccess(ctx, probeInterval, func() (err error) {
		var reservation *PortReservation
		switch {
		case !c.Layout.ReservesPorts:
			return checkPortsFree(c.Layout.BasePort, portCount)
		case c.Layout.BasePort == 0:
			reservation, err = ReservePorts(portCount)
		default:
			reservation, err = reservePortsAt(c.Layout.BasePort, portCount)
		}
		if err == nil {
			c.Layout.BasePort = reservation.BasePort
			c.releaseFunctions = append(c.releaseFunctions, reservation.Release)
		}
		return err
	})
}

// defineProcesses fills in Nodes and Routers without starting them.
func (c *Cluster) defineProcesses(onExit func(*Process, error)) error {
	port := c.Layout.BasePort
	defineProcess := func(role string, index int) *Process {
		name := role + strconv.Itoa(index+1)
		process := &Process{
			Name:    name,
			Address: formatAddress(port),
			Argv:    []string{c.config.Binary, role},
			LogPath: filepath.Join(c.Directory, logDirectoryName, name+".log"),
			onExit:  onExit,
		}
		if c.config.GetCPUs != nil {
			process.cpus = c.config.GetCPUs(index)
		}
		port++
		return process
	}
	for i := range c.Layout.RouterCount {
		c.Routers = append(c.Routers, defineProcess("router", i))
	}
	for i := range c.Layout.NodeCount + c.config.SpareNodeCount {
		if i == c.Layout.NodeCount {
			reservation, err := ReservePorts(c.config.SpareNodeCount)
			if err != nil {
				return err
			}
			c.releaseFunctions, port = append(c.releaseFunctions, reservation.Release), reservation.BasePort
		}
		node := defineProcess("node", i)
		if c.config.ZoneCount > 0 {
			node.Argv = append(node.Argv, "--zone", fmt.Sprint("zone", 1+i%c.config.ZoneCount))
		}
		node.DataDirectory = filepath.Join(c.Directory, node.Name)
		node.MarkDirectory = filepath.Join(getMarkRoot(c.Directory), node.Name)
		node.Argv = append(node.Argv, "--data-dir", node.DataDirectory, "--mark-dir", node.MarkDirectory)
		node.Argv = append(node.Argv, c.config.NodeArguments...)
		if c.config.NodeLimits != (NodeLimits{}) {
			if err := c.limitNode(node); err != nil {
				return err
			}
		}
		c.Nodes = append(c.Nodes, node)
	}
	c.Nodes, c.SpareNodes = slices.Clip(c.Nodes[:c.Layout.NodeCount]), c.Nodes[c.Layout.NodeCount:]

	for _, process := range c.GetProcesses() {
		if err := c.assignListenAddress(process); err != nil {
			return err
		}
		process.Argv = slices.Concat(process.Argv, []string{"--listen", process.listenAddress}, c.GetJoinArguments())
		process.environment = os.Environ()
		if c.config.Environment != nil {
			process.environment = append(process.environment, c.config.Environment(process.Name)...)
		}
		if c.config.EnableFaults {
			process.FaultPath = filepath.Join(c.Directory, process.Name+".faults.json")
			process.environment = append(process.environment, fault.PlanFileVariable+"="+process.FaultPath)
		}
		if err := c.addDiagnosticListeners(process); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addDiagnosticListeners(process *Process) (err error) {
	if c.config.EnableProfiling {
		if process.ProfileAddress, err = c.reserveAddress(); err != nil {
			return err
		}
		process.Argv = append(process.Argv, "--pprof-listen", process.ProfileAddress)
	}
	if c.config.EnableMetrics {
		process.MetricsAddress, err = c.reserveAddress()
		process.Argv = append(process.Argv, "--metrics-listen", process.MetricsAddress)
	}
	return err
}

// reserveAddress returns a free loopback address, which stays reserved until the cluster stops.
func (c *Cluster) reserveAddress() (string, error) {
	reservation, err := ReservePorts(1)
	if err != nil {
		return "", err
	}
	c.releaseFunctions = append(c.releaseFunctions, reservation.Release)
	return formatAddress(reservation.BasePort), nil
}

// assignListenAddress makes process listen on its Address or, with a Network, behind a proxy that does.
func (c *Cluster) assignListenAddress(process *Process) (err error) {
	if c.Network == nil {
		process.listenAddress = process.Address
		return nil
	}
	if process.listenAddress, err = c.reserveAddress(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", process.Address)
	if err != nil {
		return err
	}
	c.releaseFunctions = append(c.releaseFunctions, c.Network.StartProxy(listener, process.listenAddress))
	if !slices.Contains(c.Routers, process) {
		process.Argv = append(process.Argv, "--advertise", process.Address)
	}
	return nil
}

func (c *Cluster) startProcesses(ctx context.Context) error {
	manifest := Manifest{Token: c.Token}
	for _, node := range c.Nodes {
		if err := node.startRun(); err != nil {
			return err
		}
		manifest.Nodes = append(manifest.Nodes, ManifestNode{node.Address, node.DataDirectory, node.GetPID(), node.Argv})
	}
	if !c.Layout.Initialized {
		if err := c.initializeNodes(ctx); err != nil {
			return err
		}
	}
	for i, url := range c.GetRouterURLs() {
		router := c.Routers[i]
		if err := router.startRun(); err != nil {
			return err
		}
		manifest.Routers = append(manifest.Routers, ManifestRouter{url, router.GetPID(), router.Argv})
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	for _, process := range slices.Concat(c.Nodes, c.Routers) {
		if process.hasFailed.Load() {
			<-ctx.Done() // The exit handler cancels ctx, with the process's log as the cause.
			return context.Cause(ctx)
		}
	}
	return writeJSON(filepath.Join(c.Directory, ManifestFileName), manifest)
}

func (c *Cluster) initializeNodes(ctx context.Context) error {
	for _, node := range c.Nodes {
		if err := ctxtime.RetryUntilSuccess(ctx, probeInterval, func() error { return probeListener(ctx, node.listenAddress) }); err != nil {
			return err
		}
	}
	arguments := append([]string{"init", "--replicas", strconv.Itoa(min(len(c.Nodes), maxReplicaCount))}, c.GetJoinArguments()...)
	arguments = append(arguments, c.config.InitArguments...)
	if c.Layout.PartitionCount > 0 {
		arguments = append(arguments, "--partitions", strconv.Itoa(c.Layout.PartitionCount))
	}
	for _, org := range slices.Sorted(maps.Keys(c.Layout.SplitOrgs)) {
		arguments = append(arguments, fmt.Sprintf("--split-org=%s=%d", org, c.Layout.SplitOrgs[org]))
	}
	// An earlier Start may have been interrupted between init and writeLayout. Every refusal of init has the same exit code.
	if output, err := c.RunCommand(ctx, arguments...); err != nil && !strings.Contains(output, AlreadyInitializedMessage) {
		return err
	}
	c.Layout.Initialized = true
	return c.writeLayout()
}

// GetJoinArguments returns the --join and --credentials flags that address this cluster's nodes.
func (c *Cluster) GetJoinArguments() []string {
	return []string{"--join", strings.Join(c.GetNodeAddresses(), ","), "--credentials", c.CredentialsDirectory}
}

// RunCommand runs the cluster's binary to completion and returns its standard output and error.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	var output bytes.Buffer
	command := exec.CommandContext(ctx, c.config.Binary, arguments...)
	command.Stdout, command.Stderr = &output, &output
	result, err := spawnCommand(command, nil)
	if err == nil {
		err = <-result
	}
	if err != nil {
		err = fmt.Errorf("genswitch %s: %w: %s", arguments[0], errors.Join(err, context.Cause(ctx)), bytes.TrimSpace(output.Bytes()))
	}
	return output.String(), err
}

// RemoveMarks deletes the volatile marks of the stopped cluster in the absolute path directory.
func RemoveMarks(directory string) error { return os.RemoveAll(getMarkRoot(directory)) }

// getMarkRoot returns where the nodes of the cluster in directory keep their high-water marks. It is
// outside directory, so that restoring a copy of the whole cluster is detected too.
func getMarkRoot(directory string) string {
	root := "/dev/shm"
	if _, err := os.Stat(root); err != nil {
		root = os.TempDir()
	}
	digest := sha256.Sum256([]byte(directory))
	return filepath.Join(root, fmt.Sprintf("genswitch-cluster-%d-%x", os.Getuid(), digest[:8]))
}

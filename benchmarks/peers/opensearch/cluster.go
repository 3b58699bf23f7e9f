// Package opensearch runs an OpenSearch cluster on loopback, and puts a gateway with genswitch's
// HTTP API in front of it, so that one load generator drives both products.
package opensearch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	startTimeout = 5 * time.Minute
	pollInterval = 100 * time.Millisecond
	// unprivilegedID is the user and group "nobody". OpenSearch refuses to run as root.
	unprivilegedID = 65534
	logTailBytes   = 1500
)

// Installation is the prefix that install.sh was given.
type Installation string

// GetHome returns the directory that holds bin, config and lib.
func (i Installation) GetHome() string { return filepath.Join(string(i), "libexec", "opensearch") }

// GetJavaHome returns the directory of the JDK.
func (i Installation) GetJavaHome() string { return filepath.Join(string(i), "lib", "jvm") }

// ClusterConfig describes a cluster whose nodes all hold data and can be elected.
type ClusterConfig struct {
	Installation Installation
	NodeCount    int
	// CPUs are the logical CPUs that all nodes share.
	CPUs []int
	// ProcessorCount is the number of CPUs for which each node sizes its thread pools.
	ProcessorCount int
	HeapGiB        int
	// UsesParallelGC replaces G1, the distribution's garbage collector.
	UsesParallelGC bool
	// BasePort is the first of two consecutive ports for each node.
	BasePort int
}

func (c *ClusterConfig) getHTTPPort(node int) int      { return c.BasePort + 2*node }
func (c *ClusterConfig) getTransportPort(node int) int { return c.BasePort + 2*node + 1 }

// Cluster is a running cluster.
type Cluster struct {
	config    ClusterConfig
	directory string
	processes []*os.Process
	exited    []chan struct{}
	rest      *restClient
}

// StartCluster returns once every node has joined. The caller must call Destroy.
func StartCluster(ctx context.Context, config ClusterConfig) (_ *Cluster, err error) {
	c := &Cluster{config: config}
	if c.directory, err = os.MkdirTemp("", "opensearch-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Destroy())
		}
	}()
	if err := errors.Join(os.Chmod(c.directory, 0o755), checkPortsFree(config.BasePort, 2*config.NodeCount)); err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var urls []string
	for node := range config.NodeCount {
		if err := c.startNode(node, fail); err != nil {
			return nil, err
		}
		urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", config.getHTTPPort(node)))
	}
	c.rest = newRESTClient(urls)
	return c, c.waitUntilFormed(ctx)
}

func checkPortsFree(firstPort, count int) error {
	for port := firstPort; port < firstPort+count; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("port %d is not free: %w", port, err)
		}
	}
	return nil
}

func (c *Cluster) startNode(node int, fail context.CancelCauseFunc) error {
	directory := filepath.Join(c.directory, getNodeName(node))
	if err := c.writeConfiguration(node, directory); err != nil {
		return err
	}
	arguments := []string{"--pdeathsig=KILL"}
	if os.Geteuid() == 0 {
		arguments = append(arguments, fmt.Sprint("--reuid=", unprivilegedID), fmt.Sprint("--regid=", unprivilegedID), "--clear-groups")
		if err := os.Chown(directory, unprivilegedID, unprivilegedID); err != nil {
			return err
		}
	}
	// Each of these programs replaces itself with the next, so the process becomes the JVM.
	command := exec.Command("setpriv", append(arguments, "taskset", "--cpu-list", formatCPUList(c.config.CPUs),
		filepath.Join(c.config.Installation.GetHome(), "bin", "opensearch"))...)
	command.Dir = directory
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "OPENSEARCH_JAVA_HOME=" + c.config.Installation.GetJavaHome(),
		"OPENSEARCH_PATH_CONF=" + filepath.Join(directory, "config"), "OPENSEARCH_TMPDIR=" + filepath.Join(directory, "tmp")}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	c.processes, c.exited = append(c.processes, command.Process), append(c.exited, exited)
	go func() {
		defer close(exited)
		err := command.Wait()
		fail(fmt.Errorf("%s exited: %v; its output ends with:\n%s", getNodeName(node), err, output.Bytes()[max(0, output.Len()-logTailBytes):]))
	}()
	return nil
}

func getNodeName(node int) string { return "node" + strconv.Itoa(node+1) }

// These patterns match lines of jvm.options. The logs and dumps would go to the read-only installation.
var (
	replacedOptionPattern = regexp.MustCompile(`(?m)^.*(-Xm[sx]|-Xlog|HeapDump|ErrorFile).*$`)
	g1OptionPattern       = regexp.MustCompile(`(?m)^.*(G1|InitiatingHeapOccupancy).*$`)
)

func (c *Cluster) writeConfiguration(node int, directory string) error {
	defaults := filepath.Join(c.config.Installation.GetHome(), "config")
	options, err := os.ReadFile(filepath.Join(defaults, "jvm.options"))
	if err != nil {
		return fmt.Errorf("%q is not a prefix that install.sh has filled: %w", c.config.Installation, err)
	}
	options = replacedOptionPattern.ReplaceAll(options, nil)
	if c.config.UsesParallelGC {
		options = append(g1OptionPattern.ReplaceAll(options, nil), "\n-XX:+UseParallelGC"...)
	}
	options = fmt.Appendf(options, "\n-Xms%dg\n-Xmx%[1]dg\n-XX:+AlwaysPreTouch\n-XX:+UseTransparentHugePages\n-XX:ActiveProcessorCount=%d\n",
		c.config.HeapGiB, c.config.ProcessorCount)
	// MoveCompilerThreads needs them to exist from the start.
	options = append(options, "-XX:-UseDynamicNumberOfCompilerThreads\n"...)

	configDirectory, temporaryDirectory := filepath.Join(directory, "config"), filepath.Join(directory, "tmp")
	err = errors.Join(
		os.CopyFS(configDirectory, os.DirFS(defaults)),
		os.Mkdir(temporaryDirectory, 0o755),
		os.WriteFile(filepath.Join(configDirectory, "jvm.options"), options, 0o644),
		os.WriteFile(filepath.Join(configDirectory, "opensearch.yml"), c.formatNodeSettings(node, directory), 0o644))
	if err == nil && os.Geteuid() == 0 {
		err = errors.Join(os.Chown(configDirectory, unprivilegedID, unprivilegedID), os.Chown(temporaryDirectory, unprivilegedID, unprivilegedID))
	}
	return err
}

func (c *Cluster) formatNodeSettings(node int, directory string) []byte {
	var names, addresses []string
	for other := range c.config.NodeCount {
		names = append(names, getNodeName(other))
		addresses = append(addresses, fmt.Sprintf(`"127.0.0.1:%d"`, c.config.getTransportPort(other)))
	}
	return fmt.Appendf(nil, `cluster.name: %s
node.name: %s
path.data: %s/data
path.logs: %[3]s/logs
node.portsfile: true
network.host: 127.0.0.1
http.port: %d
transport.port: %d
discovery.seed_hosts: [%s]
cluster.initial_cluster_manager_nodes: [%s]
cluster.routing.allocation.disk.threshold_enabled: false
cluster.routing.allocation.balance.prefer_primary: true
cluster.routing.allocation.node_concurrent_recoveries: 16
cluster.routing.rebalance.enable: none
indices.recovery.max_bytes_per_sec: 0
indices.recovery.max_concurrent_file_chunks: 5
indices.memory.index_buffer_size: 30%%
task_resource_tracking.enabled: false
search_backpressure.mode: disabled
search.concurrent_segment_search.mode: none
`, filepath.Base(c.directory), names[node], directory, c.config.getHTTPPort(node), c.config.getTransportPort(node),
		strings.Join(addresses, ", "), strings.Join(names, ", "))
}

// checkPortsBound fails until every node has bound its HTTP port, which another program could take first.
func (c *Cluster) checkPortsBound() error {
	for node := range c.config.NodeCount {
		if _, err := os.Stat(filepath.Join(c.directory, getNodeName(node), "logs", "http.ports")); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) waitUntilFormed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	path := fmt.Sprintf("/_cluster/health?wait_for_nodes=%d&timeout=1s", c.config.NodeCount)
	// Requests rotate over the nodes, so this many successes in a row cover all of them.
	for successCount := 0; successCount < c.config.NodeCount; successCount++ {
		err := c.checkPortsBound()
		if err == nil {
			err = c.rest.call(ctx, http.MethodGet, path, nil, nil)
		}
		if err != nil {
			successCount = -1
			select {
			case <-ctx.Done():
				return fmt.Errorf("wait for %d nodes: %w; last error: %w", c.config.NodeCount, context.Cause(ctx), err)
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}

// GetProcessIDs returns the ID of each node's JVM.
func (c *Cluster) GetProcessIDs() []int {
	var ids []int
	for _, process := range c.processes {
		ids = append(ids, process.Pid)
	}
	return ids
}

// Destroy kills the nodes and deletes their data.
func (c *Cluster) Destroy() error {
	for _, process := range c.processes {
		_ = process.Kill() // It fails only if the process has exited.
	}
	for _, exited := range c.exited {
		<-exited
	}
	return os.RemoveAll(c.directory)
}

package bench

import (
	"context"
	"strings"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// machineSource is a monitor, in this process or on another machine.
type machineSource interface {
	takeSample(context.Context) (*machineSample, error)
	// takeCPUProfile profiles the process "node" or "router".
	takeCPUProfile(ctx context.Context, process string) ([]byte, error)
	listWarnings(context.Context) ([]Warning, error)
	// hasNode reports whether the node with an address runs on the machine.
	hasNode(address string) bool
}

// remoteMonitor is the address of a process of `bench monitor`.
type remoteMonitor string

func (m remoteMonitor) takeSample(ctx context.Context) (*machineSample, error) {
	sample := new(machineSample)
	return sample, fetchJSON(ctx, "http://"+string(m), sample)
}

func (m remoteMonitor) takeCPUProfile(ctx context.Context, process string) (encoded []byte, err error) {
	err = fetchJSON(ctx, "http://"+string(m)+"/profiles/"+process, &encoded)
	return encoded, err
}

func (m remoteMonitor) listWarnings(ctx context.Context) (warnings []Warning, err error) {
	err = fetchJSON(ctx, "http://"+string(m)+"/warnings", &warnings)
	return warnings, err
}

func (m remoteMonitor) hasNode(address string) bool { return getHost(address) == getHost(string(m)) }

func getHost(address string) string { return address[:max(0, strings.LastIndexByte(address, ':'))] }

// localMonitor treats one node of a local cluster, with its share of the routers and of the CPUs, as a machine.
// Without a node, it samples the processes that machine lists.
type localMonitor struct {
	*MachineMonitor
	node    *localcluster.Process
	routers []*localcluster.Process
	machine localMachine
}

func (e *environment) newLocalMonitor(index int) *localMonitor {
	profile, node := e.config.Profile, e.cluster.Nodes[index]
	cpus := e.cores.getMachineCPUs(profile, index)
	m := &localMonitor{
		MachineMonitor: &MachineMonitor{NodeProfileAddress: node.ProfileAddress, LogPaths: []string{node.LogPath}}, node: node,
		machine: localMachine{cpus: cpus, probeDirectory: e.directory, dataDirectory: node.DataDirectory, metricsAddress: node.MetricsAddress},
	}
	for other := range profile.NodeCount {
		if otherCPUs := e.cores.getMachineCPUs(profile, other); other != index && (len(cpus) == 0 || otherCPUs[0] == cpus[0]) {
			m.machine.neighborCount++
		}
	}
	for routerIndex := index; routerIndex < len(e.cluster.Routers); routerIndex += profile.NodeCount {
		router := e.cluster.Routers[routerIndex]
		m.routers, m.RouterProfileAddress, m.LogPaths = append(m.routers, router), router.ProfileAddress, append(m.LogPaths, router.LogPath)
	}
	return m
}

// takeSample follows a restart.
func (m *localMonitor) takeSample(ctx context.Context) (*machineSample, error) {
	machine := m.machine
	if m.node != nil {
		machine.nodePIDs = []int{m.node.GetPID()}
	}
	for _, router := range m.routers {
		machine.routerPIDs = append(machine.routerPIDs, router.GetPID())
	}
	return machine.takeSample(ctx)
}

func (m *localMonitor) hasNode(address string) bool {
	return m.node == nil || address == m.node.Address
}

package bench

import (
	"sync"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// machineNames names the processes of a local cluster in the report of the slowest queries, since all have the same host.
type machineNames struct {
	namesByAddress sync.Map
}

func newMachineNames(cluster *localcluster.Cluster) *machineNames {
	m := &machineNames{}
	m.resetNames(cluster.GetProcesses())
	return m
}

func (m *machineNames) resetNames(processes []*localcluster.Process) {
	for _, process := range processes {
		m.namesByAddress.Store(process.Address, process.Name)
	}
}

// renameProcesses reports processes under one name until restore is called.
func (m *machineNames) renameProcesses(name string, processes ...*localcluster.Process) (restore func()) {
	for _, process := range processes {
		m.namesByAddress.Store(process.Address, name)
	}
	return func() { m.resetNames(processes) }
}

// getLookup returns the value of workload.Config.NameMachine, which is nil if m is.
func (m *machineNames) getLookup() func(address string) string {
	if m == nil {
		return nil
	}
	return func(address string) string {
		name, _ := m.namesByAddress.LoadOrStore(address, address)
		return name.(string)
	}
}

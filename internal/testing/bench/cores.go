package bench

import "fmt"

// coreAssignment divides the machine's logical CPUs between the cluster and the load generator.
type coreAssignment struct {
	clusterCPUs, generatorCPUs []int
}

// assignCores gives the cluster coreCount of cpus, or fewer if that would leave the load generator
// less than a quarter of them. With fewer than two CPUs it assigns nothing.
func assignCores(cpus []int, coreCount int) coreAssignment {
	if len(cpus) < 2 {
		return coreAssignment{}
	}
	coreCount = min(coreCount, len(cpus)-max(1, len(cpus)/4))
	return coreAssignment{clusterCPUs: cpus[:coreCount], generatorCPUs: cpus[coreCount:]}
}

// getMachineCPUs returns the CPUs of the node and the router with an index. Pinned pairs share
// a CPU only if there are fewer CPUs than pairs.
func (a coreAssignment) getMachineCPUs(profile Profile, index int) []int {
	cpuCount, machineCount := len(a.clusterCPUs), profile.NodeCount
	if !profile.hasOwnCores() || cpuCount == 0 {
		return a.clusterCPUs
	}
	index %= machineCount // A spare node has no CPUs of its own.
	first := index * cpuCount / machineCount
	return a.clusterCPUs[first:max(first+1, (index+1)*cpuCount/machineCount)]
}

// buildEnvironment returns the environment of each node and router. Usually they share one set of CPUs, so
// each would otherwise size its scheduler and worker pools as if it had all of them.
func (a coreAssignment) buildEnvironment(nodeCount int) []string {
	if len(a.clusterCPUs) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("GOMAXPROCS=%d", max(2, (len(a.clusterCPUs)+nodeCount-1)/nodeCount))}
}

// planCores divides the usable CPUs. It assigns none for an existing cluster.
func (c *Config) planCores() (coreAssignment, error) {
	if c.usesExistingCluster() {
		return coreAssignment{}, nil
	}
	cpus, err := listUsableCPUs()
	return assignCores(cpus, c.Profile.CoreCount), err
}

// pinLoadGenerator permanently restricts the calling process to the generator's CPUs, if any.
func (a coreAssignment) pinLoadGenerator() error {
	if len(a.generatorCPUs) == 0 {
		return nil
	}
	return pinCurrentProcess(a.generatorCPUs)
}

// ReserveCores returns the CPUs that a local cluster of coreCount cores would get, and permanently
// restricts the calling process to the others.
func ReserveCores(coreCount int) (clusterCPUs, otherCPUs []int, err error) {
	cpus, err := listUsableCPUs()
	if err != nil {
		return nil, nil, err
	}
	cores := assignCores(cpus, coreCount)
	return cores.clusterCPUs, cores.generatorCPUs, cores.pinLoadGenerator()
}

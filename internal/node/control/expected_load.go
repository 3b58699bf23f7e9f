package control

// The planner expects a partition's searches from sizes, which are known before the first query and do not change with the time of day.
// An organization sends queries in proportion to its size, and each of them searches all its partitions. journal/expected-load.md has the measurements.
const (
	// A search costs as much by itself as searching fixedSearchWeight MiB adds to it.
	fixedSearchWeight = 6 << 10
	// A partition gets copysets of readers ahead of the load, at most maxReaderCopysetCount, until it gives each replica at most maxExpectedLoadRatio
	// times the searches of the mean node. Three replicas with more could not serve it if two were on slow machines. It keeps them down to readerKeepingFactor of that.
	maxReaderCopysetCount                     = 2
	maxExpectedLoadRatio, readerKeepingFactor = 0.9, 0.8
	// A reader's node then has at most maxReaderNodePercent of the searches of that partition's replica.
	maxReaderNodePercent = 140
	// Those readers add at most maxReaderDataPercent to the data of the cluster.
	maxReaderDataPercent = 35
	// A partition is expected to have at most maxLoadShareFactor times its measured share of the cluster's reads.
	maxLoadShareFactor = 2
	// Shares are measured while reads take minTrafficShare of the cores.
	minTrafficShare = 0.01
)

// assignSearchWeights divides the searches of a partition among its expected readers before those exist, so that no other moves for them in between.
func (p *planner) assignSearchWeights() {
	orgWeights, maxSearchWeight := map[uint64]int{}, 0
	for _, group := range p.groups {
		for _, org := range group.splitOrgs {
			orgWeights[org] += group.weight
		}
	}
	for _, group := range p.groups {
		for _, org := range group.splitOrgs {
			group.searchWeight += (orgWeights[org] - group.weight) * (fixedSearchWeight + group.weight) / fixedSearchWeight
		}
		if orgWeight := int(group.largestOrgBytes >> 20); group.isCostlyToSearch() {
			group.searchWeight += orgWeight * orgWeight / fixedSearchWeight
		}
	}
	p.assignExpectedReaders()
	for _, group := range p.groups {
		copysetCount := max(group.neededCopysetCount, min(group.keptCopysetCount, len(group.listReaderIDs())/len(group.NodeIds)))
		group.replicaSearchWeight = group.searchWeight / (1 + copysetCount)
		maxSearchWeight = max(maxSearchWeight, group.replicaSearchWeight)
	}
	// A negligible estimate must not keep data away from the nodes of the busiest partitions.
	for _, group := range p.groups {
		if group.replicaSearchWeight < maxSearchWeight/searchMarginDivisor {
			group.searchWeight, group.replicaSearchWeight = 0, 0
		}
	}
}

// assignExpectedReaders considers only partitions that are costly to search. A smaller one gets a reader within seconds of a surge.
func (p *planner) assignExpectedReaders() {
	var totalWeight, totalLoad int
	for _, group := range p.groups {
		totalWeight, totalLoad = totalWeight+group.weight, totalLoad+group.weight+group.searchWeight
	}
	nodeCount := countStayingNodes(p.next)
	for maxRatio := maxExpectedLoadRatio; ; maxRatio *= 1.05 {
		readerWeight := 0
		for _, group := range p.groups {
			if !group.isCostlyToSearch() {
				continue
			}
			loadShare := float64(group.weight+group.searchWeight) / float64(totalLoad)
			if group.hasLoadShare {
				loadShare = min(loadShare, maxLoadShareFactor*group.loadShare)
			}
			ratio := loadShare * float64(nodeCount) / float64(p.next.ReplicaCount)
			group.neededCopysetCount = min(int(ratio/maxRatio), maxReaderCopysetCount)
			group.keptCopysetCount = min(int(ratio/(maxRatio*readerKeepingFactor)), maxReaderCopysetCount)
			readerWeight += group.neededCopysetCount * group.weight
		}
		if 100*readerWeight <= maxReaderDataPercent*totalWeight {
			return
		}
	}
}

func (o *observation) sumReadLoads() (load float64) {
	for _, group := range o.groups {
		load += max(group.readLoad, 0)
	}
	return load
}

// isAboveShare reports whether reads take over share of the cluster's cores.
func (o *observation) isAboveShare(share float64) bool {
	coreCount := 0.0
	for _, node := range o.nodes {
		coreCount += float64(max(node.coreCount, 1))
	}
	return o.sumReadLoads() > share*coreCount
}

// measureLoadShares leaves the earlier shares while the cluster is idle, so that a night does not bring readers for an organization that nobody searches.
func (o *observation) measureLoadShares() {
	if !o.isAboveShare(minTrafficShare) {
		return
	}
	totalLoad := o.sumReadLoads()
	for id, group := range o.groups {
		if group.readLoad >= 0 {
			group.loadShare, group.hasLoadShare = group.peakReadLoad/totalLoad, true
			o.groups[id] = group
		}
	}
}

package dispatch

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// defaultCoreCount stands for that of a node that has reported none.
	defaultCoreCount = 8
	// A reported load and a loss rate fade with fadeTimeConstant, so that a node that was avoided is tried again.
	fadeTimeConstant = 4 * time.Second
	// reportLifetime outlasts the gaps between the replies of a node that has little traffic.
	reportLifetime = 10 * time.Second
	// An organization uses one further replica for each spreadUtilization of a node's cores that it keeps busy.
	spreadUtilization = 1.0 / 32
	// minRecordedUtilization keeps the many small organizations out of peerLoad.orgs.
	minRecordedUtilization = spreadUtilization / 16
	// runningReadsPerSearch reads in flight count as one search on the node. They spend most of their time elsewhere.
	runningReadsPerSearch = 4

	// A loss rate is a moving mean over a partition's reads. It rises faster than it falls, so it stays high between stalls.
	// A stale reply has more weight, since the next will be stale too.
	winWeight, lossWeight, staleLossWeight = 1.0 / 32, 1.0 / 8, 1.0 / 2
	minLossRate                            = 0.01
)

// peerLoad is what the replies of one node have shown of its work.
type peerLoad struct {
	// runningCount counts reads in flight, with one for each partition. A write mostly waits for other nodes.
	runningCount atomic.Int64

	mutex     sync.Mutex
	load      balance.DecayingValue
	coreCount uint32
	// pagingTime is that of the last report of paging, and pruneTime the last removal of expired orgs.
	pagingTime, pruneTime time.Time
	// orgs has the key Target.AffinityKey.
	orgs map[uint64]orgReport
	// lossRates has the share of each partition's reads that another replica had to answer, as when this one lags.
	lossRates map[keyspace.PartitionID]balance.DecayingValue
}

type orgReport struct {
	utilization float64
	receiveTime time.Time
}

// loadEstimate is a peerLoad for one target. A utilization of 1 means a search for each core.
type loadEstimate struct {
	utilization, orgUtilization, lossRate float64
	isPaging                              bool
}

func (p *peerLoad) estimateLoad(target Target, now time.Time) loadEstimate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	load := p.load.GetValue(fadeTimeConstant, now) + float64(p.runningCount.Load())/runningReadsPerSearch
	estimate := loadEstimate{
		utilization: load / float64(cmp.Or(p.coreCount, defaultCoreCount)), isPaging: now.Sub(p.pagingTime) < reportLifetime,
		lossRate: p.lossRates[target.PartitionID].GetValue(fadeTimeConstant, now),
	}
	if org, found := p.orgs[target.AffinityKey]; found && now.Sub(org.receiveTime) < reportLifetime {
		estimate.orgUtilization = org.utilization
	}
	return estimate
}

// recordReport takes the report in the reply to a read with affinityKey.
func (p *peerLoad) recordReport(report *pb.NodeReport, affinityKey uint64) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.load.SetValue(float64(report.Load), now)
	if p.coreCount = report.CoreCount; report.IsPaging {
		p.pagingTime = now
	}
	if utilization := float64(report.OrgLoad) / float64(cmp.Or(p.coreCount, defaultCoreCount)); utilization < minRecordedUtilization || affinityKey == 0 {
		delete(p.orgs, affinityKey)
	} else {
		p.orgs[affinityKey] = orgReport{utilization, now}
	}
	if now.Sub(p.pruneTime) > reportLifetime {
		p.pruneTime = now
		maps.DeleteFunc(p.orgs, func(_ uint64, org orgReport) bool { return now.Sub(org.receiveTime) >= reportLifetime })
	}
}

// recordLoss records that another replica had to answer a read of the partition id.
func (p *peerLoad) recordLoss(id keyspace.PartitionID, weight float64) {
	p.updateLossRate(id, 1, weight)
}

func (p *peerLoad) recordWin(id keyspace.PartitionID) { p.updateLossRate(id, 0, winWeight) }

func (p *peerLoad) updateLossRate(id keyspace.PartitionID, sample, weight float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate, found := p.lossRates[id]
	if !found && sample == 0 {
		return
	}
	now := time.Now()
	value := (1-weight)*rate.GetValue(fadeTimeConstant, now) + weight*sample
	if rate.SetValue(value, now); value < minLossRate {
		delete(p.lossRates, id)
	} else {
		p.lossRates[id] = rate
	}
}

package dispatch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// minLookupInterval separates the lookups of one group. All its calls share them: a lookup for each
// call would add load in proportion to latency, and keep an overloaded cluster overloaded.
const minLookupInterval = lookupInterval / 2

// leaderLookup asks the replicas of one group, in turn, who leads.
type leaderLookup struct {
	mutex       sync.Mutex
	startTime   time.Time
	lookupCount int
	// done is closed when the newest lookup has ended.
	done chan struct{}
	// reports holds each replica's last answer to a lookup.
	reports map[clustermap.NodeID]leaderReport
	// follower last named another node as the leader, and silentNode last failed a lookup.
	follower   clustermap.Node
	silentNode clustermap.NodeID
	leaderless leaderlessPeriod
}

type leaderReport struct {
	leader      clustermap.NodeID
	receiveTime time.Time
}

func (d *Dispatcher) getLookup(id keyspace.PartitionID) *leaderLookup {
	known, found := d.lookups.Load(id)
	if !found {
		known, _ = d.lookups.LoadOrStore(id, &leaderLookup{reports: map[clustermap.NodeID]leaderReport{}})
	}
	return known.(*leaderLookup)
}

// startLookup starts a lookup unless a recent one exists. Once done is closed, its result is in d.leaders.
func (d *Dispatcher) startLookup(id keyspace.PartitionID, replicas []clustermap.Node) (done <-chan struct{}) {
	l := d.getLookup(id)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.startTime) >= minLookupInterval {
		l.startTime, l.done = time.Now(), make(chan struct{})
		l.lookupCount++
		go d.runLookup(id, l, replicas[l.lookupCount%len(replicas)], l.done)
	}
	return l.done
}

func (d *Dispatcher) runLookup(id keyspace.PartitionID, l *leaderLookup, source clustermap.Node, done chan<- struct{}) {
	defer close(done)
	response, err := d.describeNode(d.ctx, source, &pb.DescribeNodeRequest{GroupIds: []uint32{uint32(id)}})
	l.mutex.Lock()
	if err != nil {
		l.silentNode = source.ID
	} else if l.silentNode == source.ID {
		l.silentNode = 0
	}
	l.mutex.Unlock()
	if err != nil && d.ctx.Err() == nil {
		d.suspectNode(source)
	}
	l.recordResult(slices.ContainsFunc(response.GetGroups(), func(group *pb.GroupInfo) bool { return group.LeaderNodeId != 0 }))
	for _, group := range response.GetGroups() {
		leader := clustermap.NodeID(group.LeaderNodeId)
		d.recordReport(id, source, leader)
		l.mutex.Lock()
		l.reports[source.ID] = leaderReport{leader, time.Now()}
		l.mutex.Unlock()
	}
}

// isConfirmed reports whether the first hop of path has said within confirmationTimeout that path.node leads.
func (l *leaderLookup) isConfirmed(path callPath) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := l.reports[cmp.Or(path.proxy.ID, path.node.ID)]
	return report.leader == path.node.ID && time.Since(report.receiveTime) <= confirmationTimeout
}

// recordReport records that source named leader, which may be 0.
func (d *Dispatcher) recordReport(id keyspace.PartitionID, source clustermap.Node, leader clustermap.NodeID) {
	if d.recordLeader(id, leader); leader != 0 && leader != source.ID {
		l := d.getLookup(id)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.follower = source
	}
}

func (l *leaderLookup) getSources() (follower clustermap.Node, silentNode clustermap.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.follower, l.silentNode
}

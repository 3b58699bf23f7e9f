package dispatch

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
)

const (
	simulatedRouterCount = 100
	// Of a simulated node's cores, searchCoreCount are left for the searches in its slots.
	simulatedCoreCount, searchCoreCount, simulatedSlotCount = 8, 4, 10
	simulatedLinkDelay                                      = 500 * time.Microsecond
	longQueryFactor                                         = 25
	simulatedMaxSlotWait                                    = 500 * time.Millisecond
)

// stallSchedule has the remaining stall of a machine for each millisecond, and repeats.
type stallSchedule []time.Duration

// newStallSchedule returns stalls with a median of 5 ms and a long tail, which take stallShare of the time.
func newStallSchedule(random *rand.Rand, stallShare float64) (schedule stallSchedule) {
	for len(schedule) < 30_000 {
		stallLength := int(math.Ceil(5 * math.Exp(min(random.NormFloat64(), 3))))
		schedule = append(schedule, make(stallSchedule, int(random.ExpFloat64()*9*(1-stallShare)/max(stallShare, 1e-4)))...)
		for ; stallLength > 0; stallLength-- {
			schedule = append(schedule, time.Duration(stallLength)*time.Millisecond)
		}
	}
	return schedule
}

// addStall extends delay until the machine runs.
func (s stallSchedule) addStall(delay time.Duration) time.Duration {
	return delay + s[time.Now().Add(delay).UnixMilli()%int64(len(s))]
}

// simulatedNode has a queue of searches, on a machine that loses stolenShare of its time.
type simulatedNode struct {
	pb.UnimplementedNodeServer
	id           uint64
	stolenShare  float64
	stalls       stallSchedule
	slots, cores chan struct{}
	// lag is the time that each search waits for the log, and slowdown multiplies its run time.
	lag, slowdown         atomic.Int64
	callCount, probeCount atomic.Int64
	runTime               atomic.Int64

	mutex sync.Mutex
	meter balance.LoadMeter
}

func (n *simulatedNode) DescribeNode(context.Context, *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	n.probeCount.Add(1)
	time.Sleep(n.stalls.addStall(simulatedLinkDelay) + simulatedLinkDelay)
	return &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: n.id}}, nil
}

func (n *simulatedNode) updateMeter(update func(time.Time)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(time.Now())
}

// runSearch stands for the query server. Like that, it does not interrupt a running search.
func (n *simulatedNode) runSearch(ctx context.Context, org string, barrierTime, cpuTime time.Duration) (*pb.NodeReport, error) {
	startTime := time.Now()
	if err := ctxtime.Sleep(ctx, barrierTime+time.Duration(n.lag.Load())); err != nil {
		return nil, err
	}
	n.updateMeter(func(time.Time) { n.meter.CountSearches(1) })
	defer n.updateMeter(func(time.Time) { n.meter.CountSearches(-1) })
	select {
	case n.slots <- struct{}{}:
	case <-time.After(simulatedMaxSlotWait):
		return nil, apierror.New(apierror.Overloaded, "no slot")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	slotTime := time.Now()
	n.cores <- struct{}{}
	time.Sleep(time.Duration(float64(cpuTime) * float64(max(1, n.slowdown.Load())) / (1 - n.stolenShare)))
	<-n.cores
	<-n.slots
	runTime := time.Since(slotTime)
	n.runTime.Add(int64(runTime))
	report := &pb.NodeReport{CoreCount: simulatedCoreCount, Timings: &pb.CallTimings{Duration: int64(time.Since(startTime))}}
	n.updateMeter(func(now time.Time) {
		n.meter.RecordRunTime(org, runTime, now)
		report.Load, report.OrgLoad = float32(n.meter.GetLoad(now)), float32(n.meter.GetOrgLoad(org, now))
	})
	return report, nil
}

// simulatedOrg gets queriesPerSecond from all routers together. Each takes a mean of cpuTime in each partition.
type simulatedOrg struct {
	partitionIDs     []keyspace.PartitionID
	queriesPerSecond float64
	cpuTime          time.Duration
}

// simulatedCluster runs real Dispatchers against simulated nodes. The nodes 3k+1 to 3k+3 are the copyset k.
type simulatedCluster struct {
	t           *testing.T
	random      *rand.Rand
	nodes       []*simulatedNode
	connections map[grpc.ClientConnInterface]*simulatedNode
	encodedMap  *pb.ClusterMap
	clusterMap  atomic.Pointer[clustermap.Map]
	routers     []*Dispatcher
	classes     [simulatedRouterCount][4]balance.Class
	orgs        []simulatedOrg
	running     sync.WaitGroup
	// longQueryShare of the queries take longQueryFactor times as long, and lateMessageShare of the messages meet a stall of one core.
	longQueryShare, lateMessageShare float64

	mutex        sync.Mutex
	endedQueries []simulatedQuery
}

// startSimulatedCluster starts a node for each of stolenShares. Router i shares the machine of node i, wrapping around.
func startSimulatedCluster(t *testing.T, seed uint64, stolenShares []float64) *simulatedCluster {
	c := &simulatedCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), connections: map[grpc.ClientConnInterface]*simulatedNode{},
		encodedMap: &pb.ClusterMap{Control: &pb.Placement{NodeIds: []uint64{1, 2, 3}}},
	}
	network := transporttest.NewNetwork(t)
	for index, stolenShare := range stolenShares {
		node := &simulatedNode{
			id: uint64(index + 1), stolenShare: stolenShare, stalls: newStallSchedule(c.random, stolenShare),
			slots: make(chan struct{}, simulatedSlotCount), cores: make(chan struct{}, searchCoreCount),
		}
		address := network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, node) })
		c.nodes, c.encodedMap.Nodes = append(c.nodes, node), append(c.encodedMap.Nodes, &pb.NodeInfo{Id: node.id, Address: address})
	}
	c.addPartition(0)
	c.publishMap()
	pool := network.NewPool()
	for _, node := range c.clusterMap.Load().Nodes {
		connection, err := pool.DialMultiplexed(node.GetTarget(), transport.InteractiveTraffic)
		require.NoError(t, err)
		c.connections[connection] = c.nodes[node.ID-1]
	}
	for range simulatedRouterCount {
		c.routers = append(c.routers, New(pool, c.clusterMap.Load))
		t.Cleanup(c.routers[len(c.routers)-1].Close)
	}
	t.Cleanup(func() {
		c.running.Wait()
		time.Sleep(CallTimeout) // Canceled attempts and probes end.
	})
	return c
}

func (c *simulatedCluster) addPartition(copysetIndex int) keyspace.PartitionID {
	index, firstID := uint64(len(c.encodedMap.Partitions)), uint64(3*copysetIndex+1)
	if index > 0 {
		c.encodedMap.Partitions[index-1].Range.Last = keyspace.Key{OrgHash: index - 1, DocumentHash: math.MaxUint64}.Encode()
	}
	c.encodedMap.Partitions = append(c.encodedMap.Partitions, &pb.PartitionInfo{
		Id: uint32(index + 1), Range: keyspace.Range{First: keyspace.Key{OrgHash: index}, Last: keyspace.FullRange.Last}.Encode(),
		Placement: &pb.Placement{NodeIds: []uint64{firstID, firstID + 1, firstID + 2}},
	})
	return keyspace.PartitionID(index + 1)
}

func (c *simulatedCluster) addReader(id keyspace.PartitionID, node *simulatedNode) {
	placement := c.encodedMap.Partitions[id-1].Placement
	placement.ReaderNodeIds = append(placement.ReaderNodeIds, node.id)
}

func (c *simulatedCluster) publishMap() {
	decoded, err := clustermap.Decode(c.encodedMap.CloneVT())
	require.NoError(c.t, err)
	c.clusterMap.Store(decoded)
}

// simulatedQuery is the outcome of one query. nodeID answered for its first partition.
type simulatedQuery struct {
	orgIndex int
	latency  time.Duration
	nodeID   clustermap.NodeID
	err      error
}

// drawLinkDelay returns the time of one message. At a lateMessageShare of 0.03, a round trip has a p99 of about 155 ms.
func (c *simulatedCluster) drawLinkDelay() time.Duration {
	if c.lateMessageShare > 0 && rand.Float64() < c.lateMessageShare {
		return time.Duration((20 + 70*rand.ExpFloat64()) * float64(time.Millisecond))
	}
	return simulatedLinkDelay
}

func (c *simulatedCluster) runQuery(routerIndex, orgIndex int, costFactor float64, isLong bool) simulatedQuery {
	org, name, routerStalls := c.orgs[orgIndex], strconv.Itoa(orgIndex), c.nodes[routerIndex%len(c.nodes)].stalls
	read := Read[bool]{Class: &c.classes[routerIndex][min(len(org.partitionIDs)-1, 1)]}
	if isLong {
		read.Class, costFactor = &c.classes[routerIndex][2+min(len(org.partitionIDs)-1, 1)], longQueryFactor*math.Sqrt(costFactor)
	}
	for _, id := range org.partitionIDs {
		read.Targets = append(read.Targets, Target{PartitionID: id, AffinityKey: keyspace.HashName(name)})
	}
	startTime := time.Now()
	time.Sleep(routerStalls.addStall(0))
	_, err := CallReplicas(c.t.Context(), c.routers[routerIndex], read, func(ctx context.Context, attempt Attempt) (Batch[bool], error) {
		node, barrierTime := c.connections[attempt.Connection], time.Hour
		node.callCount.Add(1)
		time.Sleep(node.stalls.addStall(c.drawLinkDelay()))
		for _, voter := range c.clusterMap.Load().GetGroup(org.partitionIDs[attempt.Indexes[0]]).Replicas {
			if uint64(voter.ID) != node.id {
				barrierTime = min(barrierTime, node.stalls.addStall(c.nodes[voter.ID-1].stalls.addStall(simulatedLinkDelay)+simulatedLinkDelay))
			}
		}
		report, err := node.runSearch(ctx, name, barrierTime, time.Duration(costFactor*float64(len(attempt.Indexes))*float64(org.cpuTime)))
		time.Sleep(routerStalls.addStall(node.stalls.addStall(0) + c.drawLinkDelay()))
		return Batch[bool]{Replies: make([]bool, len(attempt.Indexes)), Node: report}, err
	})
	return simulatedQuery{orgIndex, time.Since(startTime), read.Targets[0].NodeID, err}
}

// runTraffic sends the queries of all organizations at random times for duration, and resets the nodes' counters first. It returns
// the queries that have ended meanwhile, by ascending latency.
func (c *simulatedCluster) runTraffic(duration time.Duration) (queries []simulatedQuery) {
	for _, node := range c.nodes {
		node.runTime.Store(0)
		node.callCount.Store(0)
		node.probeCount.Store(0)
	}
	totalRate, cumulativeRates := 0.0, make([]float64, len(c.orgs))
	for index, org := range c.orgs {
		totalRate += org.queriesPerSecond
		cumulativeRates[index] = totalRate
	}
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		time.Sleep(time.Duration(c.random.ExpFloat64() / totalRate * float64(time.Second)))
		orgIndex, _ := slices.BinarySearch(cumulativeRates, c.random.Float64()*totalRate)
		routerIndex, costFactor := c.random.IntN(simulatedRouterCount), math.Exp(c.random.NormFloat64()-0.5)
		isLong := c.longQueryShare > 0 && c.random.Float64() < c.longQueryShare
		c.running.Go(func() {
			query := c.runQuery(routerIndex, orgIndex, costFactor, isLong)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.endedQueries = append(c.endedQueries, query)
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queries, c.endedQueries = c.endedQueries, nil
	slices.SortFunc(queries, func(left, right simulatedQuery) int { return cmp.Compare(left.latency, right.latency) })
	return queries
}

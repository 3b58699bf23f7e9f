package changelog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

const (
	testTickInterval              = 5 * time.Millisecond
	heartbeatTicks, electionTicks = 2, 16
	// testTimeout only ends a test that hangs.
	testTimeout = 60 * time.Second
	// observationPeriod is how long a test checks that something does not happen: several elections.
	observationPeriod = 10 * electionTicks * testTickInterval
)

var testTiming = timing.New(testTickInterval, heartbeatTicks, electionTicks)

// testCluster runs hosts in one process. Nodes keep their index and address across restarts and disks.
type testCluster struct {
	t             testing.TB
	random        *rand.Rand
	network       *testNetwork
	markDirectory string
	groupIDs      []GroupID
	nodes         []*testNode
	configure     func(*Config)
	lastValue     atomic.Uint64
	// proposalTimeout ends one attempt of proposeValue. The default is observationPeriod.
	proposalTimeout time.Duration
	// reopensFencedNodes makes waitUntil restart a node after ErrFenced, as package node does.
	reopensFencedNodes atomic.Bool

	// mutex protects the id of each node.
	mutex sync.Mutex

	placement        []NodeID
	placementVersion uint64
}

type testNode struct {
	id      NodeID
	address string
	disk    *vfs.MemFS
	// markDirectory, if set, puts the node on another machine.
	markDirectory string
	process       atomic.Pointer[testProcess]
}

// testProcess is one run of a node.
type testProcess struct {
	host   *Host
	server *grpc.Server
	// onDiskOperation, if set, runs before each filesystem operation and may fail it.
	onDiskOperation atomic.Pointer[errorfs.InjectorFunc]
	// isFailureExpected keeps a fatal error from failing the test.
	isFailureExpected atomic.Bool
	failures          chan error
}

// startCluster starts nodeCount nodes, and bootstraps groupCount groups on the first replicaCount.
func startCluster(t testing.TB, seed uint64, nodeCount, replicaCount, groupCount int, configure func(*Config)) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), network: newTestNetwork(seed), markDirectory: t.TempDir(), configure: configure}
	for i := range nodeCount {
		c.nodes = append(c.nodes, &testNode{id: NewNodeID(), address: fmt.Sprint("node-", i), disk: vfs.NewCrashableMem()})
	}
	t.Cleanup(func() {
		for i := range c.nodes {
			c.stopNode(i)
		}
		c.requireNoError(c.network.closeConnections())
	})
	groups := map[GroupID][]NodeID{}
	for groupID := range GroupID(groupCount) {
		c.groupIDs = append(c.groupIDs, groupID+1)
		for _, node := range c.nodes[:replicaCount] {
			groups[groupID+1] = append(groups[groupID+1], node.id)
		}
	}
	for i := range c.nodes {
		c.startNode(i)
		c.requireNoError(c.getHost(i).Bootstrap(groups))
	}
	return c
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) resolveAddress(nodeID NodeID) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if node.id == nodeID {
			return node.address, true
		}
	}
	return "", false
}

func (c *testCluster) tryStartNode(nodeIndex int) (err error) {
	node, process := c.nodes[nodeIndex], &testProcess{failures: make(chan error, 1)}
	filesystem := errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := process.onDiskOperation.Load(); inject != nil {
			return (*inject)(operation)
		}
		return nil
	}))
	config := Config{
		NodeID: node.id, FS: filesystem, Directory: "/log", MarkDirectory: cmp.Or(node.markDirectory, c.markDirectory), Address: node.address,
		ResolveAddress: c.resolveAddress, Logger: slog.New(slog.DiscardHandler),
		Dial: func(_ NodeID, address string) (grpc.ClientConnInterface, error) {
			return c.network.dialAddress(link{node.address, address})
		},
		DialLink: func(ctx context.Context, address string, handle transport.FrameHandler) Link {
			return c.network.dialLink(ctx, link{node.address, address}, handle)
		},
		Timing: testTiming, SegmentBytes: 16 << 10, SegmentCount: 4,
		OpenStateMachine: func(groupID GroupID) (StateMachine, error) { return openTestMachine(filesystem, groupID) },
		OnFatalError: func(err error) {
			if process.failures <- err; !process.isFailureExpected.Load() && (!c.reopensFencedNodes.Load() || !errors.Is(err, ErrFenced)) {
				c.t.Errorf("node %d failed: %v", nodeIndex, err)
			}
		},
	}
	if c.configure != nil {
		c.configure(&config)
	}
	if process.host, err = Open(config); err != nil {
		return err
	}
	process.server = grpc.NewServer(grpc.MaxRecvMsgSize(maxTestMessageBytes), grpc.WaitForHandlers(true))
	process.host.RegisterService(process.server)
	listener := c.network.createListener(node.address, process.host)
	go func() { _ = process.server.Serve(listener) }() // It returns once the server is stopped.
	node.process.Store(process)
	return nil
}

func (c *testCluster) startNode(nodeIndexes ...int) {
	c.t.Helper()
	for _, nodeIndex := range nodeIndexes {
		c.requireNoError(c.tryStartNode(nodeIndex))
	}
}

// stopNode ends processes. Their disks keep unsynced writes, and their marks remain.
func (c *testCluster) stopNode(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		if process := c.nodes[nodeIndex].process.Swap(nil); process != nil {
			process.server.Stop()
			c.requireNoError(process.host.Close())
		}
	}
}

// cutPower fails all disk operations of the nodes from a random one on, and then drops a random part
// of their unsynced writes.
func (c *testCluster) cutPower(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		process := c.nodes[nodeIndex].process.Load()
		var remainingCount atomic.Int64
		remainingCount.Store(c.random.Int64N(30))
		process.isFailureExpected.Store(true)
		process.onDiskOperation.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileClose && remainingCount.Add(-1) < 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
	}
	time.Sleep(2 * testTickInterval)
	c.stopNode(nodeIndexes...)
	for _, nodeIndex := range nodeIndexes {
		node := c.nodes[nodeIndex]
		node.disk = node.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(101), RNG: c.random})
		c.requireNoError(RemoveMark(c.markDirectory, node.id))
	}
}

// copyDisk returns the synced contents of a node's disk.
func (c *testCluster) copyDisk(nodeIndex int) *vfs.MemFS {
	return c.nodes[nodeIndex].disk.CrashClone(vfs.CrashCloneCfg{})
}

// eraseDisk gives a stopped node an empty disk, and so a new NodeID.
func (c *testCluster) eraseDisk(nodeIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[nodeIndex].id, c.nodes[nodeIndex].disk = NewNodeID(), vfs.NewCrashableMem()
}

func (c *testCluster) setIsolated(nodeIndex int, isIsolated bool) {
	for _, other := range c.nodes {
		c.network.setLinkCut(c.nodes[nodeIndex].address, other.address, isIsolated)
		c.network.setLinkCut(other.address, c.nodes[nodeIndex].address, isIsolated)
	}
}

func (c *testCluster) getHost(nodeIndex int) *Host { return c.nodes[nodeIndex].process.Load().host }

// findReplica returns nil if the node is down or has no such replica.
func (c *testCluster) findReplica(nodeIndex int, groupID GroupID) (*Group, *testMachine) {
	if process := c.nodes[nodeIndex].process.Load(); process != nil {
		if group := process.host.GetGroup(groupID); group != nil {
			return group, group.stateMachine.(*testMachine)
		}
	}
	return nil, nil
}

func (c *testCluster) getStatus(nodeIndex int, groupID GroupID) GroupStatus {
	if group, _ := c.findReplica(nodeIndex, groupID); group != nil {
		return group.GetStatus()
	}
	return GroupStatus{}
}

func (c *testCluster) collectNodeIDs(nodeIndexes ...int) (nodes []NodeID) {
	for _, nodeIndex := range nodeIndexes {
		nodes = append(nodes, c.nodes[nodeIndex].id)
	}
	return nodes
}

// setPlacement makes waitUntil keep announcing a placement to all replicas, as the cluster map does.
func (c *testCluster) setPlacement(nodeIndexes ...int) {
	c.placement = c.collectNodeIDs(nodeIndexes...)
	c.placementVersion++
	c.announcePlacement()
}

func (c *testCluster) announcePlacement() {
	for _, node := range c.nodes {
		if process := node.process.Load(); process != nil {
			for _, group := range process.host.GetGroups() {
				group.SetPlacement(c.placementVersion, c.placement)
			}
		}
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(testTickInterval) {
		for i, node := range c.nodes {
			if process := node.process.Load(); c.reopensFencedNodes.Load() && process != nil && len(process.failures) > 0 && !process.isFailureExpected.Load() {
				c.stopNode(i)
				c.startNode(i)
			}
		}
		if c.announcePlacement(); c.t.Failed() || time.Now().After(deadline) {
			for i, node := range c.nodes {
				for _, groupID := range c.groupIDs {
					c.t.Logf("node %d (%d): %+v", i, node.id, c.getStatus(i, groupID))
				}
			}
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitUntilPlaced returns once exactly the given nodes hold each group, as proven voters.
func (c *testCluster) waitUntilPlaced(nodeIndexes ...int) {
	c.t.Helper()
	expected := slices.Sorted(slices.Values(c.collectNodeIDs(nodeIndexes...)))
	for _, groupID := range c.groupIDs {
		c.waitUntil("the placement is reached", func() bool {
			for i := range c.nodes {
				group, _ := c.findReplica(i, groupID)
				if (group != nil) != slices.Contains(nodeIndexes, i) {
					return false
				} else if group == nil {
					continue
				}
				isPlaced := false
				group.update(func() { isPlaced = len(raftgroup.ListMembers(group.state.Membership)) == len(expected) })
				if status := group.GetStatus(); !isPlaced || status.Unproven || !slices.Equal(slices.Sorted(slices.Values(status.Voters)), expected) {
					return false
				}
			}
			return true
		})
	}
}

func (c *testCluster) waitForLeader(groupID GroupID) (leaderIndex int) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool {
		for leaderIndex = range c.nodes {
			if c.getStatus(leaderIndex, groupID).IsLeader {
				return true
			}
		}
		return false
	})
	return leaderIndex
}

func encodeValue(value uint64, size int) []byte {
	data := make([]byte, max(size, 8))
	binary.LittleEndian.PutUint64(data, value)
	return data
}

// proposeValue makes one attempt to append a new value, and returns the length of the list after it.
func (c *testCluster) proposeValue(nodeIndex int, groupID GroupID, size int) (value uint64, length int, err error) {
	value = c.lastValue.Add(1)
	group, _ := c.findReplica(nodeIndex, groupID)
	if group == nil {
		return value, 0, apierror.New(apierror.NotLeader, "no replica")
	}
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.proposalTimeout, observationPeriod))
	defer cancel()
	result, err := group.Propose(ctx, encodeValue(value, size), ClassEdit)
	length, _ = result.(int)
	return value, length, err
}

// appendValues retries until count values are acknowledged, and returns them.
func (c *testCluster) appendValues(groupID GroupID, count, size int) (values []uint64) {
	c.t.Helper()
	c.waitUntil("the values are acknowledged", func() bool {
		for nodeIndex := 0; nodeIndex < len(c.nodes) && len(values) < count; {
			if value, _, err := c.proposeValue(nodeIndex, groupID, size); err == nil {
				values = append(values, value)
			} else {
				nodeIndex++
			}
		}
		return len(values) == count
	})
	return values
}

// readValues makes one attempt to read a replica behind its barrier. Like package replica, it then confirms the state that it has seen.
func (c *testCluster) readValues(nodeIndex int, groupID GroupID) (values []uint64, isServed bool) {
	group, machine := c.findReplica(nodeIndex, groupID)
	ctx, cancel := context.WithTimeout(context.Background(), observationPeriod)
	defer cancel()
	if group == nil || group.WaitForReadBarrier(ctx) != nil {
		return nil, false
	}
	// The list of a replica that is being restored or destroyed is not a prefix of the log.
	group.applier.applyMutex.Lock()
	values, appliedIndex, isRunning := machine.getValues(), group.GetStatus().AppliedIndex, group.context.Err() == nil
	group.applier.applyMutex.Unlock()
	return values, isRunning && group.ConfirmState(ctx, appliedIndex) == nil
}

// requireValues checks that the first read that each node serves contains expected.
func (c *testCluster) requireValues(groupID GroupID, expected []uint64, nodeIndexes ...int) (values []uint64) {
	c.t.Helper()
	for _, nodeIndex := range nodeIndexes {
		c.waitUntil("a read is served", func() (isServed bool) {
			values, isServed = c.readValues(nodeIndex, groupID)
			return isServed
		})
		if missing := raftgroup.SubtractMembers(expected, values...); len(missing) > 0 {
			c.t.Fatalf("node %d lacks %d acknowledged values of group %d", nodeIndex, len(missing), groupID)
		}
	}
	return values
}

// requireNoService checks that the nodes neither serve reads nor acknowledge writes.
func (c *testCluster) requireNoService(groupID GroupID, nodeIndexes ...int) {
	c.t.Helper()
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); time.Sleep(testTickInterval) {
		for _, nodeIndex := range nodeIndexes {
			_, isServed := c.readValues(nodeIndex, groupID)
			if _, _, err := c.proposeValue(nodeIndex, groupID, 0); isServed || err == nil {
				c.t.Fatalf("node %d is in service: %+v", nodeIndex, c.getStatus(nodeIndex, groupID))
			}
		}
	}
}

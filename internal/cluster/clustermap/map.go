// Package clustermap describes which nodes hold which partitions, and distributes that description.
package clustermap

import (
	"fmt"
	"slices"
	"sort"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// NodeID identifies one data directory. It has the same value as changelog.NodeID.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%010x", uint64(id)) }

// ControlGroupID addresses the control group wherever a partition's Raft group can be addressed.
const ControlGroupID keyspace.PartitionID = 0

// Node is a member of the cluster.
type Node struct {
	ID      NodeID
	Address string
}

// GetTarget returns the target of connections that only this node may answer.
func (n Node) GetTarget() transport.Target {
	return transport.Target{Address: n.Address, NodeID: uint64(n.ID)}
}

// Partition is a key range and the nodes that are to hold its replicas.
type Partition struct {
	ID       keyspace.PartitionID
	Range    keyspace.Range
	Replicas []Node
	// Readers serve reads like Replicas, but do not vote.
	Readers []Node
	// MoveTargets are new replicas that receive no requests yet.
	MoveTargets []Node
	// PlacementVersion is the version of the map in which any of these nodes last changed.
	PlacementVersion uint64
}

// HasReplica reports whether the node is among p.Replicas.
func (p *Partition) HasReplica(id NodeID) bool {
	return slices.ContainsFunc(p.Replicas, func(node Node) bool { return node.ID == id })
}

// GetServingNodes returns Replicas followed by Readers. The result must not be modified.
func (p *Partition) GetServingNodes() []Node { return append(slices.Clip(p.Replicas), p.Readers...) }

// GetLearners returns Readers followed by MoveTargets. The result must not be modified.
func (p *Partition) GetLearners() []Node { return append(slices.Clip(p.Readers), p.MoveTargets...) }

// Map is one committed version of the cluster's state. It is immutable, with all that it refers to.
type Map struct {
	Version uint64
	Nodes   []Node
	// Partitions are in key order. With the gaps, they cover the key space exactly once.
	Partitions []*Partition
	// Control is the control group, which has no range.
	Control *Partition
	// Configuration may be older or newer than that of any partition, which has the authority.
	Configuration *pb.Configuration
	// Encoded is the wire form, with the fields that only the controller uses.
	Encoded *pb.ClusterMap

	nodesByID  map[NodeID]Node
	groupsByID map[keyspace.PartitionID]*Partition
	gaps       []keyspace.Range
}

// Decode validates and indexes encoded, which must not be modified afterward.
func Decode(encoded *pb.ClusterMap) (*Map, error) {
	m := &Map{
		Version: encoded.GetVersion(), Configuration: encoded.GetConfiguration(), Encoded: encoded,
		nodesByID: make(map[NodeID]Node, len(encoded.GetNodes())), groupsByID: make(map[keyspace.PartitionID]*Partition, len(encoded.GetPartitions())+1),
	}
	for _, info := range encoded.GetNodes() {
		node := Node{NodeID(info.Id), info.Address}
		m.Nodes = append(m.Nodes, node)
		m.nodesByID[node.ID] = node
	}
	var err error
	if m.Control, err = m.addGroup(ControlGroupID, encoded.GetControl()); err != nil {
		return nil, err
	}
	for _, info := range encoded.Partitions {
		partition, err := m.addGroup(keyspace.PartitionID(info.Id), info.Placement)
		if err != nil {
			return nil, err
		}
		partition.Range = keyspace.DecodeRange(info.Range)
		m.Partitions = append(m.Partitions, partition)
	}
	var isCovered bool
	if m.gaps, isCovered = findGaps(m.Partitions); !isCovered || len(m.gaps) > len(encoded.RemovedPartitionIds) {
		return nil, fmt.Errorf("cluster map version %d: %d partitions do not cover the key space exactly once", m.Version, len(m.Partitions))
	}
	return m, nil
}

// decodeNext is Decode for a later version of m. If only the plain fields differ, as after a change of
// the route, the result shares the indexes of m. ApplyDelta keeps the addresses of unchanged elements.
func (m *Map) decodeNext(encoded *pb.ClusterMap) (*Map, error) {
	if m == nil || encoded.GetControl() != m.Encoded.Control || !slices.Equal(encoded.Nodes, m.Encoded.Nodes) || !slices.Equal(encoded.Partitions, m.Encoded.Partitions) {
		return Decode(encoded)
	}
	next := *m
	next.Version, next.Configuration, next.Encoded = encoded.Version, encoded.Configuration, encoded
	return &next, nil
}

func (m *Map) addGroup(id keyspace.PartitionID, placement *pb.Placement) (*Partition, error) {
	if len(placement.GetNodeIds()) == 0 || m.groupsByID[id] != nil {
		return nil, fmt.Errorf("cluster map version %d: group %d is repeated or has no replica", m.Version, id)
	}
	nodeIDs := ListPlacedNodes(placement)
	nodes := make([]Node, len(nodeIDs))
	for i, nodeID := range nodeIDs {
		var found bool
		if nodes[i], found = m.FindNode(NodeID(nodeID)); !found || slices.Contains(nodeIDs[:i], nodeID) {
			return nil, fmt.Errorf("cluster map version %d: group %d names the unknown or repeated node %s", m.Version, id, NodeID(nodeID))
		}
	}
	voterCount, servingCount := len(placement.NodeIds), len(placement.NodeIds)+len(placement.ReaderNodeIds)
	group := &Partition{ID: id, PlacementVersion: placement.Version, Replicas: slices.Clip(nodes[:voterCount]), Readers: slices.Clip(nodes[voterCount:servingCount])}
	if len(placement.Moves) > 0 {
		group.MoveTargets = nodes[servingCount:]
	}
	m.groupsByID[id] = group
	return group, nil
}

// ListPlacedNodes returns the voters, the readers and the targets of the moves, in that order. The result
// must not be modified.
func ListPlacedNodes(placement *pb.Placement) []uint64 {
	nodeIDs := append(slices.Clip(placement.NodeIds), placement.ReaderNodeIds...)
	for _, move := range placement.Moves {
		nodeIDs = append(nodeIDs, move.TargetNodeId)
	}
	return nodeIDs
}

// FindNode returns the member with this ID.
func (m *Map) FindNode(id NodeID) (Node, bool) {
	node, found := m.nodesByID[id]
	return node, found
}

// IsReplaced reports whether another identity has taken over the address of this one, which is not retired yet.
func (m *Map) IsReplaced(id NodeID) bool {
	return slices.ContainsFunc(m.Encoded.ReplacedNodes, func(node *pb.NodeInfo) bool { return NodeID(node.Id) == id })
}

// IsRetired reports whether the identity can never be a member again.
func (m *Map) IsRetired(id NodeID) bool { return slices.Contains(m.Encoded.RetiredNodeIds, uint64(id)) }

// IsDrained reports whether the identity was retired at the operator's request.
func (m *Map) IsDrained(id NodeID) bool {
	return slices.ContainsFunc(m.Encoded.DrainedNodes, func(node *pb.NodeInfo) bool { return NodeID(node.Id) == id })
}

// GetGroup returns the partition with this ID, the control group for ControlGroupID, or nil.
func (m *Map) GetGroup(id keyspace.PartitionID) *Partition { return m.groupsByID[id] }

// GetGroups returns the control group and then all partitions.
func (m *Map) GetGroups() []*Partition { return append([]*Partition{m.Control}, m.Partitions...) }

// FindPartition returns the partition that holds key, or the next one if key is in a gap.
func (m *Map) FindPartition(key keyspace.Key) *Partition { return m.Partitions[m.findIndex(key)] }

// FindPartitions returns the partitions that overlap keys, in key order.
func (m *Map) FindPartitions(keys keyspace.Range) []*Partition {
	return slices.Clip(m.Partitions[m.findIndex(keys.First) : m.findIndex(keys.Last)+1])
}

func (m *Map) findIndex(key keyspace.Key) int {
	return sort.Search(len(m.Partitions), func(i int) bool { return key.Compare(m.Partitions[i].Range.Last) <= 0 })
}

// ListAddresses returns the address of each member of m.
func ListAddresses(m *pb.ClusterMap) []string {
	addresses := make([]string, len(m.Nodes))
	for i, node := range m.Nodes {
		addresses[i] = node.Address
	}
	return addresses
}

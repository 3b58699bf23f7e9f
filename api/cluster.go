package api

// Node is one data node.
type Node struct {
	ID           string `json:"id"`
	Address      string `json:"address"`
	Healthy      bool   `json:"healthy"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	Zone         string `json:"zone,omitempty"`
	Draining     bool   `json:"draining,omitempty"`
}

// Replica is one node's copy of a partition.
type Replica struct {
	Address string `json:"address"`
	// Healthy means that the replica is reachable and can answer.
	Healthy bool   `json:"healthy"`
	NodeID  string `json:"node_id"`
	// State is "leader", "follower", "leaderless", "learner", "reconfiguring", "lagging", "indexing",
	// "disconnected", "diverged", "inconsistent", "unproven", "missing" or "unreachable".
	State        string `json:"state"`
	AppliedIndex uint64 `json:"applied_index"`
	// AwaitedNodes are the voters that an unproven replica waits for.
	AwaitedNodes []string `json:"awaited_nodes,omitempty"`
	// AuditFailure is what the last periodic audit of an inconsistent replica has found.
	AuditFailure string `json:"audit_failure,omitempty"`
}

// Partition is one range of the key space.
type Partition struct {
	ID uint32 `json:"id"`
	// Leader is the address of the leader, or empty.
	Leader   string    `json:"leader"`
	Replicas []Replica `json:"replicas"`
	// Readers are the addresses of the read-only replicas of a hot partition. One that is diverged or inconsistent is in Replicas instead.
	Readers []string `json:"readers,omitempty"`
	// MoveTargets are the addresses of the replicas that are being created, and MoveTarget is the first of them.
	MoveTargets []string `json:"move_targets,omitempty"`
	MoveTarget  string   `json:"move_target,omitempty"`
	// Range is the first and the last key. The control group has none.
	Range string `json:"range,omitempty"`
	// Healthy means that there is a leader, and that the group has all its replicas and each is healthy.
	Healthy bool `json:"healthy"`
}

// Cluster describes the nodes and partitions.
type Cluster struct {
	ControlLeader string      `json:"control_leader"`
	Nodes         []Node      `json:"nodes"`
	Partitions    []Partition `json:"partitions"`
	Control       Partition   `json:"control"`
	MapVersion    uint64      `json:"map_version"`
	// MoveCount is the number of groups that are creating a replica.
	MoveCount int `json:"move_count"`
	// RecoveryCommand is set while a group cannot serve without nodes that do not answer, or has a majority
	// of old disks. It lists what a recovery would put at risk.
	RecoveryCommand string `json:"recovery_command,omitempty"`
	// Healthy means that every node and every replica is.
	Healthy bool `json:"healthy"`
}

// OrgPartitions lists the partitions that an organization spans.
type OrgPartitions struct {
	Partitions int `json:"partitions"`
	// PartitionIDs is in key order, so the home partition is the first.
	PartitionIDs []uint32 `json:"partition_ids"`
}

// The values of Drain.State.
const (
	NodeActive   = "active"
	NodeDraining = "draining"
	NodeRetired  = "retired"
)

// Drain is the progress of emptying a node.
type Drain struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	State   string `json:"state"`
	// ReplicaCount is the number of replicas that have yet to move.
	ReplicaCount int `json:"replica_count"`
}

// SplitRequest is the least number of partitions that an organization is to span.
type SplitRequest struct {
	Partitions int `json:"partitions"`
}

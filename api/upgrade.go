package api

// UpgradeStatus compares the cluster version, which fixes the formats in use, with the versions that the processes support.
type UpgradeStatus struct {
	Version uint32 `json:"version"`
	// LatestVersion is the highest that any node supports. If it exceeds Version, an upgrade has begun and is not finalized.
	LatestVersion uint32 `json:"latest_version"`
	// Blockers says why LatestVersion cannot be finalized yet.
	Blockers []string `json:"blockers"`
	// PendingPartitions have not committed Version yet. They do so once they have a majority.
	PendingPartitions []uint32       `json:"pending_partitions"`
	Nodes             []NodeVersions `json:"nodes"`
	// Routers lists those that are connected to a node.
	Routers []RouterVersion `json:"routers"`
}

// NodeVersions is the range of cluster versions that a node supports. Both are 0 if it did not answer.
type NodeVersions struct {
	Address    string `json:"address"`
	MinVersion uint32 `json:"min_version"`
	MaxVersion uint32 `json:"max_version"`
}

// RouterVersion stands for the routers on one host that run one release.
type RouterVersion struct {
	Host       string `json:"host"`
	MaxVersion uint32 `json:"max_version"`
}

// FinalizeUpgradeRequest raises the cluster version.
type FinalizeUpgradeRequest struct {
	Version uint32 `json:"version"`
}

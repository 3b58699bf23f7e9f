package control

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// partitionSize has the greatest values among the replicas of a partition.
type partitionSize struct {
	// dataBytes is the result of getDataBytes.
	textBytes, dataBytes, largestOrgBytes uint64
	// diskBytes is what a replica takes with all its generations, and indexBytes what the largest of those does.
	diskBytes, indexBytes uint64
	// readerBytes is what a replica takes once it has at least two complete generations.
	readerBytes uint64
}

// measurePartition returns the zero value if no replica has answered.
func (s *survey) measurePartition(partition *clustermap.Partition) (size partitionSize) {
	for _, node := range partition.Replicas {
		for _, replica := range s.findReplicas(partition, []clustermap.Node{node}) {
			size.textBytes, size.dataBytes = max(size.textBytes, replica.TextBytes), max(size.dataBytes, getDataBytes(replica))
			size.largestOrgBytes, size.indexBytes = max(size.largestOrgBytes, replica.LargestOrgBytes), max(size.indexBytes, getIndexBytes(replica))
			diskBytes := estimateDiskBytes(s.Nodes[node.ID], replica)
			size.diskBytes, size.readerBytes = max(size.diskBytes, diskBytes), max(size.readerBytes, diskBytes+computeReservedBytes(replica))
		}
	}
	return size
}

func getIndexBytes(replica *pb.ReplicaStatus) (byteCount uint64) {
	for _, generation := range replica.Generations {
		byteCount = max(byteCount, generation.DiskBytes)
	}
	return byteCount
}

// computeReservedBytes returns what replica lacks of two generations. The next build usually follows the drop of
// the older one. A build of a third removes readers if it needs their space.
func computeReservedBytes(replica *pb.ReplicaStatus) uint64 {
	byteCount := 2 * getIndexBytes(replica)
	for _, generation := range replica.Generations {
		byteCount -= min(byteCount, generation.DiskBytes)
	}
	return byteCount
}

// estimateDiskBytes gives replica its share of the node's store, but not more than its data without compression.
func estimateDiskBytes(node *pb.GetStatusResponse, replica *pb.ReplicaStatus) uint64 {
	byteCount := getDataBytes(replica)
	if textBytes, _ := sumReplicaSizes(node); node.StoreBytes > 0 && textBytes > 0 {
		byteCount = min(byteCount, uint64(float64(node.StoreBytes)*float64(replica.TextBytes)/float64(textBytes)))
	}
	for _, generation := range replica.Generations {
		byteCount += generation.DiskBytes
	}
	return byteCount
}

// estimateBuildBytes sums computeReservedBytes over node, which may be nil, and returns the disk space that its running builds will take.
func estimateBuildBytes(node *pb.GetStatusResponse, configuration *pb.Configuration) (reservedBytes, remainingBytes uint64) {
	for _, replica := range node.GetReplicas() {
		reservedBytes += computeReservedBytes(replica)
		for _, generation := range configuration.GetGenerations() {
			if status := clustermap.FindGenerationStatus(replica, generation.Id); isIndexingUnready(generation) && status.GetBytesDone() < status.GetBytesTotal() {
				remainingBytes += uint64(float64(getIndexBytes(replica)) * float64(status.BytesTotal-status.BytesDone) / float64(status.BytesTotal))
			}
		}
	}
	return reservedBytes, remainingBytes
}

// sumReaderBytes returns the disk space that the readers on the node with address take, with one more generation.
func (s *survey) sumReaderBytes(address string) (byteCount uint64) {
	for _, partition := range s.clusterMap.Partitions {
		if slices.ContainsFunc(partition.Readers, func(node clustermap.Node) bool { return node.Address == address }) {
			size := s.measurePartition(partition)
			byteCount += size.diskBytes + size.indexBytes
		}
	}
	return byteCount
}

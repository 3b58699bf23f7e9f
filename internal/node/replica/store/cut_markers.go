package store

import (
	"errors"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// GetCutMarkers returns the markers of a partition. They have their own row, since every record rewrites StoredPartition.
func (r Reader) GetCutMarkers(partition keyspace.PartitionID) (*pb.CutMarkerList, error) {
	markers := &pb.CutMarkerList{}
	_, err := r.readMessage(encodePartitionKey(tableCutMarkers, partition), markers)
	return markers, err
}

// SetCutMarkers replaces the markers of a partition. markers may be nil.
func (b *Batch) SetCutMarkers(partition keyspace.PartitionID, markers *pb.CutMarkerList) error {
	key := encodePartitionKey(tableCutMarkers, partition)
	if len(markers.GetMarkers()) == 0 {
		return b.batch.Delete(key, nil)
	}
	return setMessage(b.batch, key, markers)
}

func (b *Batch) copyCutMarkers(child keyspace.PartitionID) error {
	markers, err := b.store.GetCutMarkers(b.partition)
	return errors.Join(err, b.SetCutMarkers(child, markers))
}

package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ScanPartitions visits every partition that has a range.
func (s *Store) ScanPartitions(visit func(keyspace.PartitionID, *pb.StoredPartition) error) error {
	return s.scanSpan(pebble.KeyRange{Start: []byte{tablePartitions}, End: []byte{tablePartitions + 1}}, func(key, value []byte) error {
		state := &pb.StoredPartition{}
		if err := decodeMessage(value, state); err != nil || state.Range == nil {
			return err
		}
		return visit(keyspace.PartitionID(binary.BigEndian.Uint32(key[1:])), state)
	})
}

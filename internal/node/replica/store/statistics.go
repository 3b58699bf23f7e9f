package store

import (
	"cmp"
	"encoding/binary"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// OrgStatistics is one table of statistics of an organization. A table is derived from the texts, so it has
// no position, and neither feeds nor backups carry it.
type OrgStatistics struct {
	Org   string
	Table *pb.StatisticsTable
}

func (s OrgStatistics) encodeKey() []byte {
	key := encodeRegisterKey(tableStatistics, keyspace.GetHomeKey(s.Org), s.Org)
	return append(binary.BigEndian.AppendUint64(key, s.Table.IndexId), s.Table.IndexUuid...)
}

func (b *Batch) setStatisticsTable(operation *pb.Operation, timestamp keyspace.Timestamp) (*pb.WriteResult, error) {
	next, previous := OrgStatistics{operation.Org, cmp.Or(operation.StatisticsTable.CloneVT(), &pb.StatisticsTable{})}, &pb.StatisticsTable{}
	key := next.encodeKey()
	if _, err := b.readMessage(key, previous); err != nil || previous.Id != uint64(operation.Version) {
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_VERSION_CONFLICT, Version: int64(previous.Id)}, err
	}
	next.Table.Id = uint64(timestamp)
	b.Updates = append(b.Updates, Update{Statistics: next, Timestamp: timestamp})
	result := &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: int64(timestamp), Timestamp: uint64(timestamp)}
	if next.Table.BuiltDocumentCount == 0 {
		return result, b.batch.Delete(key, nil)
	}
	return result, setMessage(b.batch, key, next.Table)
}

// ScanStatisticsTables visits the tables of the organizations whose home key is in keys. visit may retain them.
func (r Reader) ScanStatisticsTables(keys keyspace.Range, visit func(OrgStatistics)) error {
	return r.scanRegisters(tableStatistics, keys, func(key, value []byte) error {
		var org []byte
		table := &pb.StatisticsTable{}
		err := cmp.Or(decodeRegisterKey(key, &org), decodeMessage(value, table))
		if err == nil {
			visit(OrgStatistics{string(org), table})
		}
		return err
	})
}
